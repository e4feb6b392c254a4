/** Workloads, fault injection, the history checker and benchmarks. */
@NullMarked
package io.tidemark.testkit;

import org.jspecify.annotations.NullMarked;
