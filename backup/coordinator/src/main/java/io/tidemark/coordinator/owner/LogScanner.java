package io.tidemark.coordinator.owner;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the footers of the segments after the checkpoint, each once. Thread-safe. */
final class LogScanner {
  private static final Logger logger = LoggerFactory.getLogger(LogScanner.class);
  private static final int MAX_CONCURRENT_READS = 64;

  private final NavigableSet<String> readNames = new TreeSet<>();

  /** Returns the offsets and the report IDs of the segments that no earlier call has returned. */
  synchronized List<SegmentFooter> readNewFooters(TaskStorage storage, long baselineTs) {
    BackupLayout layout = storage.getLayout();
    Encryption encryption = storage.loadEncryption();
    String position = layout.getLogPosition(Timestamps.toInstant(baselineTs));
    readNames.headSet(position).clear();
    List<Map.Entry<String, List<SegmentFooter>>> objects;
    try (Stream<ObjectSummary> listed =
        storage.store().listObjects(layout.getLogDirectory(), position)) {
      objects =
          listed
              .filter(object -> BackupLayout.isSegmentName(object.name()))
              .filter(object -> !readNames.contains(object.name()))
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_READS,
                      object -> Map.entry(object.name(), readFooters(storage, object, encryption))))
              .toList();
    }
    List<SegmentFooter> footers = new ArrayList<>();
    for (var object : objects) {
      if (footers.addAll(object.getValue())) {
        readNames.add(object.getKey());
      }
    }
    return footers;
  }

  /** An unreadable object counts as missing, and the next scan reads it again. */
  private static List<SegmentFooter> readFooters(
      TaskStorage storage, ObjectSummary object, Encryption encryption) {
    try {
      return LogObjects.openSegments(storage.store(), object.name(), object.sizeBytes(), encryption)
          .stream()
          .map(reader -> summarizeFooter(reader.getFooter().getSegment()))
          .toList();
    } catch (DamagedBackupException | KeysetException e) {
      logger.debug("Cannot read segment {}: {}", object.name(), e.getMessage());
      return List.of();
    }
  }

  /** Omits the regions, because one scan can cover the hours of a base snapshot. */
  private static SegmentFooter summarizeFooter(SegmentFooter footer) {
    var summary = SegmentFooter.newBuilder().addAllIntervals(footer.getIntervalsList());
    if (footer.hasReport()) {
      summary.setReport(footer.getReport().toBuilder().clearStreams());
    }
    return summary.build();
  }
}
