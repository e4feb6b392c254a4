/** Finds the group that holds a key and the node that leads it. Every route is only a hint. */
@NullMarked
package io.tidemark.client.routing;

import org.jspecify.annotations.NullMarked;
