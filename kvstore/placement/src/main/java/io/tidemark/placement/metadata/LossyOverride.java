package io.tidemark.placement.metadata;

import io.tidemark.api.GroupId;
import java.util.List;

/**
 * The last override of a group that may have discarded committed entries.
 *
 * @param number greater than that of every earlier override of the group
 * @param survivors the nodes whose replicas continue the group. A replica that any other node
 *     stored before the override can hold discarded entries.
 * @param needsRegionRepair whether the group has yet to compare its regions with the other groups.
 *     It serves nothing until then, because the discarded entries can include moves.
 */
public record LossyOverride(
    GroupId group, long number, List<String> survivors, boolean needsRegionRepair) {
  public LossyOverride {
    survivors = List.copyOf(survivors);
  }
}
