/**
 * Checks a recording against the guarantees. It shares only the block file parser with the product,
 * and knows nothing of watermarks, offsets or coverage.
 */
@NullMarked
package io.tidemark.testkit.checker;

import org.jspecify.annotations.NullMarked;
