package io.tidemark.node.batch;

/**
 * The times at which a busy group proposes its entries.
 *
 * @param entryNanos one of those times, as a {@link System#nanoTime} value
 */
public record EntrySchedule(long entryNanos, long intervalNanos) {}
