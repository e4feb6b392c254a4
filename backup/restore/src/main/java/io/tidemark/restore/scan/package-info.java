/** Downloads, verifies and filters the files that a read needs, and proves that none is missing. */
@NullMarked
package io.tidemark.restore.scan;

import org.jspecify.annotations.NullMarked;
