/** Self-contained benchmarks that check their own answers. */
@NullMarked
package io.tidemark.testkit.bench;

import org.jspecify.annotations.NullMarked;
