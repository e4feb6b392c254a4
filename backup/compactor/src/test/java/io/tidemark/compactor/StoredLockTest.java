package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.compactor.AgentWrittenBackup.Upload;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and compacts logs whose watermarks have passed open locks. */
class StoredLockTest extends MaintenanceFixture {
  private static final ByteString VALUE = ByteString.copyFromUtf8("secondary");
  private static final KeyRanges LOW_RANGE = KeyRanges.of(KeyRange.ofUtf8("", "m"));

  @Test
  void joinsCommittedLocksAndIgnoresTheOthers() {
    source.lowGroup.commitWrite("deleted", VALUE);
    OpenLock put = source.lowGroup.lockKey("a", VALUE);
    OpenLock delete = source.lowGroup.lockKey("deleted", null);
    source.lowGroup.lockKey("abandoned", VALUE);
    flushGroups();
    source.assertWindowIsExact();

    long commitTs = source.highGroup.commitPrimary("n", put);
    source.highGroup.commitPrimary("o", delete);
    flushGroups();

    source.assertWindowIsExact();
    assertThat(exportKeys(commitTs - 1, LOW_RANGE)).containsExactly("before-the-task", "deleted");
    assertThat(exportKeys(commitTs, LOW_RANGE)).containsExactly("a", "before-the-task", "deleted");
  }

  @Test
  void countsAJoinedRecordAndItsLateRecordOnce() {
    OpenLock lock = source.lowGroup.lockKey("a", VALUE);
    long commitTs = source.highGroup.commitPrimary("n", lock);
    source.finishUpload(source.lowGroup.sealSegment());
    source.advanceTime(Duration.ofMillis(10));
    Upload decision = source.highGroup.sealSegment();
    source.finishUpload(decision);
    source.publishCheckpoint(source.lowGroup, source.highGroup);
    ScanTotals joined = createReader().proveState(commitTs, KeyRanges.ALL);
    assertThat(joined.recordCount()).isEqualTo(source.history.size());

    overwriteObject(decision.name(), null);
    source.lowGroup.commitLock(lock, commitTs);
    var _ = source.storeCombined(List.of(source.lowGroup.sealSegment(), decision));

    ScanTotals late = createReader().proveState(commitTs, KeyRanges.ALL);
    assertThat(late.recordCount()).isEqualTo(joined.recordCount());
    assertThat(late.logicalBytes()).isEqualTo(joined.logicalBytes());
  }

  @Test
  void aRangeWaitsForTheDecisionsOfOtherKeys() {
    OpenLock lock = source.lowGroup.lockKey("a", VALUE);
    long commitTs = source.highGroup.commitPrimary("n", lock);
    source.finishUpload(source.lowGroup.sealSegment());
    source.advanceTime(Duration.ofSeconds(1));
    Upload decision = source.highGroup.sealSegment();
    source.publishCheckpoint(source.lowGroup, source.highGroup);

    assertThatThrownBy(() -> exportKeys(commitTs, LOW_RANGE))
        .isInstanceOf(UnprovenTimeException.class);
    assertThat(exportKeys(commitTs, KeyRanges.of(KeyRange.ofUtf8("b", "m"))))
        .containsExactly("before-the-task");

    source.finishUpload(decision);
    assertThat(exportKeys(commitTs, LOW_RANGE)).contains("a");
  }

  /** The segment with the lock has no record, and a compaction passes its watermark. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void compactionKeepsALockThatCommitsLater(int flushCount) {
    OpenLock lock = source.lowGroup.lockKey("a", VALUE);
    for (int flush = 0; flush <= flushCount; flush++) {
      flushGroups();
      compactLog();
    }
    long commitTs = source.highGroup.commitPrimary("n", lock);
    flushGroups();
    source.assertWindowIsExact();

    compactLog();
    source.assertWindowIsExact();

    source.lowGroup.commitLock(lock, commitTs);
    source.runWorkload(20, 1);
    source.assertWindowIsExact();
    compactLog();
    source.assertWindowIsExact();
    assertThat(listLog()).isEmpty();
  }

  @Test
  void aLockOutlivesTheChainThatStoredIt() {
    OpenLock lock = source.lowGroup.lockKey("a", VALUE);
    source.advanceTime(Duration.ofSeconds(5));
    Upload first = source.lowGroup.sealSegment();
    for (int flush = 0; flush < 31; flush++) {
      source.finishUpload(source.lowGroup.sealSegment());
    }
    source.highGroup.commitPrimary("n", lock);
    flushGroups();

    assertThat(listLog()).doesNotContain(first.name());
    source.assertWindowIsExact();
  }

  @Test
  void damageToALockOrADecisionFailsTheRead() {
    OpenLock lock = source.lowGroup.lockKey("a", VALUE);
    long commitTs = source.highGroup.commitPrimary("n", lock);
    flushGroups();
    long checkpointTs = source.openBackup().getCheckpointTs();

    for (String name : listLog()) {
      byte[] content = readObject(name);
      for (int index = 0; index < content.length; index += 3) {
        byte[] damaged = content.clone();
        damaged[index] ^= 1;
        overwriteObject(name, damaged);
        assertThatThrownBy(() -> exportKeys(checkpointTs, KeyRanges.ALL))
            .as("byte %d of %s", index, name)
            .isInstanceOf(DamagedBackupException.class);
      }
      overwriteObject(name, content);
    }
    assertThat(exportKeys(commitTs, KeyRanges.ALL)).contains("a", "n");
  }

  /**
   * In the fixture, a put and a delete exist only as locks and decisions, and one lock is
   * undecided.
   */
  @Test
  void restoresTheFixture() {
    try (ObjectStore fixture =
        ObjectStores.open(
            Path.of("../restore/src/test/resources/fixtures/v2-locks").toUri().toString())) {
      BackupLayout layout =
          Iterables.getOnlyElement(
              new BackupCatalog(fixture).listIncarnations(new TaskName("ledger")));
      Backup backup = Backup.open(fixture, layout, Encryption.NONE);
      List<Change> state = new ArrayList<>();
      new BackupReader(backup, new SortResources(directory, 16 << 20, 1))
          .exportState(backup.getCheckpointTs(), LOW_RANGE, state::add);

      assertThat(state)
          .extracting(Change::key, Change::value)
          .containsExactly(
              tuple(Key.ofUtf8("a"), VALUE),
              tuple(Key.ofUtf8("before-the-task"), ByteString.EMPTY));
    }
  }

  private void flushGroups() {
    source.flushGroups(source.lowGroup, source.highGroup);
  }

  private List<String> listLog() {
    return source.listNames(source.layout.getLogDirectory());
  }

  private BackupReader createReader() {
    return new BackupReader(source.openBackup(), new SortResources(directory, 16 << 20, 1));
  }

  private List<String> exportKeys(long timestamp, KeyRanges ranges) {
    List<String> keys = new ArrayList<>();
    createReader()
        .exportState(
            timestamp, ranges, change -> keys.add(change.key().toByteString().toStringUtf8()));
    return keys;
  }
}
