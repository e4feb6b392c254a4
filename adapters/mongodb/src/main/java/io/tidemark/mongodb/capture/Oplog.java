package io.tidemark.mongodb.capture;

import static io.tidemark.mongodb.client.Documents.createDocument;
import static io.tidemark.mongodb.record.ClusterTimes.formatClusterTime;
import static io.tidemark.mongodb.record.ClusterTimes.toClusterTime;

import com.mongodb.ReadConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.FindIterable;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.ClusterTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/**
 * Queries of one replica set's oplog. All have the read concern {@code majority}, so none passes a
 * hole or returns an entry that a failover can remove. Thread-safe.
 */
record Oplog(ReplicaSet replicaSet) {
  private static final String NAMESPACE = "local.oplog.rs";

  /** Bounds the time of one query that the server filters. */
  private static final Duration SEARCH_WINDOW = Duration.ofSeconds(30);

  /** Returns a query that a member answers only once it has every entry up to {@code minTs}. */
  FindIterable<RawBsonDocument> createQuery(
      ClientSession session, long minTs, BsonDocument filter) {
    session.advanceOperationTime(toClusterTime(minTs));
    return replicaSet
        .getCollection(NAMESPACE)
        .withReadConcern(ReadConcern.MAJORITY)
        .find(session, filter);
  }

  private Optional<RawElement> findFirst(
      long minTs, BsonDocument filter, UnaryOperator<FindIterable<RawBsonDocument>> options) {
    return replicaSet.callInSession(
        /* isCausal= */ true,
        session ->
            Optional.ofNullable(
                    options
                        .apply(createQuery(session, minTs, filter))
                        .maxTime(5, TimeUnit.SECONDS)
                        .first())
                .map(RawElement::ofDocument));
  }

  /** Returns the last entry at or before {@code timestamp}, or empty if it is discarded. */
  Optional<OplogPosition> findFloorPosition(long timestamp) {
    return findFirst(
            timestamp,
            createDocument("ts", createDocument("$lte", toClusterTime(timestamp))),
            query ->
                query.sort(createDocument("$natural", -1)).projection(OplogPosition.PROJECTION))
        .map(OplogPosition::ofEntry);
  }

  OplogPosition readFloorPosition(long timestamp) {
    return findFloorPosition(timestamp).orElseThrow(() -> createRolloverError(timestamp));
  }

  RawElement readEntry(long timestamp) {
    return findFirst(timestamp, createDocument("ts", toClusterTime(timestamp)), query -> query)
        .orElseThrow(() -> createRolloverError(timestamp));
  }

  HistoryUnavailableException createRolloverError(long timestamp) {
    return HistoryUnavailableException.ofDiscardedLog(
        "the oplog of %s no longer has cluster time %s"
            .formatted(replicaSet, formatClusterTime(timestamp)));
  }

  /**
   * Throws {@link HistoryUnavailableException} unless the oplog has the entry of {@code position}.
   */
  void checkPosition(OplogPosition position) {
    if (!readFloorPosition(position.timestamp()).equals(position)) {
      throw new HistoryUnavailableException(
          "%s was restored or replaced: its oplog differs at cluster time %s"
              .formatted(replicaSet, formatClusterTime(position.timestamp())));
    }
  }

  /**
   * Returns the entries in {@code (afterTs, untilTs]} that match {@code filter}, and stops at about
   * {@code maxCount}. The caller checks afterward that the oplog has not rolled over.
   */
  List<RawElement> searchEntries(long afterTs, long untilTs, BsonDocument filter, int maxCount) {
    List<RawElement> entries = new ArrayList<>();
    for (long startTs = afterTs; startTs < untilTs && entries.size() < maxCount; ) {
      long endTs = Math.min(untilTs, Timestamps.plus(startTs, SEARCH_WINDOW));
      BsonDocument window =
          filter
              .clone()
              .append(
                  "ts",
                  createDocument("$gt", toClusterTime(startTs), "$lte", toClusterTime(endTs)));
      var _ =
          replicaSet.callInSession(
              /* isCausal= */ true,
              session ->
                  createQuery(session, endTs, window).map(RawElement::ofDocument).into(entries));
      startTs = endTs;
    }
    return entries;
  }

  /**
   * Writes a no-op above every cluster time that this process knows, and returns the last entry.
   */
  OplogPosition appendNote() {
    BsonDocument reply =
        replicaSet.runOnPrimary(
            "admin",
            createDocument(
                "appendOplogNote",
                1,
                "data",
                createDocument("tidemark", 1),
                "writeConcern",
                createDocument("w", "majority", "wtimeout", 5000)));
    if (reply.containsKey("writeConcernError")) {
      throw new UnavailableException(replicaSet + " does not commit its writes on a majority");
    }
    return readFloorPosition(ClusterTimes.toTimestamp(reply.getTimestamp("operationTime")));
  }

  /** Returns the time of the prepare entry of each transaction that the primary has not decided. */
  List<Long> listPreparedTimes() {
    return replicaSet
        .findOnPrimary(
            "config.transactions", createDocument("state", "prepared"), ReadConcern.LOCAL)
        .stream()
        .map(
            transaction ->
                ClusterTimes.toTimestamp(
                    transaction.getDocument("lastWriteOpTime").getTimestamp("ts")))
        .toList();
  }

  /**
   * Returns the prepare times, up to {@code afterTs}, of at least the transactions that commit
   * after that time. Each is still undecided on the primary, or has its commit entry there.
   */
  Set<Long> findOpenPrepares(long afterTs) {
    BsonDocument firstOpTime = readLastOpTime();
    Set<Long> prepareTimes = new TreeSet<>(listPreparedTimes());
    BsonDocument lastOpTime = readLastOpTime();
    long lastTs = ClusterTimes.toTimestamp(lastOpTime.getTimestamp("ts"));
    long term = lastOpTime.getNumber("t").longValue();
    OplogPosition committed = readFloorPosition(lastTs);
    // Otherwise the list can omit a transaction whose decision a failover has rolled back.
    if (ClusterTimes.toTimestamp(firstOpTime.getTimestamp("ts")) < afterTs
        || firstOpTime.getNumber("t").longValue() != term
        || committed.timestamp() != lastTs
        || committed.term() != term) {
      throw new UnavailableException(
          "the primary of %s has changed, or is behind cluster time %s"
              .formatted(replicaSet, formatClusterTime(afterTs)));
    }
    BsonDocument filter =
        createDocument(
            "op",
            "c",
            "o.commitTimestamp",
            createDocument("$gt", toClusterTime(afterTs)),
            "prevOpTime.ts",
            createDocument("$lte", toClusterTime(afterTs)));
    searchEntries(afterTs, lastTs, filter, Integer.MAX_VALUE)
        .forEach(entry -> prepareTimes.add(getPreviousTs(entry)));
    prepareTimes.removeIf(prepareTs -> prepareTs > afterTs);
    return prepareTimes;
  }

  /**
   * Returns the entry that commits or aborts a prepared transaction, if it follows {@code afterTs}.
   */
  Optional<RawElement> findDecision(long prepareTs, long afterTs) {
    long lastTs = ClusterTimes.toTimestamp(readLastOpTime().getTimestamp("ts"));
    return searchEntries(
            afterTs,
            lastTs,
            createDocument("op", "c", "prevOpTime.ts", toClusterTime(prepareTs)),
            1)
        .stream()
        .findFirst();
  }

  private BsonDocument readLastOpTime() {
    return replicaSet
        .runOnPrimary("admin", createDocument("hello", 1))
        .getDocument("lastWrite")
        .getDocument("opTime");
  }

  /** Returns the time of the previous entry of the same transaction or retryable write, or 0. */
  static long getPreviousTs(RawElement entry) {
    RawElement previous = entry.findField("prevOpTime");
    return previous == null ? 0 : ClusterTimes.toTimestamp(previous.getField("ts"));
  }

  /** Returns how long the oplog keeps an entry, if writes continue at their average rate. */
  Duration estimateWindow() {
    BsonDocument statistics =
        replicaSet.runOnPrimary("local", createDocument("collStats", "oplog.rs"));
    long lastTs = ClusterTimes.toTimestamp(readLastOpTime().getTimestamp("ts"));
    long firstTs =
        findFirst(1, new BsonDocument(), query -> query.projection(OplogPosition.PROJECTION))
            .map(OplogPosition::ofEntry)
            .orElseThrow()
            .timestamp();
    double growth =
        statistics.getNumber("maxSize").doubleValue()
            / Math.max(1, statistics.getNumber("size").doubleValue());
    return Duration.ofMillis(
        (long) (Math.max(1000, Timestamps.toMillis(lastTs - firstTs)) * Math.max(1, growth)));
  }
}
