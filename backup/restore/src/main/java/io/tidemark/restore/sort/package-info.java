/**
 * An external merge sort of encoded records in bounded memory. A <em>block</em> is an immutable
 * array of whole records in storage order.
 */
@NullMarked
package io.tidemark.restore.sort;

import org.jspecify.annotations.NullMarked;
