/** The benchmark of compaction, garbage collection and rolling snapshots. */
@NullMarked
package io.tidemark.testkit.bench.compact;

import org.jspecify.annotations.NullMarked;
