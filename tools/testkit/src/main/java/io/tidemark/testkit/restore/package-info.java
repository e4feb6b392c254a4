/** Connects the restore driver to a cluster, for the commands, benchmarks and tests. */
@NullMarked
package io.tidemark.testkit.restore;

import org.jspecify.annotations.NullMarked;
