package io.tidemark.placement.metadata;

import io.tidemark.api.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * At most one {@link LossyOverride} for each group. It is written only under protocol version 3.
 *
 * @param overrides a group that needs a repair stays ahead of all that need one later
 */
public record LossyOverrides(List<LossyOverride> overrides) {
  public static final LossyOverrides EMPTY = new LossyOverrides(List.of());

  public LossyOverrides {
    overrides = List.copyOf(overrides);
  }

  public Optional<LossyOverride> findOverride(GroupId group) {
    return overrides.stream().filter(override -> override.group().equals(group)).findFirst();
  }

  /** Returns the groups that need a repair. Only the first may create a missing range. */
  public List<GroupId> listUnrepairedGroups() {
    return overrides.stream()
        .filter(LossyOverride::needsRegionRepair)
        .map(LossyOverride::group)
        .toList();
  }

  /**
   * Records an override of {@code group}.
   *
   * @param nowMillis a lower bound of its number, which must also rise after a loss of metadata
   */
  public LossyOverrides withOverride(GroupId group, List<String> survivors, long nowMillis) {
    Optional<LossyOverride> previous = findOverride(group);
    long number = Math.max(nowMillis, previous.map(LossyOverride::number).orElse(0L) + 1);
    var added = new LossyOverride(group, number, survivors, /* needsRegionRepair= */ true);
    List<LossyOverride> updated = new ArrayList<>(overrides);
    if (previous.filter(LossyOverride::needsRegionRepair).isPresent()) {
      updated.set(updated.indexOf(previous.get()), added);
    } else {
      previous.ifPresent(updated::remove);
      updated.add(added);
    }
    return new LossyOverrides(updated);
  }

  /** Records the repair after {@code repaired}, unless a later override has replaced it. */
  public LossyOverrides withRepair(LossyOverride repaired) {
    var finished =
        new LossyOverride(
            repaired.group(),
            repaired.number(),
            repaired.survivors(),
            /* needsRegionRepair= */ false);
    return new LossyOverrides(
        overrides.stream()
            .map(override -> override.equals(repaired) ? finished : override)
            .toList());
  }
}
