/** The benchmark of a rollback on a loaded cluster. */
@NullMarked
package io.tidemark.testkit.bench.rollback;

import org.jspecify.annotations.NullMarked;
