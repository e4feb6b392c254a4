/**
 * Compaction, rolling snapshots, truncation and garbage collection, from backup storage alone.
 *
 * <p>There are no locks or leases. Each operation writes new immutable objects and then names them
 * with one conditional write of the window object. An object is deleted only when no later window
 * can need it, so any number of operations may run at once, be killed, or be paused for any length
 * of time.
 */
@NullMarked
package io.tidemark.compactor;

import org.jspecify.annotations.NullMarked;
