/** Carries SOFAJRaft's calls over one gRPC stream per pair of nodes. */
@NullMarked
package io.tidemark.replication.transport;

import org.jspecify.annotations.NullMarked;
