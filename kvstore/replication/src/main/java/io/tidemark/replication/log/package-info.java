/** The Raft log as append-only segment files. */
@NullMarked
package io.tidemark.replication.log;

import org.jspecify.annotations.NullMarked;
