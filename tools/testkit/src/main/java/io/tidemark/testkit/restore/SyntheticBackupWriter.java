package io.tidemark.testkit.restore;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.ManifestWriter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a backup of an initially empty key space without a cluster, in the formats of the agents
 * and the coordinator. Different groups may write concurrently.
 */
public final class SyntheticBackupWriter {
  private static final int FULL_REPORT_PERIOD = 120;

  /** A sealed segment, and its name in a direct upload. */
  record SealedSegment(String name, byte[] content) {}

  private final ObjectStore store;
  private final BackupLayout layout;
  private final long startTs;
  private final List<RegionSet> regionsByGroup;
  private final Map<GroupId, FlushReport> lastReports = new ConcurrentHashMap<>();

  /** Starts a new incarnation of {@code task}. The regions must partition the key space. */
  public SyntheticBackupWriter(
      ObjectStore store, TaskName task, long startTs, List<RegionSet> regionsByGroup) {
    this(store, new BackupLayout(task, IncarnationId.generate()), startTs, regionsByGroup);
  }

  SyntheticBackupWriter(
      ObjectStore store, BackupLayout layout, long startTs, List<RegionSet> regionsByGroup) {
    this.store = store;
    this.layout = layout;
    this.startTs = startTs;
    this.regionsByGroup = regionsByGroup;
  }

  /**
   * Uploads the next segment of a group, which holds {@code changes} and closes {@code closedTs}.
   */
  public void writeSegment(int groupIndex, Stream<Change> changes, long closedTs) {
    SealedSegment segment = sealSegment(groupIndex, changes, closedTs);
    store.putImmutable(segment.name(), segment.content());
  }

  /** Uploads {@code segments}, which close {@code closedTs}, as one object. */
  void writeCombinedObject(String uploader, List<SealedSegment> segments, long closedTs) {
    store.putImmutable(
        layout.generateCombinedName(Timestamps.toInstant(closedTs), uploader, Set.of()),
        LogObjects.combineSegments(Lists.transform(segments, SealedSegment::content)));
  }

  /** Seals the next segment of a group, which the caller must upload. */
  SealedSegment sealSegment(int groupIndex, Stream<Change> changes, long closedTs) {
    var group = new GroupId(groupIndex + 1);
    List<Change> sorted = changes.sorted(Change.STORAGE_ORDER).toList();
    FlushReport parent = lastReports.get(group);
    long firstOffset = parent == null ? 0 : getOffsets(parent).last();
    var watermark =
        new Watermark(
            group, firstOffset + sorted.size(), closedTs, startTs, regionsByGroup.get(groupIndex));
    var report =
        new FlushReport(
            layout.incarnation(),
            "node-" + group,
            group.value(),
            parent == null ? 0 : parent.sequence() + 1,
            List.of(new StreamFlush(0, watermark)));
    var footer =
        SegmentFooter.newBuilder()
            .setReport(
                ReportCodec.encodeReport(
                    report,
                    (report.sequence() + groupIndex) % FULL_REPORT_PERIOD == 0 ? null : parent));
    footer
        .addIntervalsBuilder()
        .setGroup(group.value())
        .setFirstOffset(firstOffset)
        .setLastOffset(watermark.offset());
    BlockFileWriter writer = createWriter();
    sorted.forEach(writer::addChange);
    lastReports.put(group, report);
    return new SealedSegment(
        layout.getSegmentName(
            Timestamps.toInstant(closedTs), report.node(), report.runId(), report.sequence()),
        writer.sealSegment(footer.build()).content());
  }

  /** Writes the empty base snapshot and the checkpoint, which every group must have closed. */
  @CanIgnoreReturnValue
  public BackupLayout publishCheckpoint(long checkpointTs) {
    return publishCheckpoint(checkpointTs, List.of());
  }

  /** Writes the manifest of {@code snapshotFiles}, or of an empty snapshot, and the checkpoint. */
  BackupLayout publishCheckpoint(long checkpointTs, List<FileReference> snapshotFiles) {
    List<FileReference> files =
        snapshotFiles.isEmpty() ? List.of(writeEmptySnapshotFile()) : snapshotFiles;
    String manifestName = layout.getManifestName(startTs);
    var manifest =
        new ManifestWriter(
            layout,
            startTs,
            this::createWriter,
            (name, page) -> store.putImmutable(name, page.content()),
            ManifestWriter.DEFAULT_PAGE_BYTES);
    files.stream().sorted(FileRanges.FILE_ORDER).forEach(manifest::addFile);
    store.putImmutable(manifestName, manifest.sealManifest(KeyRanges.ALL).content());
    writeCheckpoint(checkpointTs, Optional.empty());
    return layout;
  }

  public BackupLayout getLayout() {
    return layout;
  }

  /** Creates or replaces the checkpoint. The manifest of the base snapshot must be in storage. */
  public void writeCheckpoint(long checkpointTs, Optional<Duration> retention) {
    var task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            "synthetic",
            startTs,
            retention,
            /* encrypted= */ false);
    var publication =
        new Publication(
            checkpointTs,
            layout.toRelativeName(layout.getManifestName(startTs)),
            lastReports.entrySet().stream()
                .collect(
                    Collectors.toMap(Map.Entry::getKey, entry -> getOffsets(entry.getValue()))));
    var published = Checkpoint.createSynthetic(task, publication);
    String name = layout.getCheckpointName();
    byte[] content = CheckpointCodec.encodeCheckpoint(published);
    store
        .getObject(name)
        .ifPresentOrElse(
            stored ->
                checkState(
                    store.replaceObject(name, content, stored.etag())
                        instanceof WriteResult.Accepted,
                    "%s was not replaced",
                    name),
            () -> store.putImmutable(name, content));
  }

  private FileReference writeEmptySnapshotFile() {
    String fileName = layout.generateSnapshotFileName(startTs);
    SealedFile file = createWriter().sealSnapshotFile(startTs, KeyRanges.ALL);
    store.putImmutable(fileName, file.content());
    return file.metadata().toReference(fileName);
  }

  private BlockFileWriter createWriter() {
    return new BlockFileWriter(layout.incarnation(), Encryption.NONE);
  }

  private static OffsetRange getOffsets(FlushReport report) {
    return report.streams().getFirst().getOffsets();
  }
}
