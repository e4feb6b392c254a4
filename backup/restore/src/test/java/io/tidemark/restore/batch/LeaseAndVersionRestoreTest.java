package io.tidemark.restore.batch;

import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Lease;
import io.tidemark.api.Timestamps;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.api.source.VersionedTarget;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores the backup of a source that has leases and versions, as etcd does. */
class LeaseAndVersionRestoreTest {
  private static final Lease LEASE = new Lease(9, 15);
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final Row LOCK = new Row(Key.ofUtf8("a/lock"), VALUE, LEASE);
  private static final Row SETTING = new Row(Key.ofUtf8("b/setting"), VALUE);
  private static final long LAST_VERSION = 1_000_000;
  private static final long MIN_VERSION = 1_100_000;

  private final MemoryTarget target = new MemoryTarget();
  private TestBackup backup;
  private TestBackup.Group group;
  private RecoveryTarget time = new RecoveryTarget.At(START_TS);
  private KeyRanges ranges = KeyRanges.ALL;
  private boolean bumpsVersion = true;

  @BeforeEach
  void writeBackup(@TempDir Path directory) {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot(
        VersionRecords.createRecord(7, START_TS),
        new Change(LOCK.key(), START_TS, VALUE, LEASE),
        new Change(SETTING.key(), START_TS, VALUE, Lease.NONE));
    group = backup.addGroup(1, KeyRange.ALL);
    publishChanges(VersionRecords.createRecord(LAST_VERSION, backup.issueTimestamp()));
  }

  @Test
  void writesEveryRowAboveTheLastVersionOfTheSource() {
    BatchRestore.Result result = runRestore();

    assertRestored();
    assertThat(result.sourceVersion()).hasValue(7);
    assertThat(result.leasedKeyCount()).isEqualTo(1);
    assertThat(result.warnings()).isEmpty();
    assertThat(result.checksum())
        .isEqualTo(
            new BackupReader(backup.openBackup(), SortResources.forProcess())
                .computeChecksum(START_TS, KeyRanges.ALL));
  }

  @Test
  void resumesToTheSameEndAfterAFailureAtEachWrite() {
    int failureCount = 0;
    for (int writeCount = 1; ; writeCount++) {
      target.reset();
      target.remainingWriteCount = writeCount;
      try {
        runRestore();
        break;
      } catch (InvalidInputException e) {
        assertThat(e).hasMessage("injected failure");
        failureCount++;
      }
      if (target.progress.isPresent()) {
        if (writeCount % 2 == 0) {
          target.rows.remove(LOCK.key());
        }
        assertThat(runRestore().warnings()).isEmpty();
      }
      assertRestored();
    }
    assertThat(failureCount).isGreaterThan(6);
  }

  @Test
  void resumesWhileALeasedRowOfTheFirstAttemptExists() {
    target.failsAfterLeasedRow = true;
    assertThatThrownBy(this::runRestore).hasMessage("injected failure");
    target.failsAfterLeasedRow = false;
    var foreignRow = new Row(Key.ofUtf8("a/other"), VALUE, LEASE);
    target.rows.put(foreignRow.key(), foreignRow);
    assertThatThrownBy(this::runRestore).hasMessageContaining("Another client may have written");
    target.rows.remove(foreignRow.key());

    runRestore();

    assertRestored();
  }

  @Test
  void warnsOnResumptionOnlyIfTheSourceHasPassedTheRaisedVersion() {
    target.failsAfterLeasedRow = true;
    assertThatThrownBy(this::runRestore).hasMessage("injected failure");
    target.failsAfterLeasedRow = false;
    Optional<String> progress = target.progress;
    publishChanges(VersionRecords.createRecord(LAST_VERSION + 100, backup.issueTimestamp()));
    assertThat(runRestore().warnings()).isEmpty();

    target.progress = progress;
    publishChanges(VersionRecords.createRecord(MIN_VERSION, backup.issueTimestamp()));

    assertThat(runRestore().warnings()).singleElement().asString().contains("Restart clients");
  }

  @Test
  void resumesARaiseTowardTheGoalOfTheLatestCheckpoint() {
    failDuringTheRaise();
    publishChanges(VersionRecords.createRecord(2_000_000, backup.issueTimestamp()));

    assertThat(runRestore().warnings()).isEmpty();

    assertThat(target.compactedVersion).isEqualTo(2_200_000);
    assertThat(target.rows.values()).containsExactly(LOCK, SETTING);
    assertThat(target.rowVersions.values()).allMatch(version -> version > 2_200_000);
  }

  @Test
  void refusesToResumeARaiseWhoseGoalHasBecomeUnreachable() {
    failDuringTheRaise();
    target.maxDistance = MIN_VERSION;
    publishChanges(VersionRecords.createRecord(2_000_000, backup.issueTimestamp()));

    assertThatThrownBy(this::runRestore).hasMessage("unreachable");
    assertThat(target.rows).isEmpty();

    bumpsVersion = false;
    assertThat(runRestore().warnings()).singleElement().asString().contains("Restart clients");
    assertThat(target.rows.values()).containsExactly(LOCK, SETTING);
  }

  private void failDuringTheRaise() {
    target.remainingWriteCount = 3;
    assertThatThrownBy(this::runRestore).hasMessage("injected failure");
    assertThat(target.compactedVersion).isStrictlyBetween(0L, LAST_VERSION);
  }

  @Test
  void keepsTheHistoryOfATargetWithOtherKeys() {
    target.rows.put(SETTING.key(), SETTING);
    ranges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("a/")));

    assertThat(runRestore().warnings()).singleElement().asString().contains("Restart clients");

    assertThat(target.rows.values()).containsExactly(LOCK, SETTING);
    assertThat(target.compactedVersion).isZero();
  }

  @Test
  void raisesTheVersionAlsoForRangesWithoutAKey() {
    ranges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("z/")));

    runRestore();

    assertThat(target.compactedVersion).isEqualTo(MIN_VERSION);
    assertThat(target.progress).isEmpty();
  }

  @Test
  void refusesAnUnreachableVersionBeforeAnyWrite() {
    target.maxDistance = 1000;
    assertThatThrownBy(this::runRestore).hasMessage("unreachable");
    assertThat(target.version).isEqualTo(1);

    bumpsVersion = false;
    assertThat(runRestore().warnings()).singleElement().asString().contains("Restart clients");

    assertThat(target.rows.values()).containsExactly(LOCK, SETTING);
    assertThat(target.compactedVersion).isZero();
  }

  @Test
  void compactsATargetWhoseVersionIsAlreadyHigher() {
    target.maxDistance = 1000;
    target.version = 1_000_000_000;

    assertThat(runRestore().warnings()).isEmpty();

    assertThat(target.compactedVersion).isGreaterThan(1_000_000_000);
  }

  @Test
  void warnsOfKeysWithoutARecordedLeaseOrTtl() {
    long commitTs = backup.issueTimestamp();
    publishChanges(
        createChange("old", commitTs, null), createChange("ended", commitTs, Lease.ofId(3)));
    time = new RecoveryTarget.Latest();

    assertThat(runRestore().warnings())
        .satisfiesExactly(
            warning -> assertThat(warning).contains("whether 1 keys had a lease", "never expire"),
            warning -> assertThat(warning).contains("1 keys get a lease of 60 s"));

    assertThat(target.rows.values())
        .contains(
            new Row(Key.ofUtf8("old"), VALUE),
            new Row(Key.ofUtf8("ended"), VALUE, new Lease(3, 60)));
  }

  /** Sidecars of two releases, or before and after a lease's end, upload the same commit. */
  @Test
  void keepsTheCopyOfAVersionThatSaysMostAboutItsLease() {
    // Above the watermarks of the three segments.
    long commitTs = backup.issueTimestamp() + Timestamps.fromMillis(4);
    List<Optional<Lease>> leases =
        List.of(Optional.empty(), Optional.of(Lease.ofId(LEASE.id())), Optional.of(LEASE));
    for (int segment = 0; segment < leases.size(); segment++) {
      for (int key = 0; key < leases.size(); key++) {
        Optional<Lease> lease = leases.get((key + segment) % leases.size());
        group.addUntruncatedRecord(createChange("copy/" + key, commitTs, lease.orElse(null)));
      }
      group.flushSegment();
    }
    publishChanges();
    time = new RecoveryTarget.Latest();
    ranges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("copy/")));

    assertThat(runRestore().warnings()).isEmpty();

    assertThat(target.rows.values()).extracting(Row::lease).containsExactly(LEASE, LEASE, LEASE);
  }

  /** A sidecar wrote the fixture. Each key names the kind of file that holds it. */
  @Test
  void restoresTheLeasesOfTheStoredFormat() {
    String url =
        "file://" + Path.of("src/test/resources/fixtures/v4-leases/storage").toAbsolutePath();
    time = new RecoveryTarget.Latest();
    try (ObjectStore store = ObjectStores.open(url)) {
      BackupLayout layout = new BackupCatalog(store).listIncarnations().getFirst();

      assertThat(runRestore(store, layout).warnings()).isEmpty();
    }

    assertThat(target.rows.values())
        .containsExactly(
            new Row(Key.ofUtf8("compacted"), VALUE, new Lease(1, 1000)),
            new Row(Key.ofUtf8("plain"), VALUE),
            new Row(Key.ofUtf8("segment"), VALUE, new Lease(2, 2000)),
            new Row(Key.ofUtf8("snapshot"), VALUE, new Lease(1, 1000)));
  }

  private static Change createChange(String key, long commitTs, @Nullable Lease lease) {
    return new Change(Key.ofUtf8(key), commitTs, VALUE, lease);
  }

  private void publishChanges(Change... changes) {
    List.of(changes).forEach(group::addUntruncatedRecord);
    long checkpointTs = backup.issueTimestamp();
    group.flushSegment();
    backup.publishCheckpoint(checkpointTs);
  }

  private void assertRestored() {
    assertThat(target.rows.values()).containsExactly(LOCK, SETTING);
    assertThat(target.compactedVersion).isBetween(MIN_VERSION, MIN_VERSION + 10);
    assertThat(target.rowVersions.values()).allMatch(version -> version > target.compactedVersion);
    assertThat(target.progress).isEmpty();
  }

  @CanIgnoreReturnValue
  private BatchRestore.Result runRestore() {
    return runRestore(backup.getStore(), TestBackup.LAYOUT);
  }

  private BatchRestore.Result runRestore(ObjectStore store, BackupLayout layout) {
    String url = "file:///backup";
    var restore =
        new BatchRestore(target, time, url, SortResources.forProcess(), bumpsVersion, _ -> {});
    return RecoveryPoint.readTarget(
        store,
        new BackupLocation(url, layout, null),
        restore.selectTime(),
        ranges,
        restore::runRestore);
  }

  private static final class MemoryTarget implements VersionedTarget {
    final SortedMap<Key, Row> rows = new ConcurrentSkipListMap<>();
    final SortedMap<Key, Long> rowVersions = new TreeMap<>();
    Optional<String> progress = Optional.empty();
    long version = 1;
    long compactedVersion;
    long maxDistance = Long.MAX_VALUE;
    boolean failsAfterLeasedRow;

    /** The write that takes this to zero takes effect, and then fails. */
    int remainingWriteCount;

    void reset() {
      rows.clear();
      rowVersions.clear();
      version = 1;
      compactedVersion = 0;
    }

    private void finishWrite() {
      if (--remainingWriteCount == 0 || (failsAfterLeasedRow && rows.containsKey(LOCK.key()))) {
        throw new InvalidInputException("injected failure");
      }
    }

    @Override
    public long readVersion() {
      return version;
    }

    @Override
    public boolean isEmpty() {
      return rows.isEmpty();
    }

    @Override
    public void checkReachable(long minVersion) {
      if (minVersion - version > maxDistance) {
        throw new InvalidInputException("unreachable");
      }
    }

    @Override
    public long raiseVersion(long minVersion) {
      assertThat(rows).isEmpty();
      assertThat(progress).isPresent();
      version += Math.clamp(minVersion - version, 0, 400_000);
      compactedVersion = version;
      finishWrite();
      return version;
    }

    @Override
    public String getRestartAdvice() {
      return "Restart clients";
    }

    @Override
    public boolean supportsLeases() {
      return true;
    }

    @Override
    public List<Row> scanRows(KeyRange range, int maxBytes) {
      return rows.values().stream().filter(row -> range.contains(row.key())).toList();
    }

    @Override
    public synchronized void writeRows(List<Row> newRows) {
      version++;
      for (Row row : newRows) {
        rows.put(row.key(), row);
        rowVersions.put(row.key(), version);
      }
      finishWrite();
    }

    @Override
    public Optional<String> readProgress() {
      return progress;
    }

    @Override
    public boolean replaceProgress(Optional<String> expected, Optional<String> replacement) {
      if (!progress.equals(expected)) {
        return false;
      }
      progress = replacement;
      version++;
      finishWrite();
      return true;
    }

    @Override
    public void close() {}
  }
}
