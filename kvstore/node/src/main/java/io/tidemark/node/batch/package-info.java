/** Combines concurrent commands into Raft entries. */
@NullMarked
package io.tidemark.node.batch;

import org.jspecify.annotations.NullMarked;
