/** Runs load, task commands and seeded faults against a cluster, and checks the recording. */
@NullMarked
package io.tidemark.testkit.chaos;

import org.jspecify.annotations.NullMarked;
