package io.tidemark.mongodb.capture;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCursor;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.client.MongoErrors;
import io.tidemark.mongodb.record.ClusterTimes;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads the commits of one shard. Each cursor starts with the last entry that the previous one
 * read.
 */
final class OplogReader implements CommitReader {
  private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Supplier<Oplog> oplog;
  private final CommitSequencer sequencer;
  private final long maxBufferedBytes;
  private OplogPosition position;
  private @Nullable ClientSession session;
  private @Nullable MongoCursor<RawBsonDocument> cursor;

  /**
   * @param maxBufferedBytes with more commits behind a prepared transaction, the reader asks the
   *     server for its decision instead of reading up to it
   */
  OplogReader(Supplier<Oplog> oplog, GroupId group, long afterTs, long maxBufferedBytes) {
    this.oplog = oplog;
    this.maxBufferedBytes = maxBufferedBytes;
    sequencer = new CommitSequencer(group, afterTs, timestamp -> oplog.get().readEntry(timestamp));
    position = oplog.get().readFloorPosition(afterTs);
    oplog.get().findOpenPrepares(afterTs).forEach(sequencer::addEarlierPrepare);
  }

  @Override
  public Optional<SourceCommit> readCommit(long untilTs) {
    try {
      Optional<SourceCommit> commit = sequencer.pollCommit(untilTs);
      long deadlineNanos = commit.isEmpty() ? System.nanoTime() + DECISION_TIMEOUT.toNanos() : 0;
      while (commit.isEmpty() && sequencer.getResolvedTs() < untilTs) {
        OptionalLong prepareTs = sequencer.findOldestPrepareTs();
        if (prepareTs.isPresent()
            && (sequencer.getBufferedBytes() > maxBufferedBytes
                || System.nanoTime() - deadlineNanos > 0)) {
          RawElement decision =
              oplog
                  .get()
                  .findDecision(prepareTs.getAsLong(), position.timestamp())
                  .orElseThrow(this::createStallError);
          decodeEntry(decision, () -> sequencer.addLaterDecision(decision));
        } else {
          RawElement entry = readNextEntry(untilTs);
          position = OplogPosition.ofEntry(entry);
          decodeEntry(entry, () -> sequencer.addEntry(entry, position.timestamp()));
        }
        commit = sequencer.pollCommit(untilTs);
      }
      return commit;
    } catch (MongoException e) {
      throw MongoErrors.convertError(oplog.get().replicaSet().toString(), e);
    }
  }

  /**
   * No later time can be restored without an entry, so one that is not understood ends the task.
   */
  private void decodeEntry(RawElement entry, Runnable decoder) {
    try {
      decoder.run();
    } catch (InvalidInputException e) {
      if (e.getCause() instanceof MongoException) {
        throw e;
      }
      throw HistoryUnavailableException.ofDiscardedLog(
          "the oplog of %s cannot be followed past cluster time %s: %s"
              .formatted(
                  oplog.get().replicaSet(),
                  ClusterTimes.formatClusterTime(OplogPosition.ofEntry(entry).timestamp()),
                  e.getMessage()));
    }
  }

  private RawElement readNextEntry(long untilTs) {
    if (cursor != null && cursor.hasNext()) {
      return RawElement.ofDocument(cursor.next());
    }
    var waitTime = Stopwatch.createStarted();
    while (waitTime.elapsed().compareTo(DECISION_TIMEOUT) < 0) {
      MongoCursor<RawBsonDocument> opened = openCursor(untilTs);
      if (opened.hasNext()) {
        return RawElement.ofDocument(opened.next());
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    throw createStallError();
  }

  /** A query of a discarded time starts at a later entry, and reports no error. */
  private MongoCursor<RawBsonDocument> openCursor(long untilTs) {
    close();
    Oplog current = oplog.get();
    session = current.replicaSet().startSession(/* isCausal= */ true);
    BsonDocument filter =
        Documents.createDocument(
            "ts",
            Documents.createDocument("$gte", ClusterTimes.toClusterTime(position.timestamp())));
    cursor =
        current
            .createQuery(session, Math.max(untilTs, position.timestamp()), filter)
            .batchSize(10_000)
            .cursor();
    if (!cursor.hasNext()
        || !OplogPosition.ofEntry(RawElement.ofDocument(cursor.next())).equals(position)) {
      current.checkPosition(position);
      throw new UnavailableException(
          "one member of %s has discarded oplog entries that another has"
              .formatted(current.replicaSet()));
    }
    return cursor;
  }

  private UnavailableException createStallError() {
    return new UnavailableException(
        "%s has no majority-committed oplog entry that resolves cluster time %s"
            .formatted(
                oplog.get().replicaSet(),
                ClusterTimes.formatClusterTime(sequencer.getResolvedTs() + 1)));
  }

  @Override
  public void checkWatermark(SourceWatermark watermark) {
    oplog.get().checkPosition(OplogPosition.ofWatermark(watermark));
  }

  @Override
  public void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    if (session != null) {
      session.close();
      session = null;
    }
  }
}
