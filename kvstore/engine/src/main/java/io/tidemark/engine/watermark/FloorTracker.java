package io.tidemark.engine.watermark;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.function.BinaryOperator.minBy;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.engine.proto.TransactionFloor;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What one replica has learned about the transactions of its old locks, and what it has to ask
 * next. It is never stored, and losing it only lowers a watermark. It has no threads, clock or I/O,
 * and is not thread-safe.
 *
 * <p>A round is {@link #beginRound}, then {@link #takeCheck} and {@link #applyResponse} for each
 * due group. A response may arrive in any later round, or never. {@link #prepareClose} takes the
 * floors that are known at any moment.
 */
public final class FloorTracker {
  /** Keeps a request under the message size limit. The other keys follow in the next request. */
  private static final int MAX_KEY_BYTES_PER_REQUEST = 1 << 20;

  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);

  /** One request, and the transactions that it stands for. */
  public static final class Check {
    private final FloorRequest.Builder request = FloorRequest.newBuilder();

    /** The transactions whose primary keys are in the request, in the same order. */
    private final List<Entry> namedEntries = new ArrayList<>();

    private final List<Entry> impliedEntries = new ArrayList<>();

    private Check() {}

    public FloorRequest buildRequest() {
      return request.build();
    }
  }

  /** A transaction whose primary key is not in the group that was asked. */
  public record MovedPrimary(long startTs, Key primaryKey) {}

  /**
   * What a flush proposes, and the floors that it may use afterward.
   *
   * <p>A forgotten commit looks like an absent primary. Its locks were resolved before that, but a
   * deposed leader can still have them. So {@code floors} is true only on a replica that has
   * applied an entry proposed after {@link #prepareClose}.
   *
   * @param commands resolve the locks of committed transactions, and then close the timestamp
   */
  public record Close(List<Command> commands, Floors floors) {}

  private static final class Entry {
    final long startTs;
    final Lock lock;
    GroupId primaryGroup;
    long floorTs;

    /** The latest round in which the transaction had a lock. */
    long round;

    /** The closed timestamp at which {@link #primaryGroup} last held the primary key, or 0. */
    long heldTs;

    boolean isCommitted;
    boolean needsPush;

    /** An entry of {@link #primaryGroup} at or after the commit, if {@link #isCommitted}. */
    LogPosition commitPosition = LogPosition.getDefaultInstance();

    Entry(Lock lock) {
      this.lock = lock;
      startTs = lock.startTs();
      primaryGroup = lock.primaryGroup();
    }
  }

  private final Map<Long, Entry> entriesByStartTs = new HashMap<>();
  private final Map<GroupId, List<Entry>> dueEntriesByGroup = new HashMap<>();

  /**
   * A group whose answer was behind the target is not asked until the target reaches this value.
   */
  private final Map<GroupId, Long> retryTsByGroup = new HashMap<>();

  private long round;
  private long targetTs;

  /**
   * Makes each of {@code transactions} due if its floor is below {@code targetTs}, and forgets all
   * others.
   */
  public void beginRound(List<LockedTransaction> transactions, long targetTs) {
    this.targetTs = targetTs;
    round++;
    dueEntriesByGroup.clear();
    for (LockedTransaction transaction : transactions) {
      Entry entry =
          entriesByStartTs.computeIfAbsent(
              transaction.startTs(), _ -> new Entry(transaction.lock()));
      entry.round = round;
      if (!entry.isCommitted) {
        entry.floorTs = Math.max(entry.floorTs, transaction.minCommitTs() - 1);
      }
      scheduleCheck(entry);
    }
    entriesByStartTs.values().removeIf(entry -> entry.round != round);
  }

  /**
   * Leaves only the {@code groupCount} groups with the lowest floors due in this round, and any
   * other with a floor below {@code overdueTs}. Only the lowest floor limits a checkpoint.
   *
   * <p>A group that is slow to close timestamps has the lowest floors for every other group. It is
   * asked less often the further it is behind, so that the requests do not slow it more.
   */
  public void limitDueGroups(int groupCount, long overdueTs) {
    retryTsByGroup.values().removeIf(retryTs -> retryTs <= targetTs);
    dueEntriesByGroup.keySet().removeAll(retryTsByGroup.keySet());
    Map<GroupId, Long> lowestFloorTsByGroup =
        Maps.toMap(
            dueEntriesByGroup.keySet(),
            group ->
                requireNonNull(dueEntriesByGroup.get(group)).stream()
                    .mapToLong(entry -> entry.floorTs)
                    .min()
                    .orElseThrow());
    lowestFloorTsByGroup.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .skip(groupCount)
        .filter(lowest -> lowest.getValue() >= overdueTs)
        .forEach(lowest -> dueEntriesByGroup.remove(lowest.getKey()));
  }

  public Set<GroupId> listDueGroups() {
    return Set.copyOf(dueEntriesByGroup.keySet());
  }

  /** Returns the check for the due transactions of {@code group}, which are then no longer due. */
  public Optional<Check> takeCheck(GroupId group) {
    List<Entry> entries = dueEntriesByGroup.remove(group);
    if (entries == null) {
      return Optional.empty();
    }
    var check = new Check();
    long lowestFloorTs = Long.MAX_VALUE;
    long maxStartTs = 0;
    int keyBytes = 0;
    for (Entry entry : entries) {
      if (!entry.primaryGroup.equals(group)) {
        continue;
      }
      if (entry.heldTs > 0) {
        check.impliedEntries.add(entry);
      } else if (keyBytes < MAX_KEY_BYTES_PER_REQUEST) {
        check.namedEntries.add(entry);
        check.request.addPrimaryKeys(entry.lock.primaryKey().toByteString());
        keyBytes += entry.lock.primaryKey().size();
      } else {
        scheduleCheck(entry);
      }
      lowestFloorTs = Math.min(lowestFloorTs, entry.floorTs);
      maxStartTs = Math.max(maxStartTs, entry.startTs);
    }
    check.request.setGroup(group.value()).setLowestFloorTs(lowestFloorTs).setMaxStartTs(maxStartTs);
    return Optional.of(check);
  }

  /** Raises the floors, and returns the transactions that need {@link #relocatePrimary}. */
  public List<MovedPrimary> applyResponse(Check check, FloorResponse response) {
    var group = new GroupId(check.request.getGroup());
    if (response.getClosedTs() < targetTs) {
      retryTsByGroup.put(
          group,
          Math.min(
              targetTs + (targetTs - response.getClosedTs()) / 2,
              Timestamps.plus(targetTs, MAX_RETRY_DELAY)));
    }
    Map<Long, TransactionFloor> exceptions =
        response.getExceptionsList().stream()
            .collect(
                toMap(
                    TransactionFloor::getStartTs,
                    floor -> floor,
                    minBy(comparingLong(TransactionFloor::getFloorTs))));
    Set<Integer> unheldIndexes = Set.copyOf(response.getUnheldKeyIndexesList());
    List<MovedPrimary> movedPrimaries = new ArrayList<>();
    for (int index = 0; index < check.namedEntries.size(); index++) {
      Entry entry = check.namedEntries.get(index);
      if (unheldIndexes.contains(index)) {
        movedPrimaries.add(new MovedPrimary(entry.startTs, entry.lock.primaryKey()));
      } else if (entry.primaryGroup.equals(group)) {
        raiseFloor(entry, response, exceptions);
      }
    }
    for (Entry entry : check.impliedEntries) {
      // A replica that is behind the previous answer may not have installed the region yet.
      if (!entry.primaryGroup.equals(group) || response.getClosedTs() <= entry.heldTs) {
        continue;
      }
      if (entry.heldTs > 0 && entry.heldTs > response.getLastReleaseTs()) {
        raiseFloor(entry, response, exceptions);
      } else {
        entry.heldTs = 0;
        scheduleCheck(entry);
      }
    }
    return movedPrimaries;
  }

  /** Makes a transaction due in {@code group}, unless that is the group that was asked last. */
  public void relocatePrimary(long startTs, GroupId group) {
    Entry entry = entriesByStartTs.get(startTs);
    if (entry != null && !entry.primaryGroup.equals(group)) {
      entry.primaryGroup = group;
      entry.heldTs = 0;
      scheduleCheck(entry);
    }
  }

  /** Returns the transactions whose floor is below {@code timestamp} and rises only by a push. */
  public List<LockInfo> listLocksToPush(long timestamp) {
    return entriesByStartTs.values().stream()
        .filter(entry -> entry.needsPush && entry.floorTs < timestamp)
        .map(entry -> entry.lock.toInfo())
        .toList();
  }

  public Close prepareClose(long closedTs) {
    List<Command> commands = new ArrayList<>();
    Map<Long, Long> floorTsByStartTs = HashMap.newHashMap(entriesByStartTs.size());
    entriesByStartTs.forEach(
        (startTs, entry) -> {
          floorTsByStartTs.put(startTs, entry.floorTs);
          // The client is still resolving the locks of a more recent commit.
          if (entry.isCommitted && entry.floorTs < targetTs) {
            commands.add(createResolveCommand(entry));
          }
        });
    commands.add(Command.newBuilder().setCloseTimestamp(closedTs).build());
    return new Close(commands, new Floors(floorTsByStartTs, targetTs));
  }

  private void scheduleCheck(Entry entry) {
    if (!entry.isCommitted && entry.floorTs < targetTs) {
      dueEntriesByGroup.computeIfAbsent(entry.primaryGroup, _ -> new ArrayList<>()).add(entry);
    }
  }

  private static void raiseFloor(
      Entry entry, FloorResponse response, Map<Long, TransactionFloor> exceptions) {
    if (entry.isCommitted) {
      return;
    }
    TransactionFloor exception = exceptions.get(entry.startTs);
    entry.heldTs = response.getClosedTs();
    if (exception != null) {
      entry.isCommitted = exception.getIsCommitted();
      entry.needsPush = !entry.isCommitted;
      entry.commitPosition = response.getPosition();
      entry.floorTs =
          entry.isCommitted
              ? exception.getFloorTs()
              : Math.max(entry.floorTs, exception.getFloorTs());
    } else if (entry.floorTs < response.getGcTs()) {
      entry.needsPush = true;
    } else {
      entry.needsPush = false;
      entry.floorTs = Math.max(entry.floorTs, response.getClosedTs());
    }
  }

  private static Command createResolveCommand(Entry entry) {
    var status =
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.COMMITTED)
            .setCommitTs(entry.floorTs + 1)
            .setPosition(entry.commitPosition);
    var request = ResolveLocksRequest.newBuilder().setStartTs(entry.startTs).setStatus(status);
    return Command.newBuilder().setKv(KvOperation.newBuilder().setResolveLocks(request)).build();
  }
}
