/** Restores into a store through ordinary writes, from one process. */
@NullMarked
package io.tidemark.restore.batch;

import org.jspecify.annotations.NullMarked;
