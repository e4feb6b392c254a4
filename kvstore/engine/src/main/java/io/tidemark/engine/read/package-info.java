/** Reads at a timestamp: for clients, and for base snapshots. */
@NullMarked
package io.tidemark.engine.read;

import org.jspecify.annotations.NullMarked;
