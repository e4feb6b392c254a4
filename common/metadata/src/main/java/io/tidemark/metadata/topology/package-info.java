/** The processes of a cluster and the assignment of replication groups to nodes. */
@NullMarked
package io.tidemark.metadata.topology;

import org.jspecify.annotations.NullMarked;
