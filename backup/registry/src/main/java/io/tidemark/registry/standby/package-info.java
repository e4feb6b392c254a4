/** The record of a cluster's standby, and its pure transitions. */
@NullMarked
package io.tidemark.registry.standby;

import org.jspecify.annotations.NullMarked;
