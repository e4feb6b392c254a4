package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.proof.LogProof;
import io.tidemark.restore.sort.SortResources;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test fails if one of the checks of what a reader finds in storage is removed. */
class ReadGuardsTest {
  private Path directory;
  private TestBackup backup;
  private TestBackup.Group group;

  @BeforeEach
  void writeSnapshot(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    backup = new TestBackup(directory, Encryption.NONE);
    group = backup.addGroup(1, KeyRange.ALL);
    backup.writeSnapshot();
  }

  @Test
  void segmentOfAnotherIncarnationDoesNotFillAHole() {
    long commitTs = group.commitWrite("key", "ours");
    String name = group.flushSegment();
    group.changeLeader(0);
    group.flushSegment();
    backup.publishCheckpoint(commitTs);
    var writer = new BlockFileWriter(new IncarnationId("other"), Encryption.NONE);
    writer.addChange(TestBackup.createPut("key", commitTs, "theirs"));
    overwriteObject(name, writer.sealSegment(readFooter(name).toBuilder().clearReport().build()));

    assertThatThrownBy(() -> createReader().proveState(commitTs, KeyRanges.ALL))
        .hasMessageContaining("belongs to incarnation other");
  }

  @Test
  void snapshotFileOfAnotherTimeCoversNothing() {
    group.flushSegment();
    backup.publishCheckpoint(START_TS);
    String name = LAYOUT.generateSnapshotFileName(START_TS);
    SealedFile file = createWriter().sealSnapshotFile(START_TS - 1, KeyRanges.ALL);
    overwriteObject(name, file);
    overwriteObject(
        LAYOUT.getManifestName(START_TS),
        createWriter()
            .sealManifest(START_TS, KeyRanges.ALL, List.of(file.metadata().toReference(name))));

    assertThatThrownBy(() -> createReader().proveState(START_TS, KeyRanges.ALL))
        .hasMessageContaining("no intact file");
  }

  @Test
  void reportCountsOnlyWithEveryOffsetFromTheStartOfThePublishedStream() {
    group.commitWrite("key", "lost");
    group.flushSegment();
    group.changeLeader(0);
    long commitTs = group.commitWrite("key", "stored");
    String name = group.flushSegment();
    SegmentFooter.Builder footer = readFooter(name).toBuilder();
    footer.getReportBuilder().getStreamsBuilder(0).setFirstOffset(1);
    LongUnaryOperator proveFrom =
        firstOffset -> {
          LogProof proof = createProof(new OffsetRange(firstOffset, 2));
          proof.addSegment(name, footer.build());
          return proof.getProvenTs();
        };

    assertThat(proveFrom.applyAsLong(1)).isGreaterThan(commitTs);
    assertThat(proveFrom.applyAsLong(0)).isEqualTo(START_TS);
  }

  @Test
  void offsetsThatAForkReusesDoNotCountAsStored() {
    group.commitWrite("key", "rolled back");
    String original = group.flushSegment();
    group.rollBackChangelog(1);
    group.commitWrite("key", "first of the fork");
    group.commitWrite("key", "second of the fork");
    String forked = group.flushSegment();
    LogProof proof = createProof(new OffsetRange(0, 2));

    proof.addSegment(original, readFooter(original));
    proof.addSegment(forked, readFooter(forked));

    assertThat(proof.findFork()).isPresent();
    assertThat(proof.findMissingPublishedOffsets().orElseThrow()).contains("[1, 2)");
  }

  @Test
  void compactionDoesNotPassAReportThatCountsOnlyAfterItsEnd() {
    String covered = group.flushSegment();
    group.flushSegment(Timestamps.plus(START_TS, Duration.ofHours(1)), List.of());
    long untilTs = backup.issueTimestamp();
    group.flushSegment();
    backup.publishCheckpoint(untilTs);

    assertThat(
            createReader()
                .scanUncompactedLog(START_TS, untilTs, _ -> {})
                .replayState()
                .getLastSegment())
        .isEqualTo(covered);
  }

  private static LogProof createProof(OffsetRange published) {
    return new LogProof(
        LAYOUT.incarnation(),
        KeyRanges.ALL,
        START_TS,
        Map.of(new GroupId(1), published),
        ReplayState.getDefaultInstance());
  }

  private static BlockFileWriter createWriter() {
    return new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE);
  }

  private SegmentFooter readFooter(String name) {
    return BlockFileReader.download(backup.getStore(), name, Encryption.NONE)
        .getFooter()
        .getSegment();
  }

  private void overwriteObject(String name, SealedFile file) {
    backup.getStore().deleteObjects(List.of(name));
    backup.getStore().putImmutable(name, file.content());
  }

  private BackupReader createReader() {
    return new BackupReader(backup.openBackup(), new SortResources(directory, 1 << 20, 1));
  }
}
