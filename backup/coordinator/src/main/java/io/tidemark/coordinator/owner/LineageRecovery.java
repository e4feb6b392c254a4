package io.tidemark.coordinator.owner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.hash.Hashing;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.statemachine.RejoinBarrier;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Gives a new owner the lineages that earlier owners saw, so that it detects a loss of entries that
 * preceded its term. Those of a stalled task are only in the segments after its checkpoint, as are
 * those that a node uploaded and did not report before it crashed. So there is one instance for
 * each {@link RejoinBarrier}. Not thread-safe.
 */
final class LineageRecovery {
  /** A younger checkpoint is not worth a request per node, which would delay each failover. */
  private static final Duration MIN_STALL_DURATION = Duration.ofSeconds(30);

  private static final int MAX_CONCURRENT_READS = 64;

  private record GroupEpoch(GroupId group, long epochId) {}

  private final TaskStorage storage;
  private final Instant baselineTime;
  private final RejoinBarrier barrier;
  private final Instant minModifiedTime;

  /** The longest lineage of an epoch conflicts with every lineage that a shorter one does. */
  private final Map<GroupEpoch, Lineage> longestLineages = new HashMap<>();

  private final Set<Long> readNameHashes = new HashSet<>();

  /** Read {@code barrier} first. */
  LineageRecovery(TaskStorage storage, long baselineTs, RejoinBarrier barrier) {
    this(storage, baselineTs, barrier, Instant.MIN);
  }

  /**
   * As the other constructor, but skips the segments that were stored before {@code
   * minModifiedTime}.
   */
  LineageRecovery(
      TaskStorage storage, long baselineTs, RejoinBarrier barrier, Instant minModifiedTime) {
    this.minModifiedTime = minModifiedTime;
    this.storage = storage;
    this.baselineTime = Timestamps.toInstant(baselineTs);
    this.barrier = barrier;
  }

  /**
   * Returns the lineages of the segments after the baseline, in the order of their closed
   * timestamps. A repeated call reads only the segments that have arrived since.
   */
  List<Map<GroupId, Lineage>> recoverLineages() {
    Encryption encryption = storage.loadEncryption();
    try (Stream<ObjectSummary> segments = listSegments()) {
      segments
          .filter(segment -> !segment.lastModified().isBefore(minModifiedTime))
          .filter(segment -> !readNameHashes.contains(hashName(segment)))
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_READS,
                  segment -> Map.entry(segment, readLineages(segment, encryption))))
          .forEach(
              read -> {
                read.getValue().forEach(lineages -> lineages.forEach(this::recordLineage));
                readNameHashes.add(hashName(read.getKey()));
              });
    }
    return longestLineages.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(comparingLong(Lineage::closedTs)))
        .map(entry -> Map.of(entry.getKey().group(), entry.getValue()))
        .toList();
  }

  private Stream<ObjectSummary> listSegments() {
    BackupLayout layout = storage.getLayout();
    Instant now = Instant.now();
    if (barrier.barrierTs().isEmpty()) {
      return baselineTime.plus(MIN_STALL_DURATION).isBefore(now)
          ? new LastSegmentSearch(storage.store(), layout)
              .findLastSegments(baselineTime, now).stream()
          : Stream.empty();
    }
    // After a leaderless rejoin, any segment can hold the only evidence of a loss: the later ones
    // of its run lack a group that has moved to another leader.
    String end =
        layout.getLogPosition(Timestamps.toInstant(barrier.barrierTs().getAsLong()).plusMillis(1));
    return storage
        .store()
        .listObjects(layout.getLogDirectory(), layout.getLogPosition(baselineTime))
        .takeWhile(object -> object.name().compareTo(end) < 0)
        .filter(object -> BackupLayout.isSegmentName(object.name()));
  }

  private static long hashName(ObjectSummary segment) {
    return Hashing.farmHashFingerprint64().hashString(segment.name(), UTF_8).asLong();
  }

  private void recordLineage(GroupId group, Lineage lineage) {
    if (lineage.isTracked()) {
      longestLineages.merge(
          new GroupEpoch(group, lineage.epochs().getLast().id()),
          lineage,
          maxBy(comparingLong(Lineage::index)));
    }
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
