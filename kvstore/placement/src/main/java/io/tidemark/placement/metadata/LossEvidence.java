package io.tidemark.placement.metadata;

/**
 * What the survivors of a group need, besides their own logs, to decide whether an override loses
 * committed entries.
 *
 * @param recordedIndex the highest index in the {@link ReplicaProgress} of any member
 * @param hasIntactDisks whether the operator states that no survivor has an old or empty disk
 */
public record LossEvidence(long recordedIndex, boolean hasIntactDisks) {}
