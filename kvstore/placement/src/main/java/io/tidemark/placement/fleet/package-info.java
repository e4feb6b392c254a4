/** Assigns replicas as nodes are added, drained, lost and removed. */
@NullMarked
package io.tidemark.placement.fleet;

import org.jspecify.annotations.NullMarked;
