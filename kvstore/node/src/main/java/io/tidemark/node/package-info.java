/** The storage server: hosts replicas, serves clients and feeds the agent. */
@NullMarked
package io.tidemark.node;

import org.jspecify.annotations.NullMarked;
