package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.StreamFlushMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StreamInterval;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads how far a task's stream has come in its storage. Thread-safe. */
final class StoredStreamReader {
  /** Longer than a storage request with its retries. */
  private static final Duration READ_AGE_RETENTION = Duration.ofMinutes(2);

  /**
   * What storage has of one stream.
   *
   * @param recordedOffset the end of the offsets that an owner has found
   * @param uploadedOffsets the offsets in the last intact segment of each run since the checkpoint
   */
  record StoredStream(
      OptionalLong recordedOffset, OptionalLong checkpointTs, List<Long> uploadedOffsets) {}

  /** By incarnation, the time since the last response to a read that has not succeeded. */
  private final Cache<IncarnationId, Stopwatch> readAges =
      CacheBuilder.newBuilder().expireAfterAccess(READ_AGE_RETENTION).build();

  private final Function<String, ObjectStore> storeFactory;
  private final Ticker ticker;

  StoredStreamReader() {
    this(ObjectStores::open, Ticker.systemTicker());
  }

  StoredStreamReader(Function<String, ObjectStore> storeFactory, Ticker ticker) {
    this.storeFactory = storeFactory;
    this.ticker = ticker;
  }

  StoredStream readStream(TaskSpec spec, GroupId group) {
    IncarnationId task = spec.incarnation();
    // The responses of a retry are no progress, because it may fail at the same request again.
    Runnable recordProgress =
        readAges.asMap().putIfAbsent(task, Stopwatch.createStarted(ticker)) == null
            ? () -> readAges.asMap().replace(task, Stopwatch.createStarted(ticker))
            : () -> {};
    var layout = new BackupLayout(spec.name(), spec.incarnation());
    try (ObjectStore store = storeFactory.apply(spec.storageUrl())) {
      Checkpoint checkpoint = new CheckpointStore(store, layout).readCheckpoint();
      recordProgress.run();
      Encryption encryption = Encryption.load(spec.findKeysetFile().orElse(null));
      List<Long> uploadedOffsets = new ArrayList<>();
      for (List<ObjectSummary> run :
          listSegmentsByRun(store, layout, checkpoint.getBaselineTs(), recordProgress)) {
        recordProgress.run();
        for (SegmentFooter footer : readLastIntactFooters(store, run, encryption)) {
          uploadedOffsets.addAll(listEndOffsets(footer, group));
        }
      }
      readAges.invalidate(task);
      OffsetRange recorded = checkpoint.streams().get(group);
      return new StoredStream(
          recorded == null ? OptionalLong.empty() : OptionalLong.of(recorded.last()),
          checkpoint.findCheckpointTs(),
          uploadedOffsets);
    }
  }

  /**
   * Counts a pending read as a pending upload, because no upload can begin before it ends. As for
   * uploads, a task has the lowest age of its destinations.
   */
  Map<String, Duration> addReadAges(Map<String, Duration> uploadAges, RegistryState registry) {
    Map<String, Duration> ages = new HashMap<>(uploadAges);
    registry.listLiveTasks().stream()
        .collect(
            Collectors.toMap(task -> task.getName().value(), this::getReadAge, Comparators::min))
        .forEach(
            (task, age) ->
                ages.computeIfPresent(task, (_, uploadAge) -> Comparators.max(uploadAge, age)));
    return ages;
  }

  private Duration getReadAge(TaskRecord task) {
    // Iteration is no access, so the age of an abandoned read expires.
    return Optional.ofNullable(Map.copyOf(readAges.asMap()).get(task.getIncarnation()))
        .map(Stopwatch::elapsed)
        .orElse(Duration.ZERO);
  }

  private static Collection<List<ObjectSummary>> listSegmentsByRun(
      ObjectStore store, BackupLayout layout, long baselineTs, Runnable recordProgress) {
    Map<String, List<ObjectSummary>> segmentsByRun = new HashMap<>();
    try (Stream<ObjectSummary> objects =
        store.listObjects(
            layout.getLogDirectory(), layout.getLogPosition(Timestamps.toInstant(baselineTs)))) {
      objects.forEachOrdered(
          object -> {
            recordProgress.run();
            BackupLayout.findSegmentRun(object.name())
                .ifPresent(
                    run -> segmentsByRun.computeIfAbsent(run, _ -> new ArrayList<>()).add(object));
          });
    }
    return segmentsByRun.values();
  }

  private static List<SegmentFooter> readLastIntactFooters(
      ObjectStore store, List<ObjectSummary> run, Encryption encryption) {
    for (ObjectSummary object : run.reversed()) {
      try {
        return LogObjects.openSegments(store, object.name(), object.sizeBytes(), encryption)
            .stream()
            .map(reader -> reader.getFooter().getSegment())
            .toList();
      } catch (DamagedBackupException _) {
        // No restore uses the records of this object, but it does use those of the earlier ones.
      }
    }
    return List.of();
  }

  private static List<Long> listEndOffsets(SegmentFooter footer, GroupId group) {
    return Stream.concat(
            footer.getIntervalsList().stream()
                .filter(interval -> interval.getGroup() == group.value())
                .map(StreamInterval::getLastOffset),
            footer.getReport().getStreamsList().stream()
                .filter(stream -> stream.getGroup() == group.value())
                .map(StreamFlushMessage::getOffset))
        .toList();
  }
}
