/** The simulated store: replicated groups, their background work, and clients. */
@NullMarked
package io.tidemark.simulation.cluster;

import org.jspecify.annotations.NullMarked;
