package io.tidemark.mongodb.capture;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.ClusterTimes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Puts the entries of one oplog into the order of their commit times. A prepared transaction
 * commits at a time between its prepare entry and its commit entry, so every later commit waits for
 * its decision. Not thread-safe.
 */
final class CommitSequencer {
  /** The value of {@code multiOpType} for a retryable batch, whose entries each commit alone. */
  private static final int APPLIED_SEPARATELY = 1;

  private final GroupId group;
  private final long afterTs;
  private final LongFunction<RawElement> readEntry;
  private final NavigableMap<Long, CommitBuilder> commitsByTs = new TreeMap<>();
  private final NavigableMap<Long, List<RawElement>> preparedOperationsByTs = new TreeMap<>();

  /** The prepare times of the transactions whose decision was added ahead of the other entries. */
  private final Set<Long> decidedTimes = new HashSet<>();

  private long lastEntryTs;
  private long bufferedBytes;

  /** Returns the commits after {@code afterTs}. {@code readEntry} fetches an earlier entry. */
  CommitSequencer(GroupId group, long afterTs, LongFunction<RawElement> readEntry) {
    this.group = group;
    this.afterTs = afterTs;
    this.readEntry = readEntry;
    lastEntryTs = afterTs;
  }

  /** Adds a transaction that was prepared at or before {@code afterTs}. */
  void addEarlierPrepare(long prepareTs) {
    preparedOperationsByTs.put(prepareTs, listOperations(readEntry.apply(prepareTs)));
  }

  /** Adds the next entry of the oplog. */
  void addEntry(RawElement entry, long entryTs) {
    lastEntryTs = entryTs;
    String type = entry.getField("op").asString();
    RawElement body = type.equals("c") ? entry.getField("o") : null;
    switch (body == null ? "" : body.getFirstField().getName()) {
      case "commitTransaction", "abortTransaction" -> {
        if (!decidedTimes.remove(Oplog.getPreviousTs(entry))) {
          applyDecision(entry);
        }
      }
      case "applyOps" -> {
        if (hasFlag(entry, "prepare")) {
          preparedOperationsByTs.put(entryTs, listOperations(entry));
        } else if (!hasFlag(entry, "partialTxn")) {
          addOperations(entryTs, listOperations(entry));
        }
      }
      default -> {
        if (!type.equals("n")) {
          addOperations(entryTs, List.of(entry));
        }
      }
    }
  }

  /** Adds a decision that {@link #addEntry} will receive later. */
  void addLaterDecision(RawElement entry) {
    applyDecision(entry);
    decidedTimes.add(Oplog.getPreviousTs(entry));
  }

  private void applyDecision(RawElement entry) {
    long prepareTs = Oplog.getPreviousTs(entry);
    List<RawElement> operations = preparedOperationsByTs.remove(prepareTs);
    RawElement commitTime = entry.getField("o").findField("commitTimestamp");
    long commitTs = commitTime == null ? 0 : ClusterTimes.toTimestamp(commitTime);
    if (commitTs <= afterTs) {
      return;
    }
    if (operations == null || commitTs < prepareTs) {
      throw new InvalidInputException(
          "a transaction commits at %s without an earlier prepare entry"
              .formatted(ClusterTimes.formatClusterTime(commitTs)));
    }
    addOperations(commitTs, operations);
  }

  private static boolean hasFlag(RawElement entry, String name) {
    RawElement body = entry.getField("o");
    return entry.getField("op").asString().equals("c") && body.findField(name) != null;
  }

  /** Returns the operations of an {@code applyOps} entry, after those of its partial entries. */
  private List<RawElement> listOperations(RawElement lastEntry) {
    List<RawElement> operations = lastEntry.getField("o").getFirstField().listFields();
    RawElement batchType = lastEntry.findField("multiOpType");
    if (batchType != null && batchType.asInt32() == APPLIED_SEPARATELY) {
      return operations;
    }
    for (long previousTs = Oplog.getPreviousTs(lastEntry); previousTs != 0; ) {
      RawElement previous = readEntry.apply(previousTs);
      if (!hasFlag(previous, "partialTxn")) {
        break;
      }
      operations.addAll(0, previous.getField("o").getFirstField().listFields());
      previousTs = Oplog.getPreviousTs(previous);
    }
    return operations;
  }

  private void addOperations(long commitTs, List<RawElement> operations) {
    CommitBuilder commit = commitsByTs.computeIfAbsent(commitTs, _ -> new CommitBuilder(group));
    bufferedBytes -= commit.getSizeBytes();
    operations.forEach(commit::addOperation);
    bufferedBytes += commit.getSizeBytes();
  }

  /** Returns the time up to which every commit has been added. */
  long getResolvedTs() {
    return preparedOperationsByTs.isEmpty()
        ? lastEntryTs
        : Math.min(lastEntryTs, preparedOperationsByTs.firstKey() - 1);
  }

  OptionalLong findOldestPrepareTs() {
    return preparedOperationsByTs.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(preparedOperationsByTs.firstKey());
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Removes the first commit, if it is resolved and at most {@code untilTs}. */
  Optional<SourceCommit> pollCommit(long untilTs) {
    if (commitsByTs.isEmpty() || commitsByTs.firstKey() > Math.min(untilTs, getResolvedTs())) {
      return Optional.empty();
    }
    Map.Entry<Long, CommitBuilder> first = commitsByTs.pollFirstEntry();
    bufferedBytes -= first.getValue().getSizeBytes();
    return Optional.of(first.getValue().buildCommit(first.getKey()));
  }
}
