/** Snapshot reads and two-phase commit: locks, outcomes and the operations on them. */
@NullMarked
package io.tidemark.engine.transaction;

import org.jspecify.annotations.NullMarked;
