/** Restores and rollbacks, with crashes and concurrent commands, on the groups' state machines. */
@NullMarked
package io.tidemark.simulation.operation;

import org.jspecify.annotations.NullMarked;
