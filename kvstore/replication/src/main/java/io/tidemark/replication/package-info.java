/** Raft groups over gRPC, with safe rejoin after disk loss. */
@NullMarked
package io.tidemark.replication;

import org.jspecify.annotations.NullMarked;
