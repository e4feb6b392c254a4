package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.archive.window.StoredVerification;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.BackupVerifier.ChecksumResult;
import io.tidemark.restore.verify.Shard;
import io.tidemark.restore.verify.VerificationProgress;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.restore.verify.VerificationRequest.Depth;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Verifies a backup of four snapshots, compacted logs and two seconds of segments. */
class VerificationTest extends MaintenanceFixture {
  private static final VerificationRequest FULL = VerificationRequest.FULL;

  @BeforeEach
  void writeBackup() {
    for (int round = 0; round < 3; round++) {
      addSnapshot();
    }
    source.runWorkload(2, 5);
  }

  @ParameterizedTest
  @EnumSource
  void succeedsHoweverOftenRetentionOvertakesIt(Depth depth) {
    var overtakeCount = new AtomicInteger();
    Backup backup =
        openThrough(
            new ObservedObjectStore(
                store,
                name -> {
                  synchronized (overtakeCount) {
                    Backup current = source.openBackup();
                    if (name.equals(current.window().getSnapshots(0).getManifestName())
                        && overtakeCount.getAndIncrement() < 6) {
                      addSnapshot();
                      truncateWindow(source.openBackup().window().getSnapshots(1).getSnapshotTs());
                    }
                  }
                }));

    VerificationProgress result = createVerifier(FULL.withDepth(depth)).verifyBackup(backup);

    assertThat(overtakeCount.get()).isGreaterThan(6);
    assertThat(result.fromTs()).isEqualTo(source.openBackup().getEarliestTs());
    assertThat(result.position().verifiedTs())
        .isEqualTo(result.toTs())
        .isGreaterThan(result.fromTs());
  }

  @Test
  void periodThatExpiresMeanwhileIsNotDamage() {
    Backup stale = source.openBackup();
    truncateWindow(getTimestamp(20));

    assertThatThrownBy(() -> createVerifier(FULL.withToTs(getTimestamp(5))).verifyBackup(stale))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("outside the restorable window");
    assertThatThrownBy(() -> createVerifier(FULL.withFromTs(getTimestamp(5))).verifyBackup(stale))
        .hasMessageContaining("outside the restorable window");
    assertThat(createVerifier(FULL).verifyBackup(stale).fromTs()).isEqualTo(getTimestamp(20));
  }

  @Test
  void structureFindsEveryMissingOrTruncatedObjectAndReadsNoDataFile() {
    BackupVerifier verifier = createVerifier(FULL.withDepth(Depth.STRUCTURE));
    var observed = new ObservedObjectStore(store);
    verifier.verifyBackup(openThrough(observed));
    assertThat(observed.readNames).noneMatch(VerificationTest::isDataFile);

    for (String name : listDataFiles()) {
      byte[] content = readObject(name);
      for (byte[] replacement : new byte[][] {null, new byte[1]}) {
        overwriteObject(name, replacement);
        assertDamage(verifier, name);
      }
      overwriteObject(name, content);
    }
    overwriteObject(source.listNames(source.layout.getLogDirectory()).getLast(), null);
    assertDamage(verifier, "segment");
  }

  @Test
  void exactlyOneShardFindsEachChangedByte() {
    List<BackupVerifier> shards =
        IntStream.rangeClosed(1, 3)
            .mapToObj(number -> createRequest(KeyRanges.ALL, new Shard(number, 3)))
            .map(this::createVerifier)
            .toList();
    for (String name : listDataFiles()) {
      byte[] content = readObject(name);
      byte[] damaged = content.clone();
      damaged[0]++;
      overwriteObject(name, damaged);
      assertThat(shards).filteredOn(shard -> findsDamage(shard, name)).as(name).hasSize(1);
      overwriteObject(name, content);
    }
  }

  @Test
  void resumesAtEveryPositionWithTheSameResult() {
    List<VerificationProgress> advances = new ArrayList<>();
    VerificationProgress expected =
        createVerifier(FULL)
            .verifyBackup(
                source.openBackup(), VerificationPosition.START, ScanTotals.EMPTY, advances::add);

    assertThat(advances).anyMatch(progress -> progress.position().fileCount() > 0);
    for (VerificationProgress saved : advances) {
      assertThat(
              createVerifier(FULL)
                  .verifyBackup(source.openBackup(), saved.position(), saved.totals(), _ -> {}))
          .isEqualTo(expected);
    }
  }

  @Test
  void positionStopsAtTheDamagedLog() {
    Backup backup = source.openBackup();
    overwriteObject(backup.window().getCompactedLogs(3).getManifestName(), null);
    List<VerificationProgress> advances = new ArrayList<>();

    assertThatThrownBy(
            () ->
                createVerifier(FULL)
                    .verifyBackup(
                        backup, VerificationPosition.START, ScanTotals.EMPTY, advances::add))
        .isInstanceOf(DamagedBackupException.class);

    assertThat(Iterables.getLast(advances).position().verifiedTs())
        .isEqualTo(backup.window().getCompactedLogs(3).getAfterTs());
  }

  @Test
  void checksumTakesNoSecondReadOfTheState() {
    var withoutChecksum = new ObservedObjectStore(store);
    VerificationProgress expected = createVerifier(FULL).verifyBackup(openThrough(withoutChecksum));
    var withChecksum = new ObservedObjectStore(store);

    ChecksumResult result = verifyWithChecksum(FULL, openThrough(withChecksum));

    assertThat(result.progress()).isEqualTo(expected);
    assertThat(withChecksum.readNames)
        .filteredOn(VerificationTest::isDataFile)
        .containsExactlyInAnyOrderElementsOf(
            Iterables.filter(withoutChecksum.readNames, VerificationTest::isDataFile));
  }

  @Test
  void checksumIsThatOfTheStateForAnyPeriodAndRanges() {
    Backup backup = source.openBackup();
    var reader = new BackupReader(backup, new SortResources(directory, 16 << 20, 1));
    var narrowRanges = KeyRanges.of(KeyRange.ofUtf8("c", "h"), KeyRange.ofUtf8("m", "t"));
    for (KeyRanges ranges : List.of(KeyRanges.ALL, narrowRanges)) {
      for (long toTs :
          List.of(
              backup.getEarliestTs(),
              getTimestamp(15),
              backup.getCompactedTs(),
              backup.getCheckpointTs())) {
        for (long fromTs : List.of(backup.getEarliestTs(), toTs)) {
          var request = createRequest(ranges, Shard.ALL).withFromTs(fromTs).withToTs(toTs);
          ChecksumResult result = verifyWithChecksum(request, backup);
          assertThat(result.checksum()).isEqualTo(reader.computeChecksum(toTs, ranges));
          assertThat(result.progress().totals())
              .isEqualTo(createVerifier(request).verifyBackup(backup).totals());
        }
      }
    }
  }

  @Test
  void checksumFindsTheSameDamageInEveryObject() {
    source.runWorkload(4, 5);
    compactLog();
    createMaintainer().collectGarbage(source.openBackup());
    source.runWorkload(1, 5);
    List<String> names = new ArrayList<>(listDataFiles());
    names.add(source.listNames(source.layout.getLogDirectory()).getLast());
    for (String name : names) {
      byte[] content = readObject(name);
      byte[] damaged = content.clone();
      damaged[0]++;
      for (byte[] replacement : new byte[][] {null, damaged}) {
        overwriteObject(name, replacement);
        Throwable expected =
            catchThrowable(() -> createVerifier(FULL).verifyBackup(source.openBackup()));
        assertThatThrownBy(() -> verifyWithChecksum(FULL, source.openBackup()))
            .isInstanceOf(DamagedBackupException.class)
            .hasMessage(expected.getMessage());
      }
      overwriteObject(name, content);
    }
  }

  @Test
  void checksumContinuesAfterMaintenanceHasReplacedItsInput() {
    Backup stale = source.openBackup();
    StateChecksum expected = verifyWithChecksum(FULL, stale).checksum();
    addSnapshot();
    truncateWindow(getTimestamp(20));

    assertThat(verifyWithChecksum(FULL, stale).checksum()).isEqualTo(expected);
  }

  @Test
  void rangesDivideTheRecords() {
    long lowCount = countRecords(KeyRanges.of(KeyRange.ofUtf8("", "m")));
    long highCount = countRecords(KeyRanges.of(KeyRange.ofUtf8("m", "")));

    assertThat(List.of(lowCount, highCount)).allMatch(count -> count > 0);
    assertThat(lowCount + highCount).isEqualTo(countRecords(KeyRanges.ALL));
  }

  @Test
  void compactorReadsEachFileOnceAndRecordsTheTime() {
    var stored = new StoredVerification(store, source.layout);
    var observed = new ObservedObjectStore(store);
    runCompactorStep(observed);
    assertThat(stored.readVerifiedTs()).contains(source.openBackup().getCompactedTs());
    List<String> oldFiles = listDataFiles();
    assertThat(observed.readNames).containsAll(oldFiles);

    addSnapshot();
    observed.readNames.clear();
    runCompactorStep(observed);

    assertThat(stored.readVerifiedTs()).contains(source.openBackup().getCompactedTs());
    assertThat(observed.readNames)
        .doesNotContainAnyElementsOf(oldFiles)
        .containsAll(listDataFiles().stream().filter(name -> !oldFiles.contains(name)).toList());
  }

  @Test
  void compactorReportsAnOldFileThatIsMissingUntilItReturns() {
    runCompactorStep(store);
    String name = listDataFiles().getFirst();
    byte[] content = readObject(name);
    overwriteObject(name, null);
    source.advanceTime(Duration.ofDays(1));
    var reports = new DamageReports(store, source.layout);

    assertThatThrownBy(() -> runCompactorStep(store)).isInstanceOf(DamagedBackupException.class);
    assertThat(reports.describeDamage().orElseThrow()).contains(name);

    overwriteObject(name, content);
    runCompactorStep(store);
    assertThat(reports.describeDamage()).isEmpty();
  }

  private void runCompactorStep(ObjectStore observed) {
    var _ =
        MaintenanceStep.VERIFICATION.runAndReport(
            createSchedule(Duration.ZERO),
            () -> openThrough(observed),
            new DamageReports(store, source.layout),
            /* isEncrypted= */ false);
  }

  private ChecksumResult verifyWithChecksum(VerificationRequest request, Backup backup) {
    return createVerifier(request).verifyWithChecksum(backup, ScanTotals.EMPTY, _ -> {});
  }

  private long countRecords(KeyRanges ranges) {
    return createVerifier(createRequest(ranges, Shard.ALL))
        .verifyBackup(source.openBackup())
        .totals()
        .recordCount();
  }

  private static VerificationRequest createRequest(KeyRanges ranges, Shard shard) {
    return new VerificationRequest(
        OptionalLong.empty(), OptionalLong.empty(), ranges, Depth.FULL, shard);
  }

  private void addSnapshot() {
    source.runWorkload(10, 5);
    compactLog();
    createMaintainer().collectGarbage(createMaintainer().addSnapshot(source.openBackup()));
  }

  private void truncateWindow(long beforeTs) {
    createMaintainer()
        .collectGarbage(createMaintainer().truncateWindow(source.openBackup(), beforeTs));
  }

  private List<String> listDataFiles() {
    List<String> names =
        source.listNames("").stream().filter(VerificationTest::isDataFile).toList();
    assertThat(names).hasSizeGreaterThanOrEqualTo(10);
    return names;
  }

  private static boolean isDataFile(String name) {
    return name.endsWith(".snapshot") || name.endsWith(".compacted");
  }

  private void assertDamage(BackupVerifier verifier, String name) {
    assertThat(findsDamage(verifier, name)).as(name).isTrue();
  }

  private boolean findsDamage(BackupVerifier verifier, String name) {
    try {
      verifier.verifyBackup(source.openBackup());
      return false;
    } catch (DamagedBackupException e) {
      assertThat(e).hasMessageContaining(name);
      return true;
    }
  }

  private Backup openThrough(ObjectStore observed) {
    return Backup.open(observed, source.layout, source.openBackup().encryption());
  }

  private BackupVerifier createVerifier(VerificationRequest request) {
    return new BackupVerifier(request, new SortResources(directory, 16 << 20, 1));
  }
}
