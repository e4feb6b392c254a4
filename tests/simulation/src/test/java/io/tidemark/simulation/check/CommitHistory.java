package io.tidemark.simulation.check;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.TransactionStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What has really been committed, from the clients' writes and the primaries' answers.
 *
 * <p>A read, a snapshot page and a checkpoint each claim to know the writes to a key up to some
 * timestamp. The claim is checked against the commits so far, and the key is then <em>sealed</em>
 * at that timestamp, so that a later commit that would falsify it is caught too.
 */
public final class CommitHistory {
  /** The whole key space. It is small, so that transactions, moves and ranges collide. */
  public static final List<Key> KEYS =
      Stream.of("00", "61", "62", "63", "64", "65", "66", "ff")
          .flatMap(prefix -> Stream.of(prefix, prefix + "00", prefix + "ff"))
          .map(Key::parseHex)
          .toList();

  private record Transaction(List<Mutation> mutations, Set<Key> lockOnlyKeys, boolean isBlind) {}

  private final Map<Long, Transaction> transactionsByStartTs = new HashMap<>();
  private final Map<Long, TransactionStatus> outcomesByStartTs = new HashMap<>();
  private final Map<Key, NavigableMap<Long, Change>> versionsByKey =
      Maps.toMap(KEYS, _ -> new TreeMap<>());
  private final Map<Key, Long> sealedTsByKey = new HashMap<>();

  /**
   * For each timestamp at which a key was sealed with exceptions, the transactions that may commit.
   */
  private final Map<Key, NavigableMap<Long, Set<Long>>> exceptionsByKey =
      Maps.toMap(KEYS, _ -> new TreeMap<>());

  private final Map<Change, Long> startTsByChange = new HashMap<>();

  /** The mutations of {@code lockOnlyKeys} are not written. */
  public void recordTransaction(
      long startTs, List<Mutation> mutations, Set<Key> lockOnlyKeys, boolean isBlind) {
    transactionsByStartTs.put(startTs, new Transaction(mutations, lockOnlyKeys, isBlind));
  }

  /** Records the answer to a commit request when it is applied, whether or not it is delivered. */
  public void recordOutcome(long startTs, TransactionStatus status) {
    if (status.getState() == TransactionStatus.State.PENDING) {
      return;
    }
    TransactionStatus previous = outcomesByStartTs.putIfAbsent(startTs, status);
    if (previous != null) {
      checkProperty(
          previous.equals(status),
          "transaction %d has two outcomes: %s and %s",
          startTs,
          previous,
          status);
    } else if (status.getState() == TransactionStatus.State.COMMITTED) {
      Transaction transaction = transactionsByStartTs.get(startTs);
      for (Mutation mutation : transaction.mutations()) {
        Key key = Key.of(mutation.getKey());
        boolean isWritten = !transaction.lockOnlyKeys().contains(key);
        boolean mayOverwrite = isWritten && transaction.isBlind();
        checkProperty(
            versionsByKey.get(key).higherKey(mayOverwrite ? status.getCommitTs() - 1 : startTs)
                == null,
            "transaction %d committed after a conflicting write to key %s",
            startTs,
            key);
        if (isWritten) {
          recordWrite(mutation, startTs, status.getCommitTs());
        }
      }
    }
  }

  /** Checks that {@code value}, which is null for an absent key, is the state at {@code readTs}. */
  public void checkRead(Key key, long readTs, ByteString value) {
    Map.Entry<Long, Change> visible = sealKey(key, readTs).lastEntry();
    ByteString expected = visible == null ? null : visible.getValue().value();
    checkProperty(
        Objects.equals(value, expected),
        "a read of key %s at %d returned %s; expected %s",
        key,
        readTs,
        value,
        expected);
  }

  /** Returns the writes of a published period, ordered by key, and then oldest first. */
  public List<Change> listWrites(KeyRanges ranges, long afterTs, long untilTs) {
    return KEYS.stream()
        .filter(ranges::contains)
        .flatMap(key -> sealKey(key, untilTs).tailMap(afterTs, false).values().stream())
        .toList();
  }

  /** Returns the writes to {@code key} up to {@code timestamp}, and forbids any further ones. */
  NavigableMap<Long, Change> sealKey(Key key, long timestamp) {
    sealedTsByKey.merge(key, timestamp, Math::max);
    return versionsByKey.get(key).headMap(timestamp, true);
  }

  /** As {@link #sealKey}, but the transactions {@code startTimestamps} may still commit. */
  NavigableMap<Long, Change> sealKeyExcept(Key key, long timestamp, Set<Long> startTimestamps) {
    exceptionsByKey.get(key).putIfAbsent(timestamp, startTimestamps);
    return versionsByKey.get(key).headMap(timestamp, true);
  }

  long getStartTs(Change committedChange) {
    return startTsByChange.get(committedChange);
  }

  boolean isCommitted(Change change) {
    return change.equals(versionsByKey.get(change.key()).get(change.commitTs()));
  }

  private void recordWrite(Mutation mutation, long startTs, long commitTs) {
    Key key = Key.of(mutation.getKey());
    long sealedTs = sealedTsByKey.getOrDefault(key, 0L);
    checkProperty(
        commitTs > sealedTs,
        "key %s committed at %d, but was read or reported as complete at %d",
        key,
        commitTs,
        sealedTs);
    checkProperty(
        exceptionsByKey.get(key).tailMap(commitTs).values().stream()
            .allMatch(exceptions -> exceptions.contains(startTs)),
        "key %s committed at %d, below a watermark that passed no lock of transaction %d",
        key,
        commitTs,
        startTs);
    var change = new Change(key, commitTs, mutation.hasValue() ? mutation.getValue() : null);
    versionsByKey.get(key).put(commitTs, change);
    startTsByChange.put(change, startTs);
  }
}
