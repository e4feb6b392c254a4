package io.tidemark.restore.proof;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.TestFollower;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group {@link #low} loses an entry, and storage holds the upload of that entry. */
class LateSegmentTest {
  @TempDir private Path directory;
  private TestBackup backup;
  private TestBackup.Group low;
  private TestBackup.Group high;

  @BeforeEach
  void createBackup() {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot();
    low = backup.addGroup(1, KeyRange.ofUtf8("", "m"));
    high = backup.addGroup(2, KeyRange.ofUtf8("m", ""));
    low.commitWrite("a", "before the loss");
    low.flushSegment();
    high.flushSegment();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timesPublishedAfterTheLossRestoreWithoutTheLostEntry(boolean isCombined) throws IOException {
    high.commitWrite("n", "only in the late object");
    long lostTs = low.commitWrite("b", "lost");
    List<String> lateSegments = List.of(high.flushSegment(), low.flushSegment());
    if (isCombined) {
      combineSegments(lateSegments);
    }
    backup.getHistory().removeLast();
    low.rollBackChangelog(1);
    low.commitWrite("c", "at the same offset");
    long checkpointTs = flushAndPublish();

    for (long timestamp : List.of(lostTs - 1, lostTs, checkpointTs)) {
      assertThat(exportState(timestamp)).isEqualTo(backup.getExpectedState(timestamp));
    }
    new BackupVerifier(VerificationRequest.FULL, createResources())
        .verifyBackup(backup.openBackup());
  }

  /** The segment of the lost entry also proves the time that is published after the loss. */
  @Test
  void followerDiscardsALostEntryThatItHasReadAhead() {
    long firstTs = flushAndPublish();
    long secondTs = low.commitWrite("b", "lost");
    low.flushSegment();
    high.flushSegment();
    try (var follower = new TestFollower(backup)) {
      assertThat(follower.readWrites()).isNotEmpty().allMatch(write -> write.commitTs() <= firstTs);

      backup.getHistory().removeLast();
      low.rollBackChangelog(1);
      low.flushSegment();
      backup.publishCheckpoint(secondTs, Map.of(new GroupId(1), low.getLineage()));
      assertThat(follower.readWrites()).isEqualTo(backup.getHistory());

      low.commitWrite("c", "at the same offset");
      var _ = flushAndPublish();
      assertThat(follower.readWrites()).isEqualTo(backup.getHistory());
    }
  }

  @Test
  void timePublishedBeforeTheLossKeepsTheLostEntry() {
    low.commitWrite("b", "lost");
    long checkpointTs = flushAndPublish();
    low.rollBackChangelog(1);
    low.flushSegment();

    assertThat(exportState(checkpointTs))
        .hasSize(2)
        .isEqualTo(backup.getExpectedState(checkpointTs));
  }

  /** The other group's report after the loss must not replace the one that is missing. */
  @Test
  void segmentAfterThePublishedLineageStillRevealsTheFork() {
    long checkpointTs =
        low.commitWrite("b", "a primary, whose secondary is rolled back after the loss");
    low.flushSegment();
    backup.getStore().deleteObjects(List.of(high.flushSegment()));
    backup.publishCheckpoint(checkpointTs, Map.of(new GroupId(1), low.getLineage()));
    low.rollBackChangelog(1);
    low.flushSegment();
    high.changeLeader(0);
    high.flushSegment();

    assertThatThrownBy(() -> exportState(checkpointTs)).hasMessageContaining("group 1 forked");
  }

  private void combineSegments(List<String> names) throws IOException {
    List<byte[]> segments = new ArrayList<>();
    for (String name : names) {
      segments.add(Files.readAllBytes(backup.getPath(name)));
    }
    backup.getStore().deleteObjects(names);
    backup
        .getStore()
        .putImmutable(
            LAYOUT.generateCombinedName(
                LAYOUT.findSealTime(names.getLast()).orElseThrow(), "node-3", Set.of(0L, 1L)),
            LogObjects.combineSegments(segments));
  }

  private long flushAndPublish() {
    long checkpointTs = backup.issueTimestamp();
    low.flushSegment();
    high.flushSegment();
    backup.publishCheckpoint(
        checkpointTs, Map.of(new GroupId(1), low.getLineage(), new GroupId(2), high.getLineage()));
    return checkpointTs;
  }

  private List<Change> exportState(long timestamp) {
    List<Change> state = new ArrayList<>();
    new BackupReader(backup.openBackup(), createResources())
        .exportState(timestamp, KeyRanges.ALL, state::add);
    return state;
  }

  private SortResources createResources() {
    return new SortResources(directory, 16 << 10, 2);
  }
}
