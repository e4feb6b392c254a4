package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.sort.SortResources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Segments of two timelines. Times are milliseconds after the start. */
class VersionHistoryTest {
  private static final GroupId GROUP = new GroupId(1);

  private TestBackup backup;
  private long runId;

  @BeforeEach
  void writeSnapshot(@TempDir Path directory) {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot(VersionRecords.createRecord(0, START_TS));
  }

  @Test
  void refusesOnlyTheTimesBeforeTheRepeatHasCaughtUp() {
    uploadSegment(0, 30, Map.of(10, 1, 20, 2, 30, 3));
    uploadSegment(0, 70, Map.of(40, 1, 50, 2, 60, 3, 70, 4));
    BackupReader reader = publishCheckpoint(70);

    assertThat(reader.findSourceVersion(toTimestamp(20))).hasValue(2);
    assertThat(reader.findSourceVersion(toTimestamp(39))).hasValue(3);
    assertRefused(reader, 40);
    assertRefused(reader, 59);
    assertThat(reader.findSourceVersion(toTimestamp(60))).hasValue(3);
    assertThat(reader.findSourceVersion(toTimestamp(70))).hasValue(4);
  }

  @Test
  void refusesALateSegmentWhosePredecessorNeverArrived() {
    uploadSegment(10, 30, Map.of(20, 2, 30, 3));
    uploadSegment(0, 70, Map.of(40, 1, 50, 2, 60, 3, 70, 4));
    BackupReader reader = publishCheckpoint(70);

    assertThat(reader.findSourceVersion(toTimestamp(19))).hasValue(0);
    assertRefused(reader, 20);
    assertRefused(reader, 39);
    assertThat(reader.findSourceVersion(toTimestamp(70))).hasValue(4);
  }

  /** The clock was behind after the loss, so the lost timestamps are the later ones. */
  @Test
  void refusesEveryTimeAfterARepeatThatNeverCatchesUp() {
    uploadSegment(0, 40, Map.of(40, 1));
    uploadSegment(0, 70, Map.of(10, 1, 20, 2, 70, 3));
    BackupReader reader = publishCheckpoint(70);

    assertThat(reader.findSourceVersion(toTimestamp(39))).hasValue(2);
    assertRefused(reader, 70);
  }

  @Test
  void acceptsGapsOfTheSourceAndIdenticalUploads() {
    uploadSegment(0, 20, Map.of(10, 5, 20, 9));
    uploadSegment(0, 30, Map.of(10, 5, 20, 9, 30, 17));
    BackupReader reader = publishCheckpoint(30);

    assertThat(reader.findSourceVersion(toTimestamp(20))).hasValue(9);
    assertThat(listChanges(reader, 0, 30)).hasSize(3);
  }

  @Test
  void followerStopsBeforeARepeat() {
    uploadSegment(0, 20, Map.of(10, 1, 20, 2));
    var _ = publishCheckpoint(20);
    try (var follower = new TestFollower(backup)) {
      assertThat(follower.readWrites()).hasSize(2);
      uploadSegment(20, 30, Map.of(30, 3));
      var _ = publishCheckpoint(30);
      assertThat(follower.readWrites()).hasSize(3);

      uploadSegment(30, 70, Map.of(40, 3, 70, 4));
      var _ = publishCheckpoint(70);
      assertThatThrownBy(follower::readWrites).hasMessageContaining("stored twice");
    }
  }

  @Test
  void listsNoChangesOfAnIntervalWithARepeat() {
    uploadSegment(0, 20, Map.of(10, 1, 20, 2));
    uploadSegment(0, 70, Map.of(40, 1, 50, 2, 70, 3));
    BackupReader reader = publishCheckpoint(70);

    assertThatThrownBy(() -> listChanges(reader, 30, 70))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("falls back to 1 at " + toTimestamp(40));
    assertThat(listChanges(reader, 0, 39)).hasSize(2);
    assertThat(listChanges(reader, 50, 70)).hasSize(1);
  }

  /** A listing of changes does not need the snapshot before it, which can have an old key. */
  @Test
  void passesIfTheSnapshotNeedsADeletedKey(@TempDir Path directory) {
    Path oldKeyset = directory.resolve("old.json");
    Path newKeyset = directory.resolve("new.json");
    Keysets.createKeyset(oldKeyset);
    Keysets.createKeyset(newKeyset);
    backup = new TestBackup(directory, Encryption.load(oldKeyset));
    backup.writeSnapshot(VersionRecords.createRecord(0, START_TS));
    var _ = publishCheckpoint(10);
    Backup view = Backup.open(backup.getStore(), LAYOUT, Encryption.load(newKeyset));

    assertThatCode(
            () ->
                new VersionHistory(view, SortResources.forProcess())
                    .checkInterval(START_TS, toTimestamp(10)))
        .doesNotThrowAnyException();
  }

  private static void assertRefused(BackupReader reader, int time) {
    assertThatThrownBy(() -> reader.findSourceVersion(toTimestamp(time)))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("stored twice");
    assertThatThrownBy(() -> reader.exportState(toTimestamp(time), KeyRanges.ALL, _ -> {}))
        .hasMessageContaining("stored twice");
  }

  private static List<Change> listChanges(BackupReader reader, int afterTime, int untilTime) {
    List<Change> changes = new ArrayList<>();
    reader.exportChanges(
        toTimestamp(afterTime), toTimestamp(untilTime), KeyRanges.ALL, changes::add);
    return changes;
  }

  private static long toTimestamp(int time) {
    return START_TS + Timestamps.fromMillis(time);
  }

  private void uploadSegment(int afterTime, int untilTime, Map<Integer, Integer> versionsByTime) {
    long untilTs = toTimestamp(untilTime);
    var watermark = new Watermark(GROUP, untilTs, untilTs, START_TS, RegionSet.of(KeyRange.ALL));
    var report =
        new FlushReport(
            LAYOUT.incarnation(),
            "sidecar",
            ++runId,
            0,
            List.of(new StreamFlush(START_TS, watermark)));
    var footer = SegmentFooter.newBuilder().setReport(ReportCodec.encodeReport(report, null));
    footer
        .addIntervalsBuilder()
        .setGroup(GROUP.value())
        .setFirstOffset(toTimestamp(afterTime))
        .setLastOffset(untilTs);
    List<Change> changes = new ArrayList<>();
    versionsByTime.forEach(
        (time, version) -> {
          changes.add(VersionRecords.createRecord(version, toTimestamp(time)));
          changes.add(TestBackup.createPut("key", toTimestamp(time), version.toString()));
        });
    var writer = new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE);
    changes.stream().sorted(Change.STORAGE_ORDER).forEach(writer::addChange);
    backup
        .getStore()
        .putImmutable(
            LAYOUT.getSegmentName(Timestamps.toInstant(untilTs), "sidecar", runId, 0),
            writer.sealSegment(footer.build()).content());
  }

  private BackupReader publishCheckpoint(int time) {
    long checkpointTs = toTimestamp(time);
    backup.publishCheckpoint(checkpointTs);
    new CheckpointStore(backup.getStore(), LAYOUT)
        .updateCheckpoint(
            current ->
                Checkpoint.createSynthetic(
                    current.task(),
                    new Publication(
                        checkpointTs,
                        current.publication().orElseThrow().snapshot(),
                        Map.of(GROUP, new OffsetRange(START_TS, checkpointTs)))));
    return new BackupReader(backup.openBackup(), SortResources.forProcess());
  }
}
