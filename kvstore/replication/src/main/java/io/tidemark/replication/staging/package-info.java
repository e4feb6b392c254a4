/** Copies the large files of Raft entries between nodes, outside the log. */
@NullMarked
package io.tidemark.replication.staging;

import org.jspecify.annotations.NullMarked;
