/** Replication of the SST files of restores and moves. */
@NullMarked
package io.tidemark.node.ingest;

import org.jspecify.annotations.NullMarked;
