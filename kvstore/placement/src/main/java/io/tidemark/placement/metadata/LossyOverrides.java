package io.tidemark.placement.metadata;

import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.placement.metadata.LossyOverride.RepairState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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

  /** Returns the groups whose repair is pending. Only the first may repair its regions. */
  public List<GroupId> listUnrepairedGroups() {
    return listGroups(RepairState.PENDING);
  }

  public List<GroupId> listSkippedGroups() {
    return listGroups(RepairState.SKIPPED);
  }

  /** Returns the groups whose repair the cluster awaits before it takes writes again. */
  public List<GroupId> listWriteBlockingGroups() {
    return overrides.stream()
        .filter(LossyOverride::blocksWrites)
        .map(LossyOverride::group)
        .toList();
  }

  /** Describes why the cluster takes no writes, if it takes none. */
  public Optional<String> findReadOnlyReason() {
    List<GroupId> givenUpGroups = listWriteBlockingGroups();
    return givenUpGroups.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the cluster is read-only, because an override has given up the groups %s; bring back their disks, or restore a backup into a new cluster"
                .formatted(givenUpGroups));
  }

  /**
   * Records an override of {@code group}.
   *
   * @param nowMillis a lower bound of its number, which must also rise after a loss of metadata
   */
  public LossyOverrides withOverride(GroupId group, List<String> survivors, long nowMillis) {
    LossyOverride previous = getEntry(group);
    long number = Math.max(nowMillis, previous.number() + 1);
    Map<String, Long> minNumbers =
        Maps.filterValues(
            Maps.toMap(survivors, previous::getMinNumber), minNumber -> minNumber > 0);
    return withEntry(
        new LossyOverride(
            group,
            number,
            survivors,
            minNumbers,
            RepairState.PENDING,
            0,
            previous.wasSkipped(),
            previous.blocksWrites()));
  }

  /** Changes the state of {@code expected}, unless its entry has changed since it was read. */
  public LossyOverrides withState(LossyOverride expected, RepairState state) {
    return overrides.contains(expected) ? withEntry(expected.withState(state)) : this;
  }

  /**
   * Records that repairs continue without {@code group}, which makes the cluster read-only. A
   * repaired group can serve an older copy of keys that {@code group} holds, and a write to that
   * copy could not be reconciled. Needs protocol version 4.
   */
  public LossyOverrides withSkippedGroup(GroupId group) {
    LossyOverride override = getEntry(group);
    return override.state() == RepairState.SKIPPED && override.blocksWrites()
        ? this
        : withEntry(override.withState(RepairState.SKIPPED, /* newBlocksWrites= */ true));
  }

  /**
   * Records that the skipped group of {@code expected} has a leader, unless its entry has changed
   * since it was read.
   */
  public LossyOverrides withReturnedGroup(LossyOverride expected) {
    return withState(expected, RepairState.PENDING);
  }

  /**
   * Lets {@code groups} repair their regions before the pending {@code expected} does, unless its
   * entry has changed since it was read.
   */
  public LossyOverrides withEarlierRepairs(LossyOverride expected, Set<GroupId> groups) {
    if (!overrides.contains(expected)) {
      return this;
    }
    var updated =
        new LossyOverrides(overrides.stream().filter(entry -> !entry.equals(expected)).toList());
    for (GroupId group : groups) {
      updated = updated.withEntry(getEntry(group).withState(RepairState.PENDING));
    }
    return updated.withEntry(expected.withState(RepairState.PENDING));
  }

  /** Returns the newer entry of each group from this record and {@code copy}. */
  public LossyOverrides withNewerEntries(LossyOverrides copy) {
    LossyOverrides merged = this;
    for (LossyOverride override : copy.overrides) {
      if (findOverride(override.group()).map(override::isNewerThan).orElse(true)) {
        merged = merged.putEntry(override);
      }
    }
    return merged;
  }

  private LossyOverride getEntry(GroupId group) {
    return findOverride(group)
        .orElse(
            new LossyOverride(
                group,
                0,
                List.of(),
                Map.of(),
                RepairState.REPAIRED,
                0,
                /* wasSkipped= */ false,
                /* blocksWrites= */ false));
  }

  private List<GroupId> listGroups(RepairState state) {
    return overrides.stream()
        .filter(override -> override.state() == state)
        .map(LossyOverride::group)
        .toList();
  }

  /**
   * A given-up group can return through any transition, also through another override. The
   * overridden groups then repeat their repair first, and so erase their older copies of its keys.
   */
  private LossyOverrides withEntry(LossyOverride entry) {
    LossyOverrides updated = this;
    if (entry.blocksWrites()
        && entry.state() == RepairState.PENDING
        && getEntry(entry.group()).state() == RepairState.SKIPPED) {
      for (LossyOverride override : overrides) {
        if (override.state() != RepairState.SKIPPED) {
          updated = updated.putEntry(override.withState(RepairState.PENDING));
        }
      }
    }
    return updated.putEntry(entry);
  }

  private LossyOverrides putEntry(LossyOverride entry) {
    Optional<LossyOverride> previous = findOverride(entry.group());
    List<LossyOverride> updated = new ArrayList<>(overrides);
    if (previous.isPresent() && previous.get().state() == RepairState.PENDING) {
      updated.set(updated.indexOf(previous.get()), entry);
    } else {
      previous.ifPresent(updated::remove);
      updated.add(entry);
    }
    return new LossyOverrides(updated);
  }
}
