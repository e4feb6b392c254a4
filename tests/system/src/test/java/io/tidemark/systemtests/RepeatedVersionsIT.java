package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A sidecar's backup with segments of two timelines. Times are milliseconds after the start. */
class RepeatedVersionsIT {
  private static final GroupId GROUP = new GroupId(1);
  private static final long START_TS =
      Timestamps.fromInstant(Instant.parse("2025-01-01T00:00:00Z"));
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("etcd"), IncarnationId.generate());

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setNodeCount(1).setRegionCount(1));

  @Test
  void everyCommandRefusesAStateThatAReturnedSegmentMakesWrong() {
    String clusterOption = "--cluster=" + fixture.getCluster().getConfigFile();
    try (ObjectStore store = fixture.getCluster().openStorage()) {
      writeSnapshotAndCheckpoint(store, 50);
      // The sidecar has not seen the segment of the lost timeline, and stores its commits again.
      uploadSegment(store, /* runId= */ 2, 50, Map.of(40, 1, 50, 2));
      fixture.getCli().run(listArguments("backup", "verify")).assertSuccess();

      uploadSegment(store, /* runId= */ 1, 30, Map.of(10, 1, 20, 2, 30, 3));

      assertRefused("backup", "verify");
      assertRefused("restore", clusterOption, "--to=" + toTimestamp(50));
      assertRefused("backup", "compact", "--snapshot");
      assertThat(store.listObjects(LAYOUT.getSnapshotDirectory(toTimestamp(50)))).isEmpty();
      fixture
          .getCli()
          .run(listArguments("restore", clusterOption, "--to=" + toTimestamp(20)))
          .assertSuccess();
    }
  }

  private static void assertRefused(String... command) {
    fixture
        .getCli()
        .run(listArguments(command))
        .assertFailure(ExitCode.DAMAGED_BACKUP, "stored twice");
  }

  private static String[] listArguments(String... command) {
    return Stream.concat(
            Stream.of(command),
            Stream.of(
                "--storage=" + fixture.getCluster().getStorageUrl(), "--task=" + LAYOUT.task()))
        .toArray(String[]::new);
  }

  private static long toTimestamp(int time) {
    return START_TS + Timestamps.fromMillis(time);
  }

  private static BlockFileWriter createWriter(List<Change> changes) {
    var writer = new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE);
    changes.stream().sorted(Change.STORAGE_ORDER).forEach(writer::addChange);
    return writer;
  }

  private static void writeSnapshotAndCheckpoint(ObjectStore store, int checkpointTime) {
    SealedFile file =
        createWriter(List.of(VersionRecords.createRecord(0, START_TS)))
            .sealSnapshotFile(START_TS, KeyRanges.ALL);
    String fileName = LAYOUT.generateSnapshotFileName(START_TS);
    String manifestName = LAYOUT.getManifestName(START_TS);
    store.putImmutable(fileName, file.content());
    store.putImmutable(
        manifestName,
        createWriter(List.of())
            .sealManifest(START_TS, KeyRanges.ALL, List.of(file.metadata().toReference(fileName)))
            .content());
    long checkpointTs = toTimestamp(checkpointTime);
    store.putImmutable(
        LAYOUT.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(
            Checkpoint.createSynthetic(
                new TaskDescriptor(
                    LAYOUT.task(),
                    LAYOUT.incarnation(),
                    "source",
                    START_TS,
                    Optional.empty(),
                    /* encrypted= */ false),
                new Publication(
                    checkpointTs,
                    LAYOUT.toRelativeName(manifestName),
                    Map.of(GROUP, new OffsetRange(START_TS, checkpointTs))))));
  }

  private static void uploadSegment(
      ObjectStore store, long runId, int untilTime, Map<Integer, Integer> versionsByTime) {
    long untilTs = toTimestamp(untilTime);
    var watermark = new Watermark(GROUP, untilTs, untilTs, START_TS, RegionSet.of(KeyRange.ALL));
    var report =
        new FlushReport(
            LAYOUT.incarnation(),
            "sidecar",
            runId,
            0,
            List.of(new StreamFlush(START_TS, watermark)));
    var footer = SegmentFooter.newBuilder().setReport(ReportCodec.encodeReport(report, null));
    footer
        .addIntervalsBuilder()
        .setGroup(GROUP.value())
        .setFirstOffset(START_TS)
        .setLastOffset(untilTs);
    List<Change> changes = new ArrayList<>();
    versionsByTime.forEach(
        (time, version) -> {
          changes.add(VersionRecords.createRecord(version, toTimestamp(time)));
          changes.add(
              new Change(
                  Key.ofUtf8("key"), toTimestamp(time), ByteString.copyFromUtf8("v" + version)));
        });
    store.putImmutable(
        LAYOUT.getSegmentName(Timestamps.toInstant(untilTs), "sidecar", runId, 0),
        createWriter(changes).sealSegment(footer.build()).content());
  }
}
