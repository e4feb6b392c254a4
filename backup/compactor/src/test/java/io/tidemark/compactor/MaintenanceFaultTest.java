package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.WriteResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Injects one fault at each storage request of a maintenance run in turn. No grace period applies.
 */
class MaintenanceFaultTest {
  /** Replaces one request. */
  @FunctionalInterface
  private interface Fault {
    Object handleRequest(AgentWrittenBackup source, boolean isWrite, Callable<Object> request)
        throws Exception;
  }

  private static final class ProcessKilledException extends RuntimeException {}

  @TempDir private Path directory;

  @Test
  void killAfterAnyRequestLeavesAnExactBackupThatARerunCleansUp() {
    injectAtEachRequest(
        (_, _, request) -> {
          request.call();
          throw new ProcessKilledException();
        },
        (source, backup) -> {
          try {
            runMaintenance(source, backup);
          } catch (ProcessKilledException _) {
            source.assertWindowIsExact();
            runMaintenance(source, source.openBackup());
          }
        });
  }

  @Test
  void pauseAtAnyRequestWhileAnotherRunPassesIsHarmless() {
    injectAtEachRequest(
        (source, _, request) -> {
          source.runWorkload(4, 2);
          runMaintenance(source, source.openBackup());
          return request.call();
        },
        this::runMaintenance);
  }

  @Test
  void identicalConcurrentRunIsHarmless() {
    injectAtEachRequest(
        (source, _, request) -> {
          runMaintenance(source, source.openBackup());
          return request.call();
        },
        this::runMaintenance);
  }

  @Test
  void concurrentRunThatStopsAtAnEarlierTimeIsHarmless() {
    injectAtEachRequest(
        (source, _, request) -> {
          BackupMaintainer maintainer = createMaintainer(source);
          maintainer.collectGarbage(
              maintainer.truncateWindow(source.openBackup(), AgentWrittenBackup.START_TS + 1));
          return request.call();
        },
        this::runMaintenance);
  }

  @Test
  void writeWhoseReplyIsLostAndThatIsReplayedMuchLaterIsHarmless() {
    List<Callable<Object>> lateWrites = new CopyOnWriteArrayList<>();
    injectAtEachRequest(
        (_, isWrite, request) -> {
          Object result = request.call();
          lateWrites.add(request);
          return isWrite ? new WriteResult.Unknown(new TimeoutException()) : result;
        },
        (source, backup) -> {
          runMaintenance(source, backup);
          source.runWorkload(4, 2);
          runMaintenance(source, source.openBackup());
          lateWrites.forEach(
              write -> Assertions.assertThatCode(write::call).doesNotThrowAnyException());
          lateWrites.clear();
        });
  }

  @Test
  void readerPausedAtAnyRequestStillReturnsTheExactState() {
    injectAtEachRequest(
        (source, _, request) -> {
          runMaintenance(source, source.openBackup());
          return request.call();
        },
        (source, backup) -> {
          StateChecksum expected =
              new BackupReader(source.openBackup(), createResources())
                  .computeChecksum(backup.getCheckpointTs(), KeyRanges.ALL);
          assertThat(
                  new BackupReader(backup, createResources())
                      .computeChecksum(backup.getCheckpointTs(), KeyRanges.ALL))
              .isEqualTo(expected);
        });
  }

  /**
   * Runs {@code scenario} on a new backup for each request index, until it ends before that index.
   */
  private void injectAtEachRequest(Fault fault, BiConsumer<AgentWrittenBackup, Backup> scenario) {
    var remainingRequests = new AtomicInteger();
    int faultIndex = 0;
    do {
      remainingRequests.set(faultIndex++);
      var source =
          new AgentWrittenBackup(new InMemoryObjectStore(), Encryption.NONE, Optional.empty());
      source.runWorkload(4, 2);
      ObjectStore faultyStore =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                Callable<Object> request = () -> method.invoke(source.store, arguments);
                return remainingRequests.getAndDecrement() == 0
                    ? fault.handleRequest(
                        source, method.getReturnType() == WriteResult.class, request)
                    : request.call();
              });
      Backup initial = source.openBackup();
      scenario.accept(
          source,
          new Backup(
              faultyStore, source.layout, Encryption.NONE, initial.checkpoint(), initial.window()));
      source.assertWindowIsExact();

      source.runWorkload(4, 2);
      runMaintenance(source, source.openBackup());
      source.assertWindowIsExact();
      assertThat(source.listNames(""))
          .as("objects after a fault at request %d", faultIndex)
          .containsExactlyInAnyOrderElementsOf(listNamedObjects(source.openBackup()));
    } while (remainingRequests.get() < 0);
    assertThat(faultIndex).isGreaterThan(10);
  }

  /** Compacts, truncates all but the last second, and collects garbage. */
  private void runMaintenance(AgentWrittenBackup source, Backup backup) {
    BackupMaintainer maintainer = createMaintainer(source);
    maintainer.collectGarbage(
        maintainer.truncateWindow(
            maintainer.compactLog(backup),
            Timestamps.minus(backup.getCheckpointTs(), Duration.ofSeconds(1))));
  }

  private BackupMaintainer createMaintainer(AgentWrittenBackup source) {
    return new BackupMaintainer(
        new MaintenanceConfig(Duration.ofSeconds(3), Duration.ofDays(1), Duration.ZERO),
        createResources(),
        1 << 20,
        source::getNow);
  }

  private SortResources createResources() {
    return new SortResources(directory, 1 << 20, 1);
  }

  private static List<String> listNamedObjects(Backup backup) {
    List<String> names =
        Lists.newArrayList(backup.layout().getCheckpointName(), backup.layout().getWindowName());
    for (SnapshotEntry snapshot : backup.window().getSnapshotsList()) {
      names.add(snapshot.getManifestName());
      backup
          .readSnapshotManifest(snapshot)
          .streamFiles()
          .forEach(file -> names.add(file.getName()));
    }
    for (CompactedLogEntry log : backup.window().getCompactedLogsList()) {
      names.add(log.getManifestName());
      backup.readCompactedManifest(log).getFilesList().forEach(file -> names.add(file.getName()));
    }
    return names;
  }
}
