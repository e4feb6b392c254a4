/** The routing table: soft state that is rebuilt from the heartbeats of group leaders. */
@NullMarked
package io.tidemark.placement.routing;

import org.jspecify.annotations.NullMarked;
