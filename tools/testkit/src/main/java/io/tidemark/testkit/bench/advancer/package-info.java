/** Measures a real coordinator process that synthetic nodes feed over gRPC. */
@NullMarked
package io.tidemark.testkit.bench.advancer;

import org.jspecify.annotations.NullMarked;
