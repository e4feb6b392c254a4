package io.tidemark.placement.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.api.GroupId;
import java.util.List;
import java.util.Map;

/**
 * The last override of a group that may have discarded committed entries.
 *
 * @param number greater than that of every earlier override of the group. It is 0 if the group has
 *     had none, and was only skipped or enqueued by the repair of another.
 * @param survivors the nodes whose replicas continue the group. A replica that any other node
 *     stored before the override can hold discarded entries. Empty if an only replica continued on
 *     another disk, which then has {@code number}.
 * @param minNumbersBySurvivor for each survivor that an earlier override has excluded, the number
 *     of that override. A disk of that survivor with a lower number is still excluded.
 * @param revision counts the changes of {@code state}, so that the newer of two copies is known
 * @param wasSkipped whether release 0.6.0 has skipped the group since its last repair. Other groups
 *     may then have taken writes to older copies of its keys.
 * @param blocksWrites whether the group has been skipped under protocol version 4 since its last
 *     repair. The cluster is then read-only.
 */
public record LossyOverride(
    GroupId group,
    long number,
    List<String> survivors,
    Map<String, Long> minNumbersBySurvivor,
    RepairState state,
    int revision,
    boolean wasSkipped,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean blocksWrites) {
  /** A group serves only once it is repaired, because the discarded entries can include moves. */
  public enum RepairState {
    /** The group has yet to compare its regions with those of the other groups. */
    PENDING,
    /** The group had lost all replicas, so nothing waits for it. It is pending if it returns. */
    SKIPPED,
    REPAIRED
  }

  public LossyOverride {
    survivors = List.copyOf(survivors);
    minNumbersBySurvivor = ImmutableSortedMap.copyOf(minNumbersBySurvivor);
  }

  /**
   * Returns whether the replica on {@code node} can hold discarded entries.
   *
   * @param replicaNumber the last override for which {@code node} has discarded its files, or 0
   */
  public boolean excludesReplica(String node, long replicaNumber) {
    return replicaNumber < getMinNumber(node);
  }

  /** Returns the number of the last override that has excluded {@code node}, or 0. */
  long getMinNumber(String node) {
    return survivors.contains(node) ? minNumbersBySurvivor.getOrDefault(node, 0L) : number;
  }

  LossyOverride withState(RepairState newState) {
    return withState(newState, blocksWrites);
  }

  LossyOverride withState(RepairState newState, boolean newBlocksWrites) {
    boolean isUnrepaired = newState != RepairState.REPAIRED;
    return new LossyOverride(
        group,
        number,
        survivors,
        minNumbersBySurvivor,
        newState,
        revision + 1,
        wasSkipped && isUnrepaired,
        newBlocksWrites && isUnrepaired);
  }

  boolean isNewerThan(LossyOverride other) {
    return number == other.number ? revision > other.revision : number > other.number;
  }
}
