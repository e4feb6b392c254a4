package io.tidemark.node.group;

import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.RowDigest;
import io.tidemark.engine.proto.ComputeDigest;
import io.tidemark.engine.proto.RowPosition;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the digests that a replica's log requests, and keeps the latest. Thread-safe. */
final class RecentDigests {
  private static final Logger logger = LoggerFactory.getLogger(RecentDigests.class);
  private static final int MAX_DIGEST_COUNT = 4;

  private final NavigableMap<Long, Long> hashesByIndex = new TreeMap<>();
  private RowPosition nextPosition = RowPosition.getDefaultInstance();
  private volatile boolean isComputing;

  /**
   * Starts a digest of the state after entry {@code index}. The apply thread calls it. A replica
   * that is still computing the previous digest, as when it replays its log, skips this one.
   */
  void startDigest(long index, ComputeDigest command, GroupStateMachine store) {
    if (!isComputing) {
      Supplier<RowDigest> task = store.prepareDigest(command);
      isComputing = true;
      Thread.ofVirtual().name("digest").start(() -> runTask(index, task));
    }
  }

  synchronized Map<Long, Long> getHashesByIndex() {
    return Map.copyOf(hashesByIndex);
  }

  /** Returns the start of the next slice. Every replica knows it, so a new leader continues. */
  synchronized RowPosition getNextPosition() {
    return nextPosition;
  }

  private void runTask(long index, Supplier<RowDigest> task) {
    try {
      addDigest(index, task.get());
    } catch (RuntimeException e) {
      logger.warn("Cannot compute the digest of entry {}: {}", index, e.toString());
    } finally {
      isComputing = false;
    }
  }

  private synchronized void addDigest(long index, RowDigest digest) {
    nextPosition = digest.nextPosition();
    hashesByIndex.put(index, digest.hash());
    if (hashesByIndex.size() > MAX_DIGEST_COUNT) {
      hashesByIndex.pollFirstEntry();
    }
  }
}
