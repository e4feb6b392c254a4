package io.tidemark.restore.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.Row;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchRestoreTest {
  private static final String URL = "file:///backup";
  private static final Key KEY = Key.ofUtf8("account");
  private static final RecoveryTarget OLD_TIME = new RecoveryTarget.At(TestBackup.START_TS);
  private static final RecoveryTarget LATEST = new RecoveryTarget.Latest();

  private final MemoryTarget target = new MemoryTarget();
  private TestBackup backup;
  private TestBackup.Group group;

  @BeforeEach
  void writeBackup(@TempDir Path directory) {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot(TestBackup.createPut("account", TestBackup.START_TS, "old"));
    group = backup.addGroup(1, KeyRange.ALL);
    publishWrite("account", "new");
  }

  @Test
  void latestDoesNotResumeARestoreToAnExactTime() {
    interruptRestore(OLD_TIME);

    assertThatThrownBy(() -> runRestore(LATEST, URL))
        .hasMessageContaining("--to " + TestBackup.START_TS);

    runRestore(OLD_TIME, "file:///copy");
    assertOnlyValue("old");
  }

  @Test
  void latestKeepsItsFirstTimeOnlyInTheSameStorage() {
    interruptRestore(LATEST);
    publishWrite("account", "newer");

    assertThatThrownBy(() -> runRestore(LATEST, "file:///copy"))
        .hasMessageContaining("unfinished restore");
    assertThatThrownBy(() -> runRestore(new RecoveryTarget.LatestProvable(), URL))
        .hasMessageContaining("unfinished restore");

    runRestore(LATEST, URL);
    assertOnlyValue("new");
  }

  @Test
  void resumesARecordOfTheFirstFormat() {
    target.progress =
        Optional.of(
            """
            {"incarnation":"first","timestamp":%d,"ranges":"%s","next_key_hex":""}\
            """
                .formatted(TestBackup.START_TS, KeyRanges.ALL));
    target.rows.put(KEY, ByteString.copyFromUtf8("old"));

    runRestore(OLD_TIME, URL);

    assertOnlyValue("old");
  }

  @Test
  void slowRestoreDoesNotOverwriteOneThatFinishedAfterItsFirstCheck() {
    target.beforeNextReplacement = () -> runRestore(LATEST, URL);

    assertThatThrownBy(() -> runRestore(OLD_TIME, URL))
        .hasMessageContaining("the target is not empty");

    assertOnlyValue("new");
  }

  @Test
  void uncheckedRecordNeitherSkipsTheCheckNorExcludesAnotherRestore() {
    target.beforeNextReplacement = () -> target.beforeNextReplacement = BatchRestoreTest::failCall;
    assertThatThrownBy(() -> runRestore(OLD_TIME, URL)).hasMessageContaining("injected");
    assertThat(target.progress).isPresent();
    target.rows.put(KEY, ByteString.copyFromUtf8("live"));

    assertThatThrownBy(() -> runRestore(OLD_TIME, URL))
        .hasMessageContaining("the target is not empty");

    target.rows.clear();
    runRestore(LATEST, URL);
    assertOnlyValue("new");
  }

  @Test
  void omitsAProgressRecordThatTheSourceHeld() {
    publishWrite("reserved/progress", "{}");

    BatchRestore.Result dryRun = runAttempt(LATEST, URL, BatchRestore::runDryRun);

    assertThat(runRestore(LATEST, URL).checksum()).isEqualTo(dryRun.checksum());
    assertOnlyValue("new");
  }

  private void assertOnlyValue(String expected) {
    assertThat(target.rows).isEqualTo(Map.of(KEY, ByteString.copyFromUtf8(expected)));
    assertThat(target.progress).isEmpty();
  }

  private void publishWrite(String key, String value) {
    long commitTs = group.commitWrite(key, value);
    group.flushSegment();
    backup.publishCheckpoint(commitTs);
  }

  private void interruptRestore(RecoveryTarget requested) {
    target.afterWrite = BatchRestoreTest::failCall;
    assertThatThrownBy(() -> runRestore(requested, URL)).hasMessageContaining("injected");
    target.afterWrite = () -> {};
  }

  private static void failCall() {
    throw new InvalidInputException("injected failure");
  }

  @CanIgnoreReturnValue
  private BatchRestore.Result runRestore(RecoveryTarget requested, String storageUrl) {
    return runAttempt(requested, storageUrl, BatchRestore::runRestore);
  }

  private BatchRestore.Result runAttempt(
      RecoveryTarget requested,
      String storageUrl,
      BiFunction<BatchRestore, RecoveryPoint, BatchRestore.Result> action) {
    var restore =
        new BatchRestore(
            target,
            requested,
            storageUrl,
            SortResources.forProcess(),
            /* bumpsVersion= */ true,
            _ -> {});
    return RecoveryPoint.readTarget(
        backup.getStore(),
        new BackupLocation(storageUrl, TestBackup.LAYOUT, null),
        restore.selectTime(),
        KeyRanges.ALL,
        point -> action.apply(restore, point));
  }

  /** Each restore of these tests has one page, so its calls never overlap. */
  private static final class MemoryTarget implements BatchTarget {
    final Map<Key, ByteString> rows = new TreeMap<>();
    Optional<String> progress = Optional.empty();
    Runnable beforeNextReplacement = () -> {};
    Runnable afterWrite = () -> {};

    @Override
    public List<Row> scanRows(KeyRange range, int maxBytes) {
      return rows.entrySet().stream()
          .filter(row -> range.contains(row.getKey()))
          .map(row -> new Row(row.getKey(), row.getValue()))
          .toList();
    }

    @Override
    public void writeRows(List<Row> newRows) {
      newRows.forEach(row -> rows.put(row.key(), row.value()));
      afterWrite.run();
    }

    @Override
    public KeyRanges getReservedRanges() {
      return KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("reserved/")));
    }

    @Override
    public Optional<String> readProgress() {
      return progress;
    }

    @Override
    public boolean replaceProgress(Optional<String> expected, Optional<String> replacement) {
      Runnable action = beforeNextReplacement;
      beforeNextReplacement = () -> {};
      action.run();
      boolean isExpected = progress.equals(expected);
      if (isExpected) {
        progress = replacement;
      }
      return isExpected;
    }

    @Override
    public void close() {}
  }
}
