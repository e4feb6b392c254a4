package io.tidemark.engine.region;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.primitives.Longs;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.api.proto.RangeRoleState;
import io.tidemark.engine.error.OperationFailedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ranges that are a standby or a fenced source, and the time up to which each range of the
 * standby has the source's writes. That time moves with its region, so a read is exact whatever the
 * other groups and the metadata have.
 */
public final class RangeRoles {
  /** How many ended roles are remembered, so that a late command cannot begin one again. */
  private static final int MAX_ENDED_ROLES = 64;

  /** A role that has not ended, with its parsed ranges. */
  private record ActiveRole(RangeRole role, KeyRanges ranges) {
    boolean isStandby() {
      return role.getPhase() == Phase.STANDBY || role.getPhase() == Phase.STOPPING;
    }
  }

  private final RestoreFences fences;
  private final Map<String, ActiveRole> activeRolesById = new TreeMap<>();
  private final SequencedMap<String, RangeRole> endedRolesById = new LinkedHashMap<>();

  /** An entry for a range that the group does not hold is obsolete. An install replaces it. */
  private final RangeMap<Key, Long> writtenTimestamps = TreeRangeMap.create();

  /** The greatest {@code begin_ts} of any role. */
  private long maxBeginTs;

  RangeRoles(RestoreFences fences, RangeRoleState state) {
    this.fences = fences;
    state.getRolesList().forEach(this::putRole);
    putWrittenRanges(state);
  }

  /** Returns whether no range is restricted, which is the normal case. */
  public boolean isEmpty() {
    return activeRolesById.isEmpty();
  }

  /** Returns the role with {@code id}, whose phase is {@code ABSENT} if the group has none. */
  public RangeRole getRole(String id) {
    ActiveRole active = activeRolesById.get(id);
    return active != null
        ? active.role()
        : endedRolesById.getOrDefault(id, RangeRole.getDefaultInstance());
  }

  /**
   * Takes over whatever in {@code update} is later than the group's role. A new fence keeps the
   * history that the group still has at {@code groupGcTs}.
   */
  public void mergeRole(RangeRole update, long groupGcTs) {
    RangeRole current = getRole(update.getId());
    if (isFence(update.getPhase())
        && (current.getPhase() == Phase.ABSENT || isFence(current.getPhase()))) {
      long gcTs = current.getPhase() == Phase.ABSENT ? groupGcTs : current.getGcTs();
      RangeRole later = canAdvance(current.getPhase(), update.getPhase()) ? update : current;
      putRole(later.toBuilder().setGcTs(Math.max(gcTs, update.getGcTs())).build());
    } else if (canAdvance(current.getPhase(), update.getPhase())) {
      if (update.getPhase() == Phase.PROMOTED) {
        KeyRanges ranges = KeyRanges.fromMessages(update.getRangesList());
        long gcTs = Longs.max(current.getGcTs(), update.getGcTs(), update.getSeedTs());
        fences.raiseMinReadTs(ranges, gcTs);
        fences.getRollbacks().raiseMinStartTs(ranges, update.getEndTs());
      } else if (update.getPhase() == Phase.STOPPED) {
        // An earlier snapshot has seen the rows that the stop has erased.
        fences.raiseMinReadTs(KeyRanges.fromMessages(update.getRangesList()), update.getEndTs());
      }
      if (update.getIsRewind()
          && current.getPhase() == Phase.ABSENT
          && (update.getPhase() == Phase.STANDBY || update.getPhase() == Phase.STOPPING)) {
        endFences(KeyRanges.fromMessages(update.getRangesList()));
      }
      putRole(update.toBuilder().setBeginTs(selectBeginTs(current, update)).build());
      if (findStandby().isEmpty()) {
        writtenTimestamps.clear();
      }
    } else if (current.getPhase() == Phase.STANDBY && update.getPhase() == Phase.STANDBY) {
      putRole(
          current.toBuilder()
              .setBeginTs(selectBeginTs(current, update))
              .setAppliedTs(Math.max(current.getAppliedTs(), update.getAppliedTs()))
              .setGcTs(Math.max(current.getGcTs(), update.getGcTs()))
              .build());
    }
  }

  private static long selectBeginTs(RangeRole current, RangeRole update) {
    return current.getBeginTs() != 0 ? current.getBeginTs() : update.getBeginTs();
  }

  private void endFences(KeyRanges rewoundRanges) {
    activeRolesById.values().stream()
        .filter(active -> !active.isStandby() && active.ranges().subtract(rewoundRanges).isEmpty())
        .toList()
        .forEach(fence -> putRole(fence.role().toBuilder().setPhase(Phase.REWOUND).build()));
  }

  private static boolean isFence(Phase phase) {
    return phase == Phase.FENCED || phase == Phase.SUPERSEDED;
  }

  private static boolean canAdvance(Phase current, Phase next) {
    return switch (current) {
      case ABSENT -> next != Phase.ABSENT && next != Phase.UNRECOGNIZED;
      case STANDBY -> next == Phase.STOPPING || next == Phase.STOPPED || next == Phase.PROMOTED;
      case STOPPING -> next == Phase.STOPPED;
      case FENCED -> next == Phase.SUPERSEDED || next == Phase.UNFENCED;
      case STOPPED, PROMOTED, SUPERSEDED, UNFENCED, REWOUND, UNRECOGNIZED -> false;
    };
  }

  private void putRole(RangeRole role) {
    maxBeginTs = Math.max(maxBeginTs, role.getBeginTs());
    if (Set.of(Phase.STOPPED, Phase.PROMOTED, Phase.UNFENCED, Phase.REWOUND)
        .contains(role.getPhase())) {
      activeRolesById.remove(role.getId());
      endedRolesById.put(role.getId(), role);
      if (endedRolesById.size() > MAX_ENDED_ROLES) {
        endedRolesById.pollFirstEntry();
      }
    } else {
      activeRolesById.put(
          role.getId(), new ActiveRole(role, KeyRanges.fromMessages(role.getRangesList())));
    }
  }

  private Optional<ActiveRole> findStandby() {
    return activeRolesById.values().stream().filter(ActiveRole::isStandby).findFirst();
  }

  /** Returns the standby's role, whose phase is {@code ABSENT} if the group has none. */
  public RangeRole getStandbyRole() {
    return findStandby().map(ActiveRole::role).orElse(RangeRole.getDefaultInstance());
  }

  public KeyRanges getStandbyRanges() {
    return findStandby().map(ActiveRole::ranges).orElse(KeyRanges.of());
  }

  /** Returns the end of a sentence about a key of {@code range}, if clients cannot write it. */
  public Optional<String> findWriteRefusal(KeyRange range) {
    return activeRolesById.values().stream()
        .filter(active -> active.ranges().overlaps(range))
        .map(
            active ->
                active.isStandby()
                    ? "is in a standby, which is read-only until 'tidemark standby promote'"
                    : "is read-only: " + active.role().getReason())
        .findFirst();
  }

  /** Returns whether a standby of any range has begun after {@code timestamp}. */
  boolean hasStandbyAfter(long timestamp) {
    return timestamp < maxBeginTs;
  }

  /**
   * A standby gives its ranges the history of another cluster, so a timestamp that a snapshot has
   * read before can name a different state.
   */
  void checkSameHistory(KeyRange range, long openTs) {
    if (Stream.concat(
            activeRolesById.values().stream().map(ActiveRole::role),
            endedRolesById.values().stream())
        .filter(role -> openTs < role.getBeginTs())
        .anyMatch(role -> KeyRanges.fromMessages(role.getRangesList()).overlaps(range))) {
      throw new OperationFailedException(
          KvError.Code.TIMESTAMP_TOO_OLD,
          range.startKey(),
          "has become a standby's since the snapshot was opened at %s; open a new one"
              .formatted(Timestamps.format(openTs)));
    }
  }

  /** Checks a read of {@code range}, which is within the standby's ranges. */
  void checkStandbyRead(KeyRange range, long readTs) {
    RangeRole role = getStandbyRole();
    if (role.getPhase() == Phase.STOPPING) {
      throw new OperationFailedException(
          KvError.Code.RESTORING, range.startKey(), "is in a standby that is being stopped");
    }
    if (readTs > summarizeWrittenTs(range).getMin()) {
      throw OperationFailedException.ofStandbyRead(range.startKey(), readTs, role);
    }
    long earliestTs = Math.max(role.getSeedTs(), role.getGcTs());
    if (readTs < earliestTs) {
      throw new OperationFailedException(
          KvError.Code.TIMESTAMP_TOO_OLD,
          range.startKey(),
          "has no history at %s: that of the standby begins at %s"
              .formatted(Timestamps.format(readTs), Timestamps.format(earliestTs)));
    }
  }

  /** Returns the latest time up to which the history of {@code key} may be collected. */
  public long getMaxGcTs(Key key) {
    long gcTs = Long.MAX_VALUE;
    for (ActiveRole active : activeRolesById.values()) {
      if (active.ranges().contains(key)) {
        gcTs =
            Longs.min(
                gcTs,
                active.role().getGcTs(),
                active.isStandby() ? getWrittenTs(key) : Long.MAX_VALUE);
      }
    }
    return gcTs;
  }

  /** Returns the fences that are neither final nor removed. */
  public List<RangeRole> listOpenFences() {
    return activeRolesById.values().stream()
        .map(ActiveRole::role)
        .filter(role -> role.getPhase() == Phase.FENCED)
        .toList();
  }

  /** Returns the earliest time whose history a fence keeps, or {@code Long.MAX_VALUE}. */
  public long getFenceHistoryTs() {
    long historyTs = Long.MAX_VALUE;
    for (ActiveRole active : activeRolesById.values()) {
      if (!active.isStandby()) {
        historyTs = Math.min(historyTs, active.role().getGcTs());
      }
    }
    return historyTs;
  }

  /** Returns the time from which the roles keep the history of each of their ranges. Immutable. */
  public List<Map.Entry<KeyRanges, Long>> listHistoryHolds() {
    return activeRolesById.values().stream()
        .map(active -> Map.entry(active.ranges(), active.role().getGcTs()))
        .toList();
  }

  /** Returns 0 if the standby has no data at {@code key}. */
  public long getWrittenTs(Key key) {
    return requireNonNullElse(writtenTimestamps.get(key), 0L);
  }

  /** Summarizes the times of the parts of {@code range}. A part without data counts as 0. */
  public LongSummaryStatistics summarizeWrittenTs(KeyRange range) {
    var statistics = new LongSummaryStatistics();
    Key coveredUpTo = range.startKey();
    for (var entry : getEntries(range).entrySet()) {
      if (!entry.getKey().lowerEndpoint().equals(coveredUpTo)) {
        statistics.accept(0);
      }
      statistics.accept(entry.getValue());
      coveredUpTo = entry.getKey().upperEndpoint();
    }
    if (!coveredUpTo.equals(range.endKey())) {
      statistics.accept(0);
    }
    return statistics;
  }

  /** Returns the parts of {@code range} that have data of the standby. */
  public List<KeyRange> listWrittenRanges(KeyRange range) {
    return getEntries(range).keySet().stream().map(RangeRoles::toKeyRange).toList();
  }

  public void setWrittenTs(KeyRange range, long writtenTs) {
    writtenTimestamps.putCoalescing(toInterval(range), writtenTs);
  }

  /** Raises the time of each part of {@code range} that has data. */
  public void raiseWrittenTs(KeyRange range, long writtenTs) {
    getEntries(range).entrySet().stream()
        .filter(entry -> entry.getValue() < writtenTs)
        .map(entry -> toKeyRange(entry.getKey()))
        .toList()
        .forEach(part -> setWrittenTs(part, writtenTs));
  }

  public void clearWrittenTs(KeyRange range) {
    writtenTimestamps.remove(toInterval(range));
  }

  /** Returns every role, and the written times within {@code range}, unless there is no role. */
  public Optional<RangeRoleState> exportState(KeyRange range) {
    var state = RangeRoleState.newBuilder().addAllRoles(endedRolesById.values());
    activeRolesById.values().forEach(active -> state.addRoles(active.role()));
    getEntries(range)
        .forEach(
            (part, writtenTs) ->
                state
                    .addWrittenRangesBuilder()
                    .setRange(toKeyRange(part).toMessage())
                    .setWrittenTs(writtenTs));
    return state.getRolesCount() == 0 ? Optional.empty() : Optional.of(state.build());
  }

  /**
   * Takes over the state with which {@code range} left its previous group. {@code groupGcTs}
   * includes that group's.
   */
  public void importState(KeyRange range, RangeRoleState state, long groupGcTs) {
    List<String> importedIds = Lists.transform(state.getRolesList(), RangeRole::getId);
    // The previous group has not kept the history of a fence that it lacked.
    activeRolesById.values().stream()
        .filter(active -> !active.isStandby() && !importedIds.contains(active.role().getId()))
        .toList()
        .forEach(fence -> putRole(fence.role().toBuilder().setGcTs(groupGcTs).build()));
    state.getRolesList().forEach(role -> mergeRole(role, groupGcTs));
    clearWrittenTs(range);
    if (importedIds.contains(getStandbyRole().getId())) {
      putWrittenRanges(state);
    }
  }

  private void putWrittenRanges(RangeRoleState state) {
    state
        .getWrittenRangesList()
        .forEach(part -> setWrittenTs(KeyRange.fromMessage(part.getRange()), part.getWrittenTs()));
  }

  private Map<Range<Key>, Long> getEntries(KeyRange range) {
    return writtenTimestamps.subRangeMap(toInterval(range)).asMapOfRanges();
  }

  private static Range<Key> toInterval(KeyRange range) {
    return Range.closedOpen(range.startKey(), range.endKey());
  }

  private static KeyRange toKeyRange(Range<Key> interval) {
    return new KeyRange(interval.lowerEndpoint(), interval.upperEndpoint());
  }
}
