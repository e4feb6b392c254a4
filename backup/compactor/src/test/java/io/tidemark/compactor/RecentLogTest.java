package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Readers and compaction with the recent logs, which replace segments only while they are intact.
 */
class RecentLogTest extends MaintenanceFixture {
  private final SortResources resources = SortResources.forProcess();

  @Test
  void isDueAfterOneListingPageOfSegments() {
    for (int flushIndex = 1; flushIndex <= 501; flushIndex++) {
      source.lowGroup.commitWrite("a" + flushIndex % 7);
      source.advanceTime(Duration.ofMillis(2));
      source.finishUpload(source.lowGroup.sealSegment());
      source.finishUpload(source.highGroup.sealSegment());
      if (flushIndex >= 499) {
        source.publishCheckpoint(source.lowGroup, source.highGroup);
        assertThat(createMaintainer().tryAddRecentLog(source.openBackup(), "a", Set.of()))
            .isEqualTo(flushIndex == 501);
      }
    }

    assertThat(createMaintainer().tryAddRecentLog(source.openBackup(), "a", Set.of())).isFalse();
    assertThat(listReadSegments()).isEmpty();
    source.assertWindowIsExact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyTimeStaysExactThroughMergeAndDeletion(boolean isEncrypted) {
    if (isEncrypted) {
      Keysets.createKeyset(directory.resolve("keyset"));
      source =
          new AgentWrittenBackup(
              store, Encryption.load(directory.resolve("keyset")), Optional.empty());
    }
    // The logs of five seconds end inside some recent logs, and at the end of others.
    for (int secondCount : List.of(2, 2, 2, 3, 1, 2)) {
      source.runWorkload(secondCount, 400);
      addRecentLog();
    }
    source.runWorkload(1, 10);
    assertThat(listReadSegments()).hasSize(2);
    source.assertWindowIsExact();

    for (int logCount = 1; logCount <= 2; logCount++) {
      Backup backup = createMaintainer().compactNextSpan(source.openBackup());
      createMaintainer().collectGarbage(backup);
      assertThat(RecentLogs.listObjects(backup, 0, backup.getCompactedTs())).isEmpty();
      source.assertWindowIsExact();
    }
    compactLog();
    assertThat(RecentLogs.listObjects(source.openBackup(), 0, Long.MAX_VALUE)).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void compactionReadsOnlyTheSegmentsAfterTheRecentLogs() {
    source.runWorkload(3, 10);
    addRecentLog();
    List<String> coveredNames = source.listNames(source.layout.getLogDirectory());
    source.runWorkload(1, 10);
    var observed = new ObservedObjectStore(store);

    var _ = createMaintainer().compactLog(Backup.open(observed, source.layout, Encryption.NONE));

    assertThat(observed.readNames).doesNotContainAnyElementsOf(coveredNames);
    createMaintainer().collectGarbage(source.openBackup());
    source.assertWindowIsExact();
  }

  @Test
  void joinsAStoredLockWhoseDecisionFollowsARecentLog() {
    OpenLock lock = source.lowGroup.lockKey("a", ByteString.copyFromUtf8("secondary"));
    source.flushGroups(source.lowGroup, source.highGroup);
    addRecentLog();
    source.highGroup.commitPrimary("n", lock);
    source.flushGroups(source.lowGroup, source.highGroup);
    source.assertWindowIsExact();

    addRecentLog();
    source.assertWindowIsExact();
    compactLog();
    source.assertWindowIsExact();
  }

  @ParameterizedTest
  @CsvSource({"manifest, true", "manifest, false", ".compacted, true", ".compacted, false"})
  void damageCostsNoTime(String suffix, boolean isDeleted) {
    source.runWorkload(2, 10);
    addRecentLog();
    source.runWorkload(2, 10);
    addRecentLog();
    String name =
        RecentLogs.listObjects(source.openBackup(), 0, Long.MAX_VALUE)
            .map(ObjectSummary::name)
            .filter(candidate -> candidate.endsWith(suffix))
            .findFirst()
            .orElseThrow();
    byte[] content = readObject(name).clone();
    content[20] ^= 1;
    overwriteObject(name, isDeleted ? null : content);

    source.assertWindowIsExact();
    compactLog();
    source.assertWindowIsExact();
  }

  @Test
  void verificationStillReadsTheSegments() {
    source.runWorkload(2, 10);
    addRecentLog();
    overwriteObject(source.listNames(source.layout.getLogDirectory()).getFirst(), null);

    assertThatThrownBy(
            () ->
                new BackupVerifier(VerificationRequest.FULL, resources)
                    .verifyBackup(source.openBackup()))
        .isInstanceOf(DamagedBackupException.class);
  }

  @Test
  void compactorContinuesAfterTheClaimOfALivePeerWithTheSameReplayState() {
    source.runWorkload(1, 100);
    OpenLock lock = source.lowGroup.lockKey("a", ByteString.copyFromUtf8("secondary"));
    source.flushGroups(source.lowGroup, source.highGroup);
    long claimedTs = storeClaim("peer");
    source.highGroup.commitPrimary("n", lock);
    writeListingPage();
    Backup backup = source.openBackup();

    assertThat(tryAddLog("peer")).isTrue();

    CompactedLogEntry ahead = listFinishedLogs().getFirst();
    assertThat(ahead.getAfterTs()).isEqualTo(claimedTs);
    assertThat(tryAddLog("peer")).isFalse();
    assertThat(RecentLogs.appendLogs(backup, Long.MAX_VALUE)).isSameAs(backup);
    source.assertWindowIsExact();

    // The peer has died, so its period is a hole.
    assertThat(tryAddLog("another-peer")).isTrue();

    Backup first = RecentLogs.appendLogs(backup, claimedTs);
    assertThat(first.getCompactedTs()).isEqualTo(claimedTs);
    assertThat(backup.readReplayState(ahead))
        .isEqualTo(
            new BackupReader(first, resources)
                .scanUncompactedLog(claimedTs, ahead.getUntilTs(), _ -> {})
                .replayState());
    assertThat(tryAddLog("another-peer")).isFalse();
    assertThat(listReadSegments()).isEmpty();
    source.assertWindowIsExact();
    compactLog();
    assertThat(RecentLogs.listObjects(source.openBackup(), 0, Long.MAX_VALUE)).isEmpty();
    source.runWorkload(1, 10);
    source.assertWindowIsExact();
  }

  @Test
  void logAfterAClaimDoesNotHideALostSegmentOfTheClaimedPeriod() {
    source.runWorkload(2, 10);
    overwriteObject(source.listNames(source.layout.getLogDirectory()).getFirst(), null);
    var _ = storeClaim("peer");
    writeListingPage();

    assertThatThrownBy(() -> tryAddLog("peer")).isInstanceOf(DamagedBackupException.class);
    assertThatThrownBy(this::compactLog).isInstanceOf(DamagedBackupException.class);
  }

  @Test
  void compactorWithdrawsAClaimThatFollowsAConcurrentOne() {
    source.runWorkload(1, 10);
    Backup earlier = source.openBackup();
    String peerClaim =
        RecentLogs.generateDirectory(
                source.layout, earlier.getCompactedTs(), earlier.getCheckpointTs())
            + "peer.claim";
    writeListingPage();
    var racing =
        new ObservedObjectStore(store) {
          @Override
          public WriteResult createObject(String name, byte[] content) {
            store.putImmutable(peerClaim, content);
            return super.createObject(name, content);
          }
        };

    var _ =
        createMaintainer()
            .tryAddRecentLog(
                Backup.open(racing, source.layout, Encryption.NONE), "self", Set.of("peer"));

    assertThat(RecentLogs.listObjects(earlier, 0, Long.MAX_VALUE).map(ObjectSummary::name))
        .containsExactly(peerClaim);
  }

  private boolean tryAddLog(String peerName) {
    return createMaintainer().tryAddRecentLog(source.openBackup(), "self", Set.of(peerName));
  }

  /** Claims the whole uncompacted log, and returns its end. */
  private long storeClaim(String compactorName) {
    Backup backup = source.openBackup();
    String logDirectory =
        RecentLogs.generateDirectory(
            source.layout, backup.getCompactedTs(), backup.getCheckpointTs());
    store.putImmutable(logDirectory + compactorName + ".claim", new byte[1]);
    return backup.getCheckpointTs();
  }

  private List<CompactedLogEntry> listFinishedLogs() {
    return RecentLogs.listFiles(source.openBackup(), 0, Long.MAX_VALUE)
        .filter(RecentLogs.StoredFile::isManifest)
        .map(RecentLogs.StoredFile::toEntry)
        .toList();
  }

  /** Writes enough segments for a recent log to be due. */
  private void writeListingPage() {
    for (int flushIndex = 0; flushIndex < 502; flushIndex++) {
      source.lowGroup.commitWrite("b" + flushIndex % 7);
      source.advanceTime(Duration.ofMillis(2));
      source.finishUpload(source.lowGroup.sealSegment());
      source.finishUpload(source.highGroup.sealSegment());
    }
    source.publishCheckpoint(source.lowGroup, source.highGroup);
  }

  private void addRecentLog() {
    Backup backup = source.openBackup();
    RecentLogBuilder.storeLog(
        RecentLogs.appendLogs(backup, Long.MAX_VALUE),
        backup.getCheckpointTs(),
        new StoredFileOperations(resources, 256 << 10));
  }

  /** Returns the segments that a read of the latest time downloads. */
  private List<String> listReadSegments() {
    var observed = new ObservedObjectStore(store);
    Backup backup = Backup.open(observed, source.layout, source.encryption);
    var _ =
        new BackupReader(backup, resources)
            .computeChecksum(backup.getCheckpointTs(), KeyRanges.ALL);
    return observed.readNames.stream().filter(BackupLayout::isSegmentName).distinct().toList();
  }
}
