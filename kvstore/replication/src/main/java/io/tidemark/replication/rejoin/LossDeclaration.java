package io.tidemark.replication.rejoin;

import java.util.List;
import java.util.OptionalLong;

/**
 * An operator's statement that every member of a group other than {@code survivors} is permanently
 * lost.
 *
 * @param survivors the nodes that still hold a replica, whether or not they are voters
 * @param recordedIndex the highest committed entry that any member, lost or not, had recorded.
 *     Empty if that is unknown.
 * @param hasIntactDisks whether the operator states that no survivor has an old or empty disk
 */
public record LossDeclaration(
    List<String> survivors, OptionalLong recordedIndex, boolean hasIntactDisks) {}
