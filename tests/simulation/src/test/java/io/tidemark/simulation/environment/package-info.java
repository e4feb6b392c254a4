/** Virtual time, seeded faults, an unreliable network and in-memory disks. */
@NullMarked
package io.tidemark.simulation.environment;

import org.jspecify.annotations.NullMarked;
