package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup has an empty base snapshot and three later ones, of which the second is redundant. */
class SnapshotPruningTest extends MaintenanceFixture {
  private final List<Long> snapshotTimes = new ArrayList<>();

  @BeforeEach
  void buildSnapshots() {
    store.deleteObjects(source.listNames(""));
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.empty());
    snapshotTimes.clear();
    byte[] value = new byte[600 << 10];
    new Random(1).nextBytes(value);
    source.lowGroup.commitWrite("cold", ByteString.copyFrom(value));
    for (int index = 0; index < 3; index++) {
      source.runWorkload(2, 20);
      compactLog();
      snapshotTimes.add(createMaintainer().addSnapshot(source.openBackup()).getCompactedTs());
    }
    createMaintainer().collectGarbage(source.openBackup());
  }

  @Test
  void everyTimeStaysExactWithoutTheRedundantSnapshot() {
    thinAndDelete(source.openBackup());

    assertThinned();
  }

  @Test
  void thinsAWindowThatHasNoSizes() {
    var _ =
        BackupWrites.updateWindow(
            source.openBackup(),
            window -> {
              Window.Builder unsized = window.toBuilder();
              unsized.getCompactedLogsBuilderList().forEach(log -> log.clearSizeBytes());
              return unsized.build();
            });

    thinAndDelete(source.openBackup());

    assertThinned();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotStaysInUseIfItsReplacementIsCorrupt(boolean isSnapshotCorrupt) {
    String file = corruptReplacement(isSnapshotCorrupt);

    assertThatThrownBy(() -> thinAndDelete(source.openBackup()))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(file);
    assertThat(listSnapshotTimes()).containsAll(snapshotTimes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retiredSnapshotStaysInStorageIfItsReplacementBecomesCorrupt(boolean isSnapshotCorrupt) {
    Backup pruned = createSchedule(Duration.ZERO).runSnapshotPruningStep(source.openBackup());
    String file = corruptReplacement(isSnapshotCorrupt);
    List<String> names = source.listNames("");

    assertThatThrownBy(() -> createSchedule(Duration.ZERO).runDeletionStep(pruned))
        .hasMessageContaining(file);
    assertThat(source.listNames("")).isEqualTo(names);
  }

  /** The request is either the last of a killed process, or waits for a whole concurrent run. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void killOrPauseAtAnyRequestIsHarmless(boolean isKilled) {
    var remainingRequests = new AtomicInteger();
    int faultIndex = 0;
    do {
      buildSnapshots();
      remainingRequests.set(Integer.MAX_VALUE);
      ObjectStore faultyStore =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                boolean isFault = remainingRequests.getAndDecrement() == 0;
                if (isFault && !isKilled) {
                  thinAndDelete(source.openBackup());
                }
                Object result = method.invoke(store, arguments);
                if (isFault && isKilled) {
                  throw new ProcessKilledException();
                }
                return result;
              });
      Backup backup = Backup.open(faultyStore, source.layout, Encryption.NONE);
      remainingRequests.set(faultIndex++);
      try {
        thinAndDelete(backup);
      } catch (ProcessKilledException _) {
        source.assertWindowIsExact();
        thinAndDelete(source.openBackup());
      }
      assertThinned();
    } while (remainingRequests.get() < 0);
    assertThat(faultIndex).isGreaterThan(20);
  }

  private void thinAndDelete(Backup backup) {
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO);
    var _ = schedule.runDeletionStep(schedule.runSnapshotPruningStep(backup));
  }

  private void assertThinned() {
    assertThat(listSnapshotTimes())
        .containsExactly(START_TS, snapshotTimes.get(0), snapshotTimes.get(2));
    assertThat(source.listNames(source.layout.getSnapshotDirectory(snapshotTimes.get(1))))
        .isEmpty();
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    source.assertWindowIsExact();
  }

  private String corruptReplacement(boolean isSnapshot) {
    Backup backup = source.openBackup();
    String file =
        isSnapshot
            ? source
                .listNames(source.layout.getSnapshotDataDirectory(snapshotTimes.get(0)))
                .getFirst()
            : backup
                .readCompactedManifest(backup.window().getCompactedLogs(1))
                .getFiles(0)
                .getName();
    readObject(file)[10] ^= 1;
    return file;
  }

  private List<Long> listSnapshotTimes() {
    return Lists.transform(
        source.openBackup().window().getSnapshotsList(), SnapshotEntry::getSnapshotTs);
  }
}
