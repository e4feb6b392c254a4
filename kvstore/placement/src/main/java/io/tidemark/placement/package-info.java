/** Timestamps, routing and replica placement. */
@NullMarked
package io.tidemark.placement;

import org.jspecify.annotations.NullMarked;
