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
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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
        assertThat(createMaintainer().tryAddRecentLog(source.openBackup()))
            .isEqualTo(flushIndex == 501);
      }
    }

    assertThat(createMaintainer().tryAddRecentLog(source.openBackup())).isFalse();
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

  private void addRecentLog() {
    Backup backup = source.openBackup();
    LogCompactor.storeRecentLog(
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
