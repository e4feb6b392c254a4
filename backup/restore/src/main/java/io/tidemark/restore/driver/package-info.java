/**
 * The restore command: it directs the target's nodes and records its progress in the target's
 * metadata. No record passes through it.
 */
@NullMarked
package io.tidemark.restore.driver;

import org.jspecify.annotations.NullMarked;
