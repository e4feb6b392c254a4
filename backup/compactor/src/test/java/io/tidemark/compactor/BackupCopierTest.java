package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.Shard;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a copy with the history of its source, under kills, compaction and damage. */
class BackupCopierTest extends MaintenanceFixture {
  private InMemoryObjectStore destination = new InMemoryObjectStore();
  private Encryption encryption = Encryption.NONE;

  @Test
  void killAfterAnyWriteLeavesAnExactCopyThatARerunCompletes() {
    var remainingWrites = new AtomicInteger();
    int killIndex = 0;
    do {
      destination = new InMemoryObjectStore();
      source = new AgentWrittenBackup(new InMemoryObjectStore(), encryption, Optional.empty());
      remainingWrites.set(killIndex++);
      ObjectStore faulty = killAfterWrites(destination, remainingWrites);
      try {
        for (int round = 0; round < 2; round++) {
          // The source deletes segments that the copy has never seen.
          source.runWorkload(3, 2);
          compactWithSnapshot();
          source.runWorkload(2, 2);
          var _ = copyBackup(source.store, faulty, Optional.empty());
        }
      } catch (ProcessKilledException _) {
        if (isCopyPublished()) {
          source.assertWindowIsExact(openCopy());
          assertThat(WindowRepairer.planRepair(destination, source.layout, encryption)).isEmpty();
        }
      }
      assertCopyCatchesUp();
    } while (remainingWrites.get() < 0);
    assertThat(killIndex).isGreaterThan(15);
  }

  @Test
  void compactionAtAnyReadOfTheSourceIsHarmless() {
    var remainingReads = new AtomicInteger();
    int faultIndex = 0;
    do {
      destination = new InMemoryObjectStore();
      source = new AgentWrittenBackup(new InMemoryObjectStore(), encryption, Optional.empty());
      source.runWorkload(4, 2);
      remainingReads.set(faultIndex++);
      var observed =
          new ObservedObjectStore(
              source.store,
              _ -> {
                if (remainingReads.getAndDecrement() == 0) {
                  source.runWorkload(2, 2);
                  compactWithSnapshot();
                }
              });
      source.assertWindowIsExact(copyBackup(observed, destination, Optional.empty()).copy());
    } while (remainingReads.get() < 0);
    assertThat(faultIndex).isGreaterThan(10);
  }

  @Test
  void roundCopiesOnlyWhatIsNew() {
    source.runWorkload(6, 2);
    compactWithSnapshot();
    assertCopyCatchesUp();
    assertThat(copyBackup().copied().objectCount()).isZero();

    source.flushGroups(source.lowGroup, source.highGroup);

    assertThat(copyBackup().copied().objectCount()).isEqualTo(2);
  }

  @Test
  void roundAfterAllShardsRepeatsNoneOfTheirWork() {
    source.runWorkload(20, 20);
    compactWithSnapshot();
    source.runWorkload(2, 2);
    long fileCount = 0;
    for (int number = 1; number <= 3; number++) {
      fileCount += copyShard(new Shard(number, 3)).objectCount();
    }
    assertThat(isCopyPublished()).isFalse();
    assertThat(fileCount)
        .isEqualTo(source.listNames("").stream().filter(BackupCopierTest::isLargeFile).count());
    var observedSource = new ObservedObjectStore(store);
    var observedCopy = new ObservedObjectStore(destination);

    source.assertWindowIsExact(copyBackup(observedSource, destination, Optional.empty()).copy());

    assertThat(observedSource.readNames).noneMatch(BackupCopierTest::isLargeFile);
    source.runWorkload(10, 20);
    compactLog();
    assertThat(copyShard(Shard.ALL).objectCount()).isPositive();
    var _ = copyBackup(store, observedCopy, Optional.empty());
    assertThat(observedCopy.readNames).noneMatch(name -> name.endsWith(".compacted"));
    assertCopyCatchesUp();
  }

  @Test
  void fileOfAShardWithoutAReceiptIsReadBack() {
    source.runWorkload(6, 20);
    compactLog();
    var _ = copyShard(Shard.ALL);
    List<String> names = destination.listObjects("").map(ObjectSummary::name).toList();
    String name =
        names.stream().filter(file -> file.endsWith(".compacted")).findFirst().orElseThrow();
    byte[] content = destination.getObject(name).orElseThrow().content().clone();
    content[0] ^= 1;
    destination.deleteObjects(
        names.stream().filter(file -> file.equals(name) || file.contains("/copied-")).toList());
    destination.putImmutable(name, content);

    assertThatThrownBy(this::copyBackup)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(name);
    assertThatThrownBy(() -> copyShard(Shard.ALL)).isInstanceOf(DamagedBackupException.class);

    destination.deleteObjects(List.of(name));
    assertCopyCatchesUp();
  }

  @Test
  void receiptsAndSharesKeepTheirStoredForm() {
    var receipts = new ShardReceipts("task/id/snapshot/1/manifest");
    String name = "task/id/snapshot/1/copied-6def971cb4d3a416-3-of-16";

    assertThat(receipts.getName(new Shard(3, 16))).isEqualTo(name);
    assertThat(receipts.findShards(List.of(name, name.replace("-3-", "-17-"), name + "x")))
        .containsExactly(new Shard(3, 16));
    assertThat(
            IntStream.rangeClosed(1, 16)
                .filter(number -> new Shard(number, 16).containsObject(name)))
        .containsExactly(8);
  }

  private static boolean isLargeFile(String name) {
    return name.endsWith(".compacted") || name.endsWith(".snapshot");
  }

  private Usage copyShard(Shard shard) {
    return createCopier(destination, Optional.empty())
        .copyShard(store, source.layout, encryption, shard, _ -> {});
  }

  @Test
  void truncationOfTheSourceIsNotMirrored() {
    source.runWorkload(6, 2);
    assertCopyCatchesUp();
    compactLog();
    assertCopyCatchesUp();
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(maintainer.truncateWindow(source.openBackup(), getTimestamp(6)));
    source.runWorkload(2, 2);

    assertCopyCatchesUp();

    assertThat(source.openBackup().getEarliestTs()).isEqualTo(getTimestamp(6));
    assertThat(openCopy().getEarliestTs()).isEqualTo(AgentWrittenBackup.START_TS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void compactedCopyContinuesAfterTheSourceHasDeletedItsSegments(int secondCount) {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    createMaintainer().collectGarbage(createMaintainer().compactLog(openCopy()));
    source.runWorkload(secondCount, 2);
    compactLog();
    source.runWorkload(1, 2);

    assertCopyCatchesUp();

    source.runWorkload(6, 2);
    compactWithSnapshot();
    assertCopyCatchesUp();
    createMaintainer().collectGarbage(openCopy());
    source.assertWindowIsExact(openCopy());
  }

  @Test
  void copyThatHasExpiredTheBaseOfAChildAdvisesAnotherDestinationAndStoresNothing() {
    source.runWorkload(6, 2);
    assertCopyCatchesUp();
    var _ = createMaintainer().truncateWindow(openCopy(), getTimestamp(5));
    source = source.continueBackup(getTimestamp(2));
    source.runWorkload(1, 2);

    assertThatThrownBy(this::copyBackup).hasMessageContaining("new --destination");
    assertThat(destination.listObjects(source.layout.getRootDirectory())).isEmpty();
  }

  @Test
  void maintenanceWithoutTheRightToDeleteReadsNoData() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    compactLog();
    assertCopyCatchesUp();
    var observed = new ObservedObjectStore(destination);
    ObjectStore restricted =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("deleteObjects")) {
                throw new UnavailableException("access denied");
              }
              return method.invoke(observed, arguments);
            });
    var copier =
        new BackupCopier(
            restricted,
            Optional.empty(),
            createSchedule(Duration.ZERO),
            SortResources.forProcess());

    assertThatThrownBy(() -> copier.maintainCopy(source.layout, encryption))
        .hasMessage("access denied");
    assertThat(observed.readNames).noneMatch(name -> name.endsWith(".compacted"));
  }

  @Test
  void copyTakesTheLastWritesFromASourceWhoseCheckpointIsRebuilt() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    source.runWorkload(2, 2);
    long checkpointTs = source.openBackup().getCheckpointTs();
    overwriteObject(source.layout.getCheckpointName(), null);
    var repairer =
        new CheckpointRepairer(store, new BackupLocation("file:///unused", source.layout, null));
    repairer.applyRepair(repairer.planRepair().orElseThrow());

    Backup copy = copyBackup().copy();

    assertThat(copy.getCheckpointTs()).isEqualTo(checkpointTs);
    source.assertWindowIsExact(copy);
  }

  @Test
  void copyBehindTheSourcesRetentionStopsAndStaysExact() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    for (int round = 0; round < 2; round++) {
      source.runWorkload(3, 2);
      compactWithSnapshot();
    }
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(maintainer.truncateWindow(source.openBackup(), getTimestamp(8)));

    assertThatThrownBy(this::copyBackup).hasMessageContaining("new --destination");

    source.assertWindowIsExact(openCopy());
  }

  @Test
  void copyExpiresByItsOwnRetention() {
    destination.clock = source::getNow;
    for (int round = 0; round < 8; round++) {
      source.runWorkload(5, 2);
      compactWithSnapshot();
      var _ =
          copyBackup(
              store, destination, Optional.of(Duration.ofSeconds(10)).filter(_ -> isFirstRound()));
      assertCopyCatchesUp();
    }

    assertThat(openCopy().getEarliestTs()).isBetween(getTimestamp(20), getTimestamp(21) - 1);
    assertThat(
            destination.listObjects(
                source.layout.getSnapshotDirectory(AgentWrittenBackup.START_TS)))
        .isEmpty();
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(AgentWrittenBackup.START_TS);
  }

  @Test
  void lowerCheckpointIsNotMirrored() {
    source.runWorkload(2, 2);
    byte[] lower = readObject(source.layout.getCheckpointName());
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    overwriteObject(source.layout.getCheckpointName(), lower);

    assertThatThrownBy(this::copyBackup)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("is lower than the copy's");

    assertThat(openCopy().getCheckpointTs()).isBetween(getTimestamp(4), getTimestamp(5) - 1);
  }

  @Test
  void damagedSegmentStallsTheCopyUntilTheSourceIsRepaired() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    String copiedName = source.listNames(source.layout.getLogDirectory()).getFirst();
    overwriteObject(copiedName, new byte[100]);
    source.runWorkload(2, 2);
    String newName = source.listNames(source.layout.getLogDirectory()).getLast();
    byte[] intact = readObject(newName);
    byte[] damaged = intact.clone();
    damaged[0] ^= 1;
    overwriteObject(newName, damaged);

    assertThatThrownBy(this::copyBackup).isInstanceOf(DamagedBackupException.class);
    assertThat(openCopy().getCheckpointTs()).isBetween(getTimestamp(2), getTimestamp(3) - 1);
    source.assertWindowIsExact(openCopy());

    overwriteObject(newName, intact);
    assertCopyCatchesUp();
  }

  @Test
  void uncompactedCopyContinuesAfterARepairOfItsLostWindow() {
    source.runWorkload(3, 2);
    var _ = copyBackup();
    destination.deleteObjects(List.of(source.layout.getWindowName()));
    source.runWorkload(4, 2);
    assertThatThrownBy(this::copyBackup).hasMessageContaining("backup repair");

    WindowRepairer.applyRepair(
        WindowRepairer.planRepair(destination, source.layout, encryption).orElseThrow());

    assertCopyCatchesUp();
  }

  @Test
  void repairReplacesARevertedWindowOfACopy() {
    source.runWorkload(3, 2);
    assertCopyCatchesUp();
    String windowName = source.layout.getWindowName();
    byte[] oldWindow = destination.getObject(windowName).orElseThrow().content();
    source.runWorkload(3, 2);
    compactWithSnapshot();
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    destination.deleteObjects(List.of(windowName));
    var _ = destination.createObject(windowName, oldWindow);

    WindowRepairer.Plan plan =
        WindowRepairer.planRepair(destination, source.layout, encryption).orElseThrow();
    WindowRepairer.applyRepair(plan);

    assertThat(plan.defect()).isEqualTo("outdated");
    assertCopyCatchesUp();
  }

  @Test
  void copyThatWasCompactedItselfContinues() {
    source.runWorkload(3, 2);
    assertCopyCatchesUp();
    var _ = createMaintainer().compactLog(openCopy());
    source.runWorkload(4, 2);
    assertCopyCatchesUp();
    source.runWorkload(6, 2);
    compactWithSnapshot();

    assertCopyCatchesUp();

    assertThat(openCopy().getCompactedTs()).isEqualTo(source.openBackup().getCompactedTs());
  }

  @Test
  void pausedRoundCannotLowerTheCheckpoint() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    source.runWorkload(2, 2);
    var isPaused = new AtomicBoolean();
    var paused =
        new ObservedObjectStore(
            destination,
            name -> {
              if (name.endsWith(".segment") && !isPaused.getAndSet(true)) {
                source.runWorkload(2, 2);
                var _ = copyBackup();
              }
            });

    assertThatThrownBy(() -> copyBackup(store, paused, Optional.empty()))
        .isInstanceOf(UnavailableException.class);

    assertThat(openCopy().getCheckpointTs()).isBetween(getTimestamp(6), getTimestamp(7) - 1);
    source.assertWindowIsExact(openCopy());
  }

  @Test
  void originalIsRefusedAsADestination() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    List<ObjectSummary> expected = store.listObjects("").toList();

    assertThatThrownBy(() -> copyBackup(destination, store, Optional.of(Duration.ofSeconds(1))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("holds the original");

    assertThat(store.listObjects("")).containsExactlyElementsOf(expected);
  }

  @Test
  void closedCopyNeverPublishesAgain() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    Checkpoint closed = closeCopy();
    assertThat(copyBackup().copy().checkpoint()).isEqualTo(closed);
    source.runWorkload(2, 2);

    assertThatThrownBy(this::copyBackup)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("has been closed");

    assertThat(openCopy().checkpoint()).isEqualTo(closed);
  }

  @Test
  void deletedCopyReceivesNoObjects() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    var _ = closeCopy();
    new IncarnationTerminator(destination, source.layout).deleteIncarnation();
    compactLog();
    List<ObjectSummary> expected = destination.listObjects("").toList();

    assertThatThrownBy(this::copyBackup)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("has been deleted");

    assertThat(destination.listObjects("")).containsExactlyElementsOf(expected);
  }

  @Test
  void unfinishedCopyIsNotPublishedAfterItsDeletion() {
    source.runWorkload(2, 2);
    copyWithoutCheckpoint();
    var _ = closeCopy();
    // A killed deletion leaves the window and the manifest, which a round takes as verified.
    destination.deleteObjects(
        source.listNames(source.layout.getSnapshotRootDirectory()).stream()
            .filter(name -> name.endsWith(".snapshot"))
            .toList());

    assertThatThrownBy(this::copyBackup).isInstanceOf(InvalidInputException.class);

    assertThat(isCopyPublished()).isFalse();
  }

  @Test
  void copyContinuesIfItHasTheSegmentsOfLogsThatTheSourceHasTruncated() throws IOException {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    encryption = Encryption.load(keysetFile);
    source = new AgentWrittenBackup(store, encryption, Optional.empty());
    var keys = new KeyRecordStore(store, source.layout);
    keys.createRecord(encryption.findKeyset().orElseThrow());
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    // The copy has to compact its segments with a key that is newer than its first round.
    Path rotatedFile = Files.copy(keysetFile, directory.resolve("rotated.json"));
    Keysets.rotateKeyset(rotatedFile);
    encryption = Encryption.load(rotatedFile);
    keys.addKey(encryption.findKeyset().orElseThrow());
    source.encryption = encryption;
    source.runWorkload(10, 2);
    assertCopyCatchesUp();
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(
        maintainer.truncateWindow(
            source.openBackup(), getTimestamp(11), Optional.of(Duration.ZERO)));
    source.runWorkload(2, 2);

    assertCopyCatchesUp();

    assertThat(openCopy().getEarliestTs()).isEqualTo(AgentWrittenBackup.START_TS);
  }

  @Test
  void copyCompactsWithAKeyThatNoneOfItsObjectsUses() throws IOException {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    encryption = Encryption.load(keysetFile);
    source = new AgentWrittenBackup(store, encryption, Optional.empty());
    var keys = new KeyRecordStore(store, source.layout);
    keys.createRecord(encryption.findKeyset().orElseThrow());
    source.runWorkload(13, 2);
    assertCopyCatchesUp();
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(
        maintainer.truncateWindow(
            source.openBackup(), getTimestamp(11), Optional.of(Duration.ZERO)));
    Path rotatedFile = Files.copy(keysetFile, directory.resolve("rotated.json"));
    Keysets.rotateKeyset(rotatedFile);
    encryption = Encryption.load(rotatedFile);
    keys.addKey(encryption.findKeyset().orElseThrow());
    source.encryption = encryption;
    source.runWorkload(2, 2);

    assertCopyCatchesUp();
  }

  @Test
  void copyWhoseWindowIsPastItsCheckpointCanBeCopied() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    source.runWorkload(6, 2);
    compactWithSnapshot();
    copyWithoutCheckpoint();
    assertThat(openCopy().getCompactedTs()).isGreaterThan(openCopy().getCheckpointTs());
    var third = new InMemoryObjectStore();

    source.assertWindowIsExact(copyBackup(destination, third, Optional.empty()).copy());

    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    source.assertWindowIsExact(copyBackup(destination, third, Optional.empty()).copy());
  }

  @Test
  void roundThatMeetsALaterWindowIsRepeatable() {
    source.runWorkload(2, 2);
    assertCopyCatchesUp();
    source.runWorkload(2, 2);
    var isPaused = new AtomicBoolean();
    var paused =
        new ObservedObjectStore(
            destination,
            name -> {
              if (name.equals(source.layout.getWindowName()) && !isPaused.getAndSet(true)) {
                source.runWorkload(6, 2);
                compactLog();
                var _ = copyBackup();
              }
            });

    assertThatThrownBy(() -> copyBackup(store, paused, Optional.empty()))
        .isInstanceOf(UnavailableException.class);

    assertCopyCatchesUp();
  }

  @Test
  void encryptedBackupIsCopied() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    encryption = Encryption.load(keysetFile);
    source = new AgentWrittenBackup(store, encryption, Optional.empty());
    source.runWorkload(6, 2);
    compactWithSnapshot();
    source.runWorkload(2, 2);

    assertCopyCatchesUp();
  }

  private Checkpoint closeCopy() {
    return new IncarnationTerminator(destination, source.layout)
        .closeIncarnation(new BackupCatalog(destination).readCheckpoint(source.layout));
  }

  /** Kills a round between the writes of the window and of the checkpoint. */
  private void copyWithoutCheckpoint() {
    ObjectStore faulty =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("replaceObject")
                  && arguments[0].equals(source.layout.getCheckpointName())) {
                throw new ProcessKilledException();
              }
              return method.invoke(destination, arguments);
            });
    assertThatThrownBy(() -> copyBackup(store, faulty, Optional.empty()))
        .isInstanceOf(ProcessKilledException.class);
    assertThat(destination.containsObject(source.layout.getWindowName())).isTrue();
  }

  private boolean isFirstRound() {
    return !destination.containsObject(source.layout.getCheckpointName());
  }

  private boolean isCopyPublished() {
    return !isFirstRound()
        && new BackupCatalog(destination).readCheckpoint(source.layout).publication().isPresent();
  }

  private void compactWithSnapshot() {
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(maintainer.addSnapshot(maintainer.compactLog(source.openBackup())));
  }

  private void assertCopyCatchesUp() {
    assertThat(copyBackup().copy().getCheckpointTs())
        .isEqualTo(source.openBackup().getCheckpointTs());
    source.assertWindowIsExact(openCopy());
    createCopier(destination, Optional.empty()).maintainCopy(source.layout, encryption);
    source.assertWindowIsExact(openCopy());
  }

  private Backup openCopy() {
    return Backup.open(destination, source.layout, encryption);
  }

  private BackupCopier.Result copyBackup() {
    return copyBackup(source.store, destination, Optional.empty());
  }

  private BackupCopier.Result copyBackup(
      ObjectStore from, ObjectStore to, Optional<Duration> retention) {
    return createCopier(to, retention).copyBackup(from, source.layout, encryption);
  }

  private BackupCopier createCopier(ObjectStore to, Optional<Duration> retention) {
    return new BackupCopier(
        to, retention, createSchedule(Duration.ZERO), new SortResources(directory, 1 << 20, 1));
  }
}
