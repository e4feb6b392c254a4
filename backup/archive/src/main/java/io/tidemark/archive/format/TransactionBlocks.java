package io.tidemark.archive.format;

import io.tidemark.api.Key;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.proto.DecisionBlock;
import io.tidemark.archive.proto.DecisionSummary;
import io.tidemark.archive.proto.LockBlock;
import io.tidemark.archive.proto.StoredLock;
import java.util.Comparator;
import java.util.List;

/** Encodes and decodes the open locks and the decisions of a segment. */
public final class TransactionBlocks {
  /** Receives one decision. */
  @FunctionalInterface
  public interface DecisionConsumer {
    void acceptDecision(long startTs, long commitTs);
  }

  private TransactionBlocks() {}

  static LockBlock encodeLocks(List<OpenLock> locks) {
    var block = LockBlock.newBuilder();
    for (OpenLock lock : locks) {
      StoredLock.Builder stored =
          StoredLock.newBuilder()
              .setKey(lock.key().toByteString())
              .setStartTs(lock.startTs())
              .setMinCommitTs(lock.minCommitTs());
      if (lock.value() != null) {
        stored.setValue(lock.value());
      }
      block.addLocks(stored);
    }
    return block.build();
  }

  public static OpenLock decodeLock(StoredLock lock) {
    return new OpenLock(
        Key.of(lock.getKey()),
        lock.getStartTs(),
        lock.getMinCommitTs(),
        lock.hasValue() ? lock.getValue() : null);
  }

  /** Encodes {@code decisions}, which are not empty, and sets their bounds in {@code summary}. */
  static DecisionBlock encodeDecisions(List<Decision> decisions, DecisionSummary.Builder summary) {
    List<Decision> sorted =
        decisions.stream().sorted(Comparator.comparingLong(Decision::commitTs)).toList();
    var block = DecisionBlock.newBuilder();
    long previousTs = 0;
    for (Decision decision : sorted) {
      block
          .addCommitTsDeltas(decision.commitTs() - previousTs)
          .addDurations(decision.commitTs() - decision.startTs());
      previousTs = decision.commitTs();
    }
    summary.setMinCommitTs(sorted.getFirst().commitTs()).setMaxCommitTs(previousTs);
    return block.build();
  }

  public static void forEachDecision(DecisionBlock block, DecisionConsumer consumer) {
    long commitTs = 0;
    for (int index = 0; index < block.getCommitTsDeltasCount(); index++) {
      commitTs += block.getCommitTsDeltas(index);
      consumer.acceptDecision(commitTs - block.getDurations(index), commitTs);
    }
  }
}
