/** Stores, checks and transfers the Raft snapshots of a replica. */
@NullMarked
package io.tidemark.replication.snapshot;

import org.jspecify.annotations.NullMarked;
