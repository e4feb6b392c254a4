/** Measures how far the published checkpoint trails wall time. */
@NullMarked
package io.tidemark.testkit.bench.lag;

import org.jspecify.annotations.NullMarked;
