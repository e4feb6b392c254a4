package io.tidemark.coordinator.owner;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.storage.ObjectSummary;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.decision.RejoinBarrier;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Gives a new owner the lineages that earlier owners saw, so that it detects a loss of entries that
 * preceded its term. Those of a stalled task are only in the segments after its checkpoint, as are
 * those that a node uploaded and did not report before it crashed. So the recovery is repeated for
 * each new {@link RejoinBarrier}.
 */
record LineageRecovery(TaskStorage storage) {
  /** A younger checkpoint is not worth a request per node, which would delay each failover. */
  private static final Duration MIN_STALL_DURATION = Duration.ofSeconds(30);

  private static final int MAX_CONCURRENT_READS = 64;

  /**
   * Returns the lineages of the last segments after {@code floorTs}. Read {@code barrier} first.
   */
  List<Map<GroupId, Lineage>> recoverLineages(long floorTs, RejoinBarrier barrier) {
    Instant floorTime = Timestamps.toInstant(floorTs);
    if (barrier.barrierTs().isEmpty()
        && !floorTime.plus(MIN_STALL_DURATION).isBefore(Instant.now())) {
      return List.of();
    }
    Encryption encryption = storage.loadEncryption();
    // After a leaderless rejoin, even the shortest run can hold the only evidence of a loss.
    boolean isExhaustive = barrier.barrierTs().isPresent();
    return new LastSegmentSearch(storage.store(), storage.getLayout(), isExhaustive)
        .findLastSegments(floorTime, Instant.now()).stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_READS, segment -> readLineages(segment, encryption)))
            .flatMap(List::stream)
            .toList();
  }

  private List<Map<GroupId, Lineage>> readLineages(ObjectSummary segment, Encryption encryption) {
    try {
      return LogObjects.openSegments(
              storage.store(), segment.name(), segment.sizeBytes(), encryption)
          .stream()
          .map(reader -> SegmentFooters.getLineages(reader.getFooter().getSegment()))
          .toList();
    } catch (DamagedBackupException _) {
      return List.of(); // No restore uses the records of this segment.
    }
  }
}
