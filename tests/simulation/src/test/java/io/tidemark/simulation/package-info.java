/**
 * A deterministic simulation of a cluster and its backup, built from the production state machines.
 */
@NullMarked
package io.tidemark.simulation;

import org.jspecify.annotations.NullMarked;
