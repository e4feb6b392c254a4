/** Measures the speed and the CPU cost of a restore. */
@NullMarked
package io.tidemark.testkit.bench.restore;

import org.jspecify.annotations.NullMarked;
