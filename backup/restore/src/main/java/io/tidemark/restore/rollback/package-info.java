/**
 * Writes a backup's state into a live cluster as one commit: a rollback, or a copy under a prefix.
 */
@NullMarked
package io.tidemark.restore.rollback;

import org.jspecify.annotations.NullMarked;
