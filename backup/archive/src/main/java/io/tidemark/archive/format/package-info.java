/**
 * The block file: the sorted, compressed and checksummed format of all immutable backup objects.
 */
@NullMarked
package io.tidemark.archive.format;

import org.jspecify.annotations.NullMarked;
