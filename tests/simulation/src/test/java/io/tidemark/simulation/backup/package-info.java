/** The simulated backup: operator, agents, owners and object storage. */
@NullMarked
package io.tidemark.simulation.backup;

import org.jspecify.annotations.NullMarked;
