/** A ZooKeeper session, and typed JSON documents stored through it. */
@NullMarked
package io.tidemark.metadata.zookeeper;

import org.jspecify.annotations.NullMarked;
