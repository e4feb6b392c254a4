/** The store's side of a restore: fencing ranges and ingesting files through the Raft log. */
@NullMarked
package io.tidemark.node.restore;

import org.jspecify.annotations.NullMarked;
