/** Restore, export, verification, compaction and retention. */
@NullMarked
package io.tidemark.restore;

import org.jspecify.annotations.NullMarked;
