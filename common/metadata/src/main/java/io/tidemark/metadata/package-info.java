/** Task registry, membership and elections on ZooKeeper. */
@NullMarked
package io.tidemark.metadata;

import org.jspecify.annotations.NullMarked;
