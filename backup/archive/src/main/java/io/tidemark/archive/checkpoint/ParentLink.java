package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;

/**
 * The base of a continued incarnation: the state that another incarnation of the same task, in the
 * same storage, had at {@code restoredTs}.
 *
 * @param hasAllRanges whether the child backs up all ranges of the parent
 */
public record ParentLink(IncarnationId incarnation, long restoredTs, boolean hasAllRanges) {}
