/** The metadata server: one member of a ZooKeeper ensemble. */
@NullMarked
package io.tidemark.metadata.server;

import org.jspecify.annotations.NullMarked;
