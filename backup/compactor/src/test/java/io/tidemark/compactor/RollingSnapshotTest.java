package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Builds a snapshot of many slices, one at a time, from three overlapping logs. */
class RollingSnapshotTest {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final long SNAPSHOT_TS = Timestamps.plus(START_TS, INTERVAL);
  private static final long SMALL_BUFFER_BYTES = 128 << 10;

  private static final class ProcessKilledException extends RuntimeException {}

  @TempDir private Path directory;
  private final AgentWrittenBackup source =
      new AgentWrittenBackup(new InMemoryObjectStore(), Encryption.NONE, Optional.empty());

  @BeforeEach
  void writeLogs() {
    for (int second = 0; second < INTERVAL.toSeconds(); second++) {
      for (int index = 0; index < 10_000; index++) {
        source.lowGroup.commitWrite("a" + index * (second + 1));
      }
      source.runWorkload(1, 1);
    }
    createSchedule(SMALL_BUFFER_BYTES).maintainer().compactLog(source.openBackup());
  }

  @Test
  void interruptedBuildResumesAfterALaterTimeHasBecomeDue() {
    interruptBuildAfter(3);
    List<String> storedFiles = listDataFiles();
    source.runWorkload(4, 1);
    createSchedule(SMALL_BUFFER_BYTES).maintainer().compactLog(source.openBackup());

    runSchedule(_ -> {});

    assertThat(source.openBackup().window().getSnapshotsList())
        .extracting(SnapshotEntry::getSnapshotTs)
        .containsExactly(START_TS, SNAPSHOT_TS);
    assertThat(listDataFiles()).containsAll(storedFiles).hasSizeGreaterThan(storedFiles.size());
    assertThat(source.listNames(source.layout.getSnapshotPartDirectory(SNAPSHOT_TS))).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void builderUsesThePartsThatAnotherStoresMeanwhile() {
    var builtFileCount = new AtomicInteger();

    runSchedule(
        partCount -> {
          if (partCount == 1) {
            interruptBuildAfter(3);
          }
          builtFileCount.set(listDataFiles().size());
        });

    assertThat(listDataFiles()).as("no file was built twice").hasSize(builtFileCount.get());
    source.assertWindowIsExact();
  }

  @Test
  void builderStopsOnceAnotherHasFinished() {
    runSchedule(
        partCount -> {
          assertThat(partCount).isEqualTo(1);
          runSchedule(_ -> {});
        });

    assertThat(source.openBackup().window().getSnapshotsList()).hasSize(2);
    source.assertWindowIsExact();
  }

  @Test
  void partThatHasLostAFileIsBuiltAgain() {
    interruptBuildAfter(3);
    source.store.deleteObjects(List.of(listDataFiles().getFirst()));

    runSchedule(_ -> {});

    assertThat(source.openBackup().window().getSnapshotsList()).hasSize(2);
    source.assertWindowIsExact();
  }

  @ParameterizedTest
  @CsvSource({
    "false, true, is not the manifest",
    "false, false, is not the manifest",
    "true, true, is not the manifest",
    "true, false, is only a part"
  })
  void partDoesNotPassAsTheManifest(boolean isOldPart, boolean hasFileId, String expectedError) {
    interruptBuildAfter(1);
    String partName =
        source.listNames(source.layout.getSnapshotPartDirectory(SNAPSHOT_TS)).getFirst();
    SnapshotManifest part =
        BlockFileReader.download(source.store, partName, source.openBackup().encryption())
            .getFooter()
            .getSnapshotPart();
    var footer = FileFooter.newBuilder();
    byte[] content =
        BackupWrites.createWriter(source.openBackup())
            .sealFile(isOldPart ? footer.setManifest(part) : footer.setSnapshotPart(part))
            .content();
    runSchedule(_ -> {});
    Window.Builder window = source.openBackup().window().toBuilder();
    if (!hasFileId) {
      window.getSnapshotsBuilder(1).clearManifestFileId();
    }
    SnapshotEntry entry = window.getSnapshots(1);
    source.store.deleteObjects(List.of(entry.getManifestName()));
    source.store.putImmutable(entry.getManifestName(), content);

    Window withBase = window.build();
    Window withoutBase = window.removeSnapshots(0).setEarliestTs(SNAPSHOT_TS).build();
    for (Window view : List.of(withBase, withoutBase)) {
      var reader =
          new BackupReader(source.openBackup().withWindow(view), SortResources.forProcess());
      assertThatThrownBy(() -> reader.proveState(SNAPSHOT_TS, KeyRanges.ALL))
          .isInstanceOf(DamagedBackupException.class)
          .hasMessageContainingAll(entry.getManifestName(), expectedError);
    }
  }

  @Test
  void fileIdInTheWindowDoesNotLetAnEncryptedPartOfRelease040PassAsTheManifest() {
    Path keysetFile = directory.resolve("keyset");
    Keysets.createKeyset(keysetFile);
    var encrypted =
        new AgentWrittenBackup(
            new InMemoryObjectStore(), Encryption.load(keysetFile), Optional.empty());
    encrypted.runWorkload(1, 2);
    Backup backup = encrypted.openBackup();
    long snapshotTs = backup.getCheckpointTs();
    KeyRanges partRanges = KeyRanges.of(KeyRange.ofUtf8("", "m"));
    FileReference file =
        BackupWrites.uploadFile(
            backup,
            backup.layout().generateSnapshotFileName(snapshotTs),
            BackupWrites.createWriter(backup).sealSnapshotFile(snapshotTs, partRanges));
    FileReference part =
        BackupWrites.uploadFile(
            backup,
            backup.layout().generateManifestName(snapshotTs),
            BackupWrites.createWriter(backup)
                .sealManifest(
                    snapshotTs,
                    partRanges,
                    List.of(file.toBuilder().clearCoveredRanges().build())));
    Window.Builder window = backup.window().toBuilder();
    window
        .addSnapshotsBuilder()
        .setSnapshotTs(snapshotTs)
        .setManifestName(part.getName())
        .setManifestFileId(part.getFileId());
    var reader = new BackupReader(backup.withWindow(window.build()), SortResources.forProcess());

    assertThatThrownBy(() -> reader.proveState(snapshotTs, partRanges))
        .hasMessageContaining("is only a part");
  }

  /** Expected to fail: without the other objects, nothing shows that the task has more ranges. */
  @Test
  void knownIssuePartOfRelease040PassesAsTheManifestWithoutOtherSnapshotObjects() {
    var written =
        new AgentWrittenBackup(new InMemoryObjectStore(), Encryption.NONE, Optional.empty());
    written.runWorkload(1, 2);
    Backup backup = written.openBackup();
    long snapshotTs = backup.getCheckpointTs();
    KeyRanges partRanges = KeyRanges.of(KeyRange.ofUtf8("", "m"));
    FileReference file =
        BackupWrites.uploadFile(
            backup,
            backup.layout().generateSnapshotFileName(snapshotTs),
            BackupWrites.createWriter(backup).sealSnapshotFile(snapshotTs, partRanges));
    FileReference part =
        BackupWrites.uploadFile(
            backup,
            backup.layout().generateManifestName(snapshotTs),
            BackupWrites.createWriter(backup)
                .sealManifest(
                    snapshotTs,
                    partRanges,
                    List.of(file.toBuilder().clearCoveredRanges().build())));
    Window.Builder window = backup.window().toBuilder().clearSnapshots().setEarliestTs(snapshotTs);
    window.addSnapshotsBuilder().setSnapshotTs(snapshotTs).setManifestName(part.getName());
    written.store.deleteObjects(
        written.listNames(written.layout.getSnapshotDirectory(AgentWrittenBackup.START_TS)));
    var reader = new BackupReader(backup.withWindow(window.build()), SortResources.forProcess());

    assertThatThrownBy(() -> assertThatThrownBy(() -> reader.proveState(snapshotTs, KeyRanges.ALL)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Expecting code to raise a throwable");
  }

  @Test
  void compactorWithAKeyThatIsNotPermittedWritesNothing() throws IOException {
    Path keysetFile = directory.resolve("keyset");
    Path rotatedFile = directory.resolve("rotated");
    Keysets.createKeyset(keysetFile);
    Keysets.rotateKeyset(Files.copy(keysetFile, rotatedFile));
    Encryption encryption = Encryption.load(keysetFile);
    var encrypted = new AgentWrittenBackup(new InMemoryObjectStore(), encryption, Optional.empty());
    new KeyRecordStore(encrypted.store, encrypted.layout)
        .createRecord(encryption.findKeyset().orElseThrow());
    encrypted.runWorkload(1, 1);
    List<String> names = encrypted.listNames("");
    Backup backup = Backup.open(encrypted.store, encrypted.layout, Encryption.load(rotatedFile));

    assertThatThrownBy(() -> createSchedule(SMALL_BUFFER_BYTES).maintainer().compactLog(backup))
        .hasMessageContaining("is not among the keys");
    assertThat(encrypted.listNames("")).isEqualTo(names);
  }

  @Test
  void holeInThePreviousSnapshotFailsTheBuild() {
    String name = source.layout.getManifestName(START_TS);
    source.store.deleteObjects(List.of(name));
    source.store.putImmutable(
        name,
        BackupWrites.createWriter(source.openBackup())
            .sealManifest(START_TS, KeyRanges.ALL, List.of())
            .content());

    assertThatThrownBy(() -> runSchedule(_ -> {}))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("lists no file that covers range");
    assertThat(source.openBackup().window().getSnapshotsList()).hasSize(1);
  }

  @Test
  void needsNoLocalDiskIfAllOverlappingFilesCanBeOpen() {
    directory = directory.resolve("unused");

    createSchedule(16 << 20).maintainer().addSnapshot(source.openBackup());

    assertThat(directory).doesNotExist();
    source.assertWindowIsExact();
  }

  /** The first of the log's two files ends with the delete, and has no version after it. */
  @Test
  void keyStaysDeletedWhenItsVersionsSpanTwoCompactedFiles() {
    int fillerBytes = (int) SMALL_BUFFER_BYTES / 2 - 2 * Records.HEADER_BYTES;
    source.lowGroup.commitWrite("b", ByteString.copyFrom(new byte[fillerBytes]));
    source.lowGroup.commitWrite("deleted", ByteString.EMPTY);
    source.lowGroup.commitWrite("deleted", null);
    long deleteTs = source.history.getLast().commitTs();
    source.lowGroup.commitWrite("later", ByteString.EMPTY);
    source.flushGroups(source.lowGroup, source.highGroup);
    BackupMaintainer maintainer = createSchedule(SMALL_BUFFER_BYTES).maintainer();
    Backup backup = maintainer.addSnapshot(maintainer.compactLog(source.openBackup()), deleteTs);

    maintainer.addSnapshot(backup);

    source.assertWindowIsExact();
  }

  @Test
  void snapshotsAtArbitraryTimesOfLogsWithTinyFilesAreExact() {
    createSchedule(SMALL_BUFFER_BYTES)
        .maintainer()
        .truncateWindow(source.openBackup(), SNAPSHOT_TS);
    var random = new Random(1);
    for (int round = 0; round < 10; round++) {
      source.runWorkload(1, 100);
      Backup backup = createSchedule(400).maintainer().compactLog(source.openBackup());
      long timestamp = source.history.reversed().get(random.nextInt(200)).commitTs();

      createSchedule(16 << 20).maintainer().addSnapshot(backup, timestamp);

      source.assertWindowIsExact();
    }
  }

  private void interruptBuildAfter(int lastPartCount) {
    assertThatThrownBy(
            () ->
                runSchedule(
                    partCount -> {
                      if (partCount >= lastPartCount) {
                        throw new ProcessKilledException();
                      }
                    }))
        .isInstanceOf(ProcessKilledException.class);
  }

  /** Calls {@code partListener} after each part. If it throws, so does every later request. */
  private void runSchedule(IntConsumer partListener) {
    String partDirectory = source.layout.getSnapshotPartDirectory(SNAPSHOT_TS);
    var storedCount = new AtomicInteger();
    var reportedCount = new AtomicInteger();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (reportedCount.get() < storedCount.get()) {
                throw new ProcessKilledException();
              }
              Object result = method.invoke(source.store, arguments);
              if (method.getName().equals("putImmutable")
                  && arguments[0].toString().startsWith(partDirectory)) {
                partListener.accept(storedCount.incrementAndGet());
                reportedCount.incrementAndGet();
              }
              return result;
            });
    createSchedule(SMALL_BUFFER_BYTES)
        .runSnapshotStep(Backup.open(store, source.layout, Encryption.NONE));
  }

  private List<String> listDataFiles() {
    return source.listNames(source.layout.getSnapshotDataDirectory(SNAPSHOT_TS));
  }

  private MaintenanceSchedule createSchedule(long fileBufferBytes) {
    return source.createSchedule(
        new MaintenanceConfig(Duration.ofSeconds(1), INTERVAL, Duration.ZERO),
        new SortResources(directory, 16 << 20, 1),
        fileBufferBytes);
  }
}
