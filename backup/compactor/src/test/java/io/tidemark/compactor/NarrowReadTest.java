package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Inventory;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what a read of few keys downloads. */
class NarrowReadTest extends MaintenanceFixture {
  private static final int KEY_COUNT = 4096;
  private static final KeyRanges ONE_KEY = KeyRanges.of(KeyRange.ofUtf8("a2000", "a2001"));

  @Test
  void oneKeyOf4096ReadsUnder5PercentOfLargeSegments() {
    var random = new Random(1);
    for (int segment = 0; segment < 3; segment++) {
      for (int index = 0; index < KEY_COUNT; index++) {
        byte[] value = new byte[2000];
        random.nextBytes(value);
        source.lowGroup.commitWrite("a%04d".formatted(index), ByteString.copyFrom(value));
      }
      source.flushGroups(source.lowGroup, source.highGroup);
    }
    var store = new ObservedObjectStore(source.store);

    assertThat(exportLatestState(store)).hasSize(1);
    long logBytes =
        store
            .listObjects(source.layout.getLogDirectory())
            .mapToLong(ObjectSummary::sizeBytes)
            .sum();
    assertThat(store.readBytes.get()).isLessThan(logBytes / 20);
  }

  @Test
  void exportDownloadsEachManifestOnce() {
    writeLogsWithManyRegions();
    var store = new ObservedObjectStore(source.store);

    assertThat(exportLatestState(store)).hasSize(1);
    assertThat(store.readNames.stream().filter(name -> name.endsWith("/manifest")))
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void historyOfAKeyReadsNoReplayState() {
    writeLogsWithManyRegions();
    var store = new ObservedObjectStore(source.store);
    Backup backup = Backup.open(store, source.layout, Encryption.NONE);
    List<Change> changes = new ArrayList<>();

    new BackupReader(backup, SortResources.forProcess())
        .exportChanges(START_TS, backup.getCompactedTs(), ONE_KEY, changes::add);

    assertThat(changes).isEqualTo(source.history.stream().skip(1).toList());
    assertThat(store.readBytes.get()).isLessThan(8000);
  }

  @Test
  void missingReplayStateFailsOnlyTheReadsAfterItsLog() {
    writeLogsWithManyRegions();
    source.flushGroups(source.lowGroup, source.highGroup);
    source.assertWindowIsExact();
    Backup backup = source.openBackup();
    var lastLog = backup.window().getCompactedLogsList().getLast();
    String name = backup.readCompactedManifest(lastLog).getReplayStateFile().getName();
    source.store.deleteObjects(List.of(name));

    var reader = new BackupReader(backup, SortResources.forProcess());
    assertThat(reader.computeChecksum(backup.getCompactedTs(), ONE_KEY).keyCount()).isOne();
    assertThatThrownBy(() -> reader.computeChecksum(backup.getCheckpointTs(), ONE_KEY))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(name + " is missing");
    assertThatThrownBy(() -> Inventory.checkLog(backup, lastLog)).hasMessageContaining(name);
  }

  private void writeLogsWithManyRegions() {
    List<String> bounds = new ArrayList<>(List.of(""));
    new Random(1)
        .longs(3000, 0, Long.MAX_VALUE)
        .mapToObj(id -> "b" + id)
        .sorted()
        .forEach(bounds::add);
    bounds.add("m");
    source.lowGroup.regions =
        RegionSet.of(
            IntStream.range(1, bounds.size())
                .mapToObj(index -> KeyRange.ofUtf8(bounds.get(index - 1), bounds.get(index)))
                .toArray(KeyRange[]::new));
    for (int log = 0; log < 3; log++) {
      source.lowGroup.commitWrite("a2000", ByteString.copyFromUtf8("value " + log));
      source.advanceTime(Duration.ofSeconds(1));
      var _ =
          source.storeCombined(
              List.of(source.lowGroup.sealSegment(), source.highGroup.sealSegment()));
      source.publishCheckpoint(source.lowGroup, source.highGroup);
      compactLog();
    }
  }

  private List<Change> exportLatestState(ObservedObjectStore store) {
    var point =
        RecoveryPoint.resolveTarget(
            store,
            new BackupLocation("file:///backup", source.layout, null),
            new RecoveryTarget.Latest(),
            ONE_KEY);
    List<Change> state = new ArrayList<>();
    new BackupReader(point.backup(), SortResources.forProcess())
        .exportState(point.timestamp(), point.ranges(), state::add);
    return state;
  }
}
