package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static io.tidemark.restore.TestBackup.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupReaderTest {
  private static final KeyRange LOW = KeyRange.ofUtf8("", "m");
  private static final KeyRange HIGH = KeyRange.ofUtf8("m", "");

  @TempDir private Path directory;
  private TestBackup backup;
  private TestBackup.Group low;
  private TestBackup.Group high;

  @BeforeEach
  void createBackup() {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot(createPut("a", START_TS - 1, "old"), createPut("z", START_TS, "old"));
    low = backup.addGroup(1, LOW);
    high = backup.addGroup(2, HIGH);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void matchesModelAtRandomTimesUnderMovesAndLeaderChanges(long seed) {
    var random = new Random(seed);
    TestBackup.Group[] holders = {low, high};
    for (int step = 0; step < 600; step++) {
      int index = random.nextInt(2);
      TestBackup.Group holder = holders[index];
      String key = "bn".charAt(index) + Integer.toString(random.nextInt(30));
      switch (random.nextInt(20)) {
        case 0 -> holder.changeLeader(random.nextInt(10));
        case 1 -> {
          holders[index] = holder.equals(low) ? high : low;
          holder.moveRegion(List.of(LOW, HIGH).get(index), holders[index]);
        }
        case 2, 3 -> holder.flushSegment();
        case 4, 5, 6 -> holder.commitWrite(key, null);
        default -> holder.commitWrite(key, "v".repeat(random.nextInt(4)));
      }
    }
    long checkpointTs = flushAndPublish();

    LongStream.concat(
            LongStream.of(START_TS, checkpointTs), random.longs(20, START_TS, checkpointTs))
        .forEach(
            timestamp ->
                assertThat(exportState(timestamp, KeyRanges.ALL))
                    .isEqualTo(backup.getExpectedState(timestamp)));
    assertThat(exportChanges(START_TS, checkpointTs))
        .isEqualTo(backup.getHistory().stream().skip(2).toList());
    verifyBackup();
  }

  @Test
  void includesWriteAtExactlyTheRequestedTime() {
    long commitTs = low.commitWrite("a", "");
    flushAndPublish();

    assertThat(exportState(commitTs, KeyRanges.of(LOW)))
        .containsExactly(createPut("a", commitTs, ""));
    assertThat(exportState(commitTs - 1, KeyRanges.of(LOW)))
        .containsExactly(createPut("a", START_TS - 1, "old"));
    assertThat(exportChanges(commitTs - 1, commitTs)).containsExactly(createPut("a", commitTs, ""));
    assertThat(exportChanges(commitTs, commitTs + 1)).isEmpty();
    assertThat(createReader().computeChecksum(commitTs, KeyRanges.of(LOW)))
        .isEqualTo(StateChecksum.of(new byte[] {'a'}, new byte[0]));
  }

  @Test
  void ignoresLogRecordFromBeforeTheSnapshot() {
    low.addUntruncatedRecord(createPut("deleted-in-another-group", START_TS - 5, "stale"));
    long checkpointTs = flushAndPublish();

    assertThat(exportState(checkpointTs, KeyRanges.ALL))
        .isEqualTo(backup.getExpectedState(START_TS));
  }

  @Test
  void refusesTimeOutsideTheWindowEvenIfTheLogProvesIt() {
    long checkpointTs = flushAndPublish();

    for (long timestamp : List.of(START_TS - 1, checkpointTs + 1)) {
      assertThatThrownBy(() -> exportState(timestamp, KeyRanges.ALL))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("outside the restorable window");
    }
  }

  @Test
  void refusesTimeAfterAGroupHasReusedOffsets() {
    low.commitWrite("a", "kept");
    low.commitWrite("b", "lost");
    long validTs = flushAndPublish();
    low.rollBackChangelog(1);
    low.commitWrite("c", "at the same offset");
    low.commitWrite("d", "at a new offset");
    long forkedTs = flushAndPublish();

    assertThatThrownBy(() -> exportState(forkedTs, KeyRanges.ALL))
        .isInstanceOf(UnprovenTimeException.class)
        .hasMessageContaining("the changelog of group 1 forked");
    assertThat(exportState(validTs, KeyRanges.ALL)).isEqualTo(backup.getExpectedState(validTs));
  }

  @Test
  void refusesTimeThatALockHeldBackBeforeAFork() {
    long lockTs = flushAndPublish();
    long commitTs = high.commitWrite("n", "the primary of a lost secondary");
    low.flushSegment(START_TS, List.of(new RegionWatermark(LOW, lockTs)));
    low.rollBackChangelog(0);
    flushAndPublish();

    assertThatThrownBy(() -> exportState(commitTs, KeyRanges.ALL))
        .isInstanceOf(UnprovenTimeException.class)
        .hasMessageContaining("the changelog of group 1 forked");
    assertThat(exportState(lockTs, KeyRanges.ALL)).isEqualTo(backup.getExpectedState(lockTs));
  }

  @Test
  void refusesTimeThatALockInAnotherGroupHeldBackBeforeAFork() {
    long lockTs = flushAndPublish();
    long commitTs = low.commitWrite("a", "a lost primary, whose secondary is then rolled back");
    low.flushSegment();
    high.flushSegment(START_TS, List.of(new RegionWatermark(HIGH, lockTs)));
    low.rollBackChangelog(1);
    flushAndPublish();

    assertThatThrownBy(() -> exportState(commitTs, KeyRanges.ALL))
        .isInstanceOf(UnprovenTimeException.class);
  }

  /** The simplified first report does not reach the second one's retention timestamp. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesTimeThatNeedsASecondPass(boolean isFollowedByFork) {
    TestBackup.Group group = backup.addGroup(3, LOW, HIGH);
    List<RegionWatermark> locks = List.of(new RegionWatermark(LOW, START_TS));
    long retentionTs = backup.issueTimestamp();
    group.flushSegment(START_TS, locks);
    long commitTs = group.commitWrite("n", "before the fork");
    group.flushSegment(retentionTs, locks);
    backup.publishCheckpoint(commitTs);
    if (isFollowedByFork) {
      group.flushSegment(retentionTs, locks);
      group.rollBackChangelog(0);
      group.flushSegment(retentionTs, locks);
    }

    assertThat(exportState(commitTs, KeyRanges.of(HIGH))).hasSize(2);
  }

  @Test
  void doesNotTrustPrematureCheckpoint() {
    flushAndPublish();
    long unflushedTs = high.commitWrite("n", "unflushed");
    low.flushSegment();
    backup.publishCheckpoint(unflushedTs);

    assertThatThrownBy(() -> exportState(unflushedTs, KeyRanges.ALL))
        .isInstanceOf(UnprovenTimeException.class)
        .hasMessageContaining("range 'm..'");
    assertThat(exportState(unflushedTs, KeyRanges.of(LOW))).hasSize(1);
  }

  @Test
  void namesTheHoleAndServesTheLatestProvableTime() {
    long provableTs = flushAndPublish();
    long lostTs = high.commitWrite("n", "lost");
    deleteObject(high.flushSegment());
    high.changeLeader(0);
    String nextSegment = high.flushSegment();
    long checkpointTs = flushAndPublish();

    var location = new BackupLocation("file://" + directory, LAYOUT, null);
    long provenTs =
        RecoveryPoint.resolveTarget(
                backup.getStore(), location, new RecoveryTarget.LatestProvable(), KeyRanges.ALL)
            .timestamp();

    assertThat(provenTs).isBetween(provableTs, lostTs - 1);
    assertThat(exportState(provenTs, KeyRanges.ALL)).isEqualTo(backup.getExpectedState(provenTs));
    assertThatThrownBy(() -> exportState(checkpointTs, KeyRanges.ALL))
        .isInstanceOf(UnprovenTimeException.class)
        .hasMessageContainingAll(
            "range 'm..'",
            "offsets [0, 1) of group 2",
            nextSegment,
            "latest provable time is " + provenTs);
  }

  @Test
  void lockHoldsOnlyItsOwnRegion() {
    low.moveRegion(LOW, high);
    low.flushSegment();
    long lockTs = backup.issueTimestamp();
    high.flushSegment(START_TS, List.of(new RegionWatermark(HIGH, lockTs)));
    long unflushedTs = backup.issueTimestamp();
    backup.publishCheckpoint(unflushedTs);

    assertThat(exportState(lockTs + 1, KeyRanges.of(LOW))).hasSize(1);
    for (long timestamp : List.of(lockTs + 1, unflushedTs)) {
      assertThatThrownBy(() -> exportState(timestamp, KeyRanges.ALL))
          .hasMessageContaining("latest provable time is " + lockTs);
    }
  }

  @Test
  void replaysExactReportsIfSimplifiedOnesProveTooLittle() {
    low.moveRegion(LOW, high);
    low.flushSegment();
    long lockTs = backup.issueTimestamp();
    high.flushSegment(START_TS, List.of(new RegionWatermark(HIGH, lockTs)));
    long commitTs = high.commitWrite("a", "new");
    // Counts only if the previous report has taken LOW past the lock on HIGH.
    high.flushSegment(lockTs + 1, List.of());
    backup.publishCheckpoint(commitTs);

    assertThat(exportState(commitTs, KeyRanges.of(LOW)))
        .containsExactly(createPut("a", commitTs, "new"));
  }

  @Test
  void provesCheckpointWhenManyReportsPrecedeTheSegmentThatFillsTheirHole() throws IOException {
    high.commitWrite("n", "uploaded by a leader with a later seal time");
    Path lateSegment = backup.getPath(high.flushSegment());
    high.changeLeader(0);
    long checkpointTs = flushWithRisingRetention(100, low, high);
    Files.move(lateSegment, lateSegment.resolveSibling("59999-" + lateSegment.getFileName()));
    backup.publishCheckpoint(checkpointTs);

    assertThat(exportState(checkpointTs, KeyRanges.ALL))
        .isEqualTo(backup.getExpectedState(checkpointTs));
    assertThat(createReader().proveState(checkpointTs, KeyRanges.ALL).recordCount()).isEqualTo(3);
  }

  @Test
  void provesCheckpointWhenManyReportsWaitForTheBaseline() {
    high.commitWrite("n", "new");
    long checkpointTs = flushWithRisingRetention(300, high);
    low.flushSegment();
    backup.publishCheckpoint(checkpointTs);

    assertThat(exportState(checkpointTs, KeyRanges.ALL))
        .isEqualTo(backup.getExpectedState(checkpointTs));
  }

  /** Makes each report depend on the previous round, and returns the time that the last proves. */
  private long flushWithRisingRetention(int roundCount, TestBackup.Group... groups) {
    long provenTs = START_TS;
    for (int round = 0; round < roundCount; round++) {
      long retentionTs = provenTs;
      provenTs = backup.issueTimestamp();
      Stream.of(groups).forEach(group -> group.flushSegment(retentionTs, List.of()));
    }
    return provenTs;
  }

  @Test
  void requiresThePredecessorsSegmentAfterMove() {
    low.commitWrite("b", "before the move");
    low.moveRegion(LOW, high);
    long checkpointTs = backup.issueTimestamp();
    high.flushSegment();
    backup.publishCheckpoint(checkpointTs);
    assertThatThrownBy(() -> exportState(checkpointTs, KeyRanges.ALL))
        .isInstanceOf(UnprovenTimeException.class)
        .hasMessageContaining("range '..m'");

    low.flushSegment();

    assertThat(exportState(checkpointTs, KeyRanges.ALL))
        .isEqualTo(backup.getExpectedState(checkpointTs));
  }

  @Test
  void overlappingUploadReplacesDamagedSegmentButVerifyReportsIt() throws IOException {
    low.commitWrite("b", "twice");
    String damaged = low.flushSegment();
    Files.writeString(backup.getPath(damaged), "garbage");
    low.changeLeader(1);
    long checkpointTs = flushAndPublish();

    assertThat(exportState(checkpointTs, KeyRanges.ALL))
        .isEqualTo(backup.getExpectedState(checkpointTs));
    assertThatThrownBy(this::verifyBackup)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(damaged);
  }

  @Test
  void doesNotTrustManifestWhoseFilesLeaveGap() {
    deleteObject(LAYOUT.getManifestName(START_TS));
    backup.writeSnapshot(KeyRanges.ALL, List.of(LOW));
    flushAndPublish();

    assertThatThrownBy(() -> exportState(START_TS, KeyRanges.ALL))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("range 'm..'");
  }

  @Test
  void readsOnlyTheSnapshotFilesThatARangeNeeds() {
    deleteObject(LAYOUT.getManifestName(START_TS));
    Change lowPut = createPut("b", START_TS, "low");
    backup.writeSnapshot(
        KeyRanges.ALL, List.of(LOW, HIGH), lowPut, createPut("n", START_TS, "high"));
    flushAndPublish();
    Backup stored = backup.openBackup();
    deleteObject(
        stored
            .readSnapshotManifest(stored.findSnapshot(START_TS))
            .streamFiles()
            .toList()
            .get(1)
            .getName());

    assertThat(exportState(START_TS, KeyRanges.of(LOW))).containsExactly(lowPut);
    assertThat(exportState(START_TS, KeyRanges.of(KeyRange.ofUtf8("c", "d")))).isEmpty();
    assertThatThrownBy(() -> exportState(START_TS, KeyRanges.of(KeyRange.ofUtf8("x", "y"))))
        .isInstanceOf(DamagedBackupException.class);
  }

  @Test
  void refusesRangeThatTheTaskDidNotBackUp() {
    deleteObject(LAYOUT.getManifestName(START_TS));
    backup.writeSnapshot(KeyRanges.of(LOW), List.of(LOW));
    high.commitWrite("n", "outside");
    long checkpointTs = flushAndPublish();

    assertThat(exportState(checkpointTs, KeyRanges.ALL)).isEmpty();
    assertThatThrownBy(() -> exportState(checkpointTs, KeyRanges.of(KeyRange.ofUtf8("a", "p"))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("does not include [m..p]");
  }

  @CanIgnoreReturnValue
  private long flushAndPublish() {
    long checkpointTs = backup.issueTimestamp();
    low.flushSegment();
    high.flushSegment();
    backup.publishCheckpoint(checkpointTs);
    return checkpointTs;
  }

  private void deleteObject(String name) {
    backup.getStore().deleteObjects(List.of(name));
  }

  private void verifyBackup() {
    new BackupVerifier(VerificationRequest.FULL, new SortResources(directory, 16 << 10, 2))
        .verifyBackup(backup.openBackup());
  }

  private BackupReader createReader() {
    return new BackupReader(backup.openBackup(), new SortResources(directory, 16 << 10, 2));
  }

  private List<Change> exportState(long timestamp, KeyRanges ranges) {
    List<Change> state = new ArrayList<>();
    createReader().exportState(timestamp, ranges, state::add);
    return state;
  }

  private List<Change> exportChanges(long afterTs, long untilTs) {
    List<Change> changes = new ArrayList<>();
    createReader().exportChanges(afterTs, untilTs, KeyRanges.ALL, changes::add);
    return changes;
  }
}
