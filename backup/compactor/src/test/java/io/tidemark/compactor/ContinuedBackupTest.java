package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.catalog.Descendants;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.catalog.window.Pins;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares chains of incarnations with their history, under maintenance, copies and damage. */
class ContinuedBackupTest extends MaintenanceFixture {
  private static final Duration RETENTION = Duration.ofSeconds(20);

  /** Bit N of {@code compactionMask} selects whether generation N compacts its log. */
  @ParameterizedTest
  @CsvSource({"0,false", "1,true", "2,false", "3,true", "4,true", "5,false", "6,true", "7,false"})
  void threeGenerationsAndTheirCopyAreExact(int compactionMask, boolean isEncrypted) {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Encryption encryption = isEncrypted ? Encryption.load(keysetFile) : Encryption.NONE;
    source = new AgentWrittenBackup(new InMemoryObjectStore(), encryption, Optional.empty());
    for (int generation = 0; generation < 3; generation++) {
      source.runWorkload(4, 5);
      long restoredTs = source.openBackup().getCheckpointTs();
      source.runWorkload(3, 5); // The child must not contain these writes.
      if ((compactionMask >> generation & 1) == 1) {
        compactLog();
      }
      source.assertWindowIsExact();
      if (generation < 2) {
        source = source.continueBackup(restoredTs);
      }
    }

    var destination = new InMemoryObjectStore();
    var copier =
        new BackupCopier(
            destination,
            Optional.empty(),
            createSchedule(Duration.ZERO),
            new SortResources(directory, 1 << 20, 1));
    Backup copy = copier.copyBackup(source.store, source.layout, encryption).copy();
    source.assertWindowIsExact(copy);
    assertThat(copy.openParent().window().getPinsList()).hasSize(1);
    assertThat(copy.openParent().openParent().window().getPinsList()).hasSize(1);

    source.assertWindowIsExact(
        createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup())));
    source.assertWindowIsExact(copier.copyBackup(source.store, source.layout, encryption).copy());
  }

  @Test
  void childIncludesACommittedLockOfItsParent() {
    source.runWorkload(2, 2);
    source.lowGroup.commitPrimary(
        "a", source.highGroup.lockKey("z", ByteString.copyFromUtf8("secondary")));
    source.runWorkload(1, 2);
    startChild();
    source.assertWindowIsExact();
    source.assertWindowIsExact(
        createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup())));
  }

  @Test
  void retentionOfTheParentStopsAtThePin() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(RETENTION));
    source.runWorkload(7, 2);
    AgentWrittenBackup child = source.continueBackup(getTimestamp(7));
    child.runWorkload(2, 2);
    store.clock = source::getNow;

    assertThat(runMaintenance(10).getEarliestTs()).isEqualTo(getTimestamp(7));
    // The write itself stops at the pin, which can be newer than any check before it.
    assertThat(
            BackupMaintainer.raiseEarliestTs(source.openBackup(), getTimestamp(8)).getEarliestTs())
        .isEqualTo(getTimestamp(7));
    assertThatThrownBy(
            () -> createMaintainer().truncateWindow(source.openBackup(), getTimestamp(8)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(child.layout.incarnation().value());
    assertThatThrownBy(() -> source.continueBackup(getTimestamp(6)))
        .hasMessageContaining("earliest restorable time has risen");
    child.assertWindowIsExact();
  }

  @Test
  void parentCanBeDeletedOnlyAfterTheChildsRetentionPassesItsBase() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(RETENTION));
    source.runWorkload(5, 5);
    AgentWrittenBackup parent = source;
    startChild();
    var end = new IncarnationTerminator(store, parent.layout);
    assertThatThrownBy(end::deleteIncarnation).hasMessageContaining("end it first");
    closeIncarnation(parent);
    assertThatThrownBy(end::deleteIncarnation).hasMessageContaining("continues this backup");
    parent.assertWindowIsExact();

    assertThat(runMaintenance(8).dependsOnParent()).isFalse();
    assertThat(parent.openBackup().window().getPinsList()).isEmpty();
    assertThat(end.deleteIncarnation().objectCount()).isPositive();
    assertThat(end.deleteIncarnation().objectCount()).isZero();
    assertThat(parent.listNames(parent.layout.getRootDirectory()))
        .containsExactly(parent.layout.getCheckpointName(), parent.layout.getWindowName());
    assertThatThrownBy(parent::openBackup).isInstanceOf(DeletedBackupException.class);
    source.assertWindowIsExact();
  }

  @Test
  void pinAfterADeletionIsRefused() {
    source.runWorkload(2, 2);
    Backup stale = source.openBackup();
    closeIncarnation(source);
    new IncarnationTerminator(store, source.layout).deleteIncarnation();
    assertThatThrownBy(() -> Pins.addPin(stale, IncarnationId.generate(), getTimestamp(1)))
        .isInstanceOf(DeletedBackupException.class);
  }

  @Test
  void closingReleasesOnlyThePinOfAnUnpublishedChild() {
    source.runWorkload(2, 2);
    AgentWrittenBackup published = source.continueBackup(getTimestamp(2));
    published.runWorkload(1, 2);
    closeIncarnation(source.continueBackup(getTimestamp(1)));
    closeIncarnation(published);
    assertThat(source.openBackup().window().getPinsList())
        .containsExactly(Descendants.createPin(published.layout.incarnation(), getTimestamp(2)));
  }

  @Test
  void deletionIsRefusedIfTheWindowWithThePinIsLost() {
    source.runWorkload(2, 2);
    AgentWrittenBackup parent = source;
    startChild();
    closeIncarnation(parent);
    overwriteObject(parent.layout.getWindowName(), null);
    assertThatThrownBy(new IncarnationTerminator(store, parent.layout)::deleteIncarnation)
        .hasMessageContaining("continues this backup");
    source.assertWindowIsExact();
  }

  @Test
  void parentKeepsTheRestoredTimeIfTheWindowWithThePinIsLost() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(RETENTION));
    source.runWorkload(2, 2);
    AgentWrittenBackup child = source.continueBackup(getTimestamp(2));
    child.runWorkload(2, 2);
    store.clock = source::getNow;
    overwriteObject(source.layout.getWindowName(), null);

    assertThat(runMaintenance(10).getEarliestTs()).isEqualTo(getTimestamp(2));
    assertThatThrownBy(
            () -> createMaintainer().truncateWindow(source.openBackup(), getTimestamp(3)))
        .hasMessageContaining(child.layout.incarnation().value());

    child.assertWindowIsExact();
  }

  @Test
  void grandchildKeepsBothAncestors() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(RETENTION));
    source.runWorkload(3, 2);
    AgentWrittenBackup root = source;
    startChild();
    AgentWrittenBackup grandchild = source.continueBackup(source.openBackup().getCheckpointTs());
    grandchild.runWorkload(2, 2);
    store.clock = source::getNow;
    // No snapshot precedes the grandchild's restored time.
    source.runWorkload(3, 2);
    compactLog();
    closeIncarnation(root);

    assertThat(runMaintenance(8).dependsOnParent()).isTrue();

    assertThatThrownBy(new IncarnationTerminator(store, root.layout)::deleteIncarnation)
        .hasMessageContaining(source.layout.incarnation().value());
    grandchild.assertWindowIsExact();
  }

  @Test
  void pinOutlastsTheGracePeriodOfTheChildsBase() {
    source.runWorkload(3, 2);
    AgentWrittenBackup parent = source;
    startChild();
    closeIncarnation(parent);
    Backup beforeTruncation = source.openBackup();
    BackupMaintainer maintainer = createSchedule(Duration.ofHours(1)).maintainer();

    maintainer.collectGarbage(
        maintainer.truncateWindow(beforeTruncation, beforeTruncation.getCheckpointTs()));

    assertThatThrownBy(new IncarnationTerminator(store, parent.layout)::deleteIncarnation)
        .hasMessageContaining("continues this backup");
    source.assertWindowIsExact(beforeTruncation);
  }

  @Test
  void pinAfterTheCheckOfADeletionRefusesThatDeletion() {
    source.runWorkload(2, 2);
    closeIncarnation(source);
    var child = new AtomicReference<AgentWrittenBackup>();
    ObjectStore racing =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              // The first deletion is the probe of the permission, which follows the check.
              if (method.getName().equals("deleteObjects") && child.get() == null) {
                child.set(source.continueBackup(getTimestamp(2)));
              }
              return method.invoke(store, arguments);
            });

    assertThatThrownBy(new IncarnationTerminator(racing, source.layout)::deleteIncarnation)
        .hasMessageContaining("continues this backup");

    child.get().runWorkload(1, 2);
    child.get().assertWindowIsExact();
  }

  @Test
  void missingSegmentOfTheParentIsDamageOfTheChild() {
    source.runWorkload(3, 2);
    String segmentName = source.listNames(source.layout.getLogDirectory()).getFirst();
    startChild();
    overwriteObject(segmentName, null);
    Backup child = source.openBackup();
    var resources = new SortResources(directory, 1 << 20, 1);
    assertThatThrownBy(
            () -> new BackupVerifier(VerificationRequest.FULL, resources).verifyBackup(child))
        .isInstanceOf(DamagedBackupException.class);
    assertThatThrownBy(
            () ->
                new BackupReader(child, resources)
                    .proveState(child.getCheckpointTs(), KeyRanges.ALL))
        .isInstanceOf(DamagedBackupException.class);
  }

  @Test
  void selectorFollowsTheChainUnlessTheParentStillAdvances() {
    source.runWorkload(3, 2);
    AgentWrittenBackup parent = source;
    startChild();
    var selector = new IncarnationSelector(store, "memory", source.layout.task(), Optional.empty());
    assertThat(selector.selectForTime(OptionalLong.empty())).isEqualTo(source.layout);
    assertThat(selector.selectActive()).isEqualTo(source.layout);
    assertThat(selector.selectForTime(OptionalLong.of(getTimestamp(2)))).isEqualTo(parent.layout);

    parent.advanceTime(AgentWrittenBackup.RESTORE_DURATION);
    parent.runWorkload(1, 1);
    assertThatThrownBy(() -> selector.selectForTime(OptionalLong.empty()))
        .hasMessageContaining("several incarnations");
  }

  @Test
  void childThatHasOnlyItsSnapshotLeftIsNotReplacedByItsParent() {
    source.runWorkload(3, 2);
    startChild();
    store.deleteObjects(source.listNames(source.layout.getLogDirectory()));
    overwriteObject(source.layout.getCheckpointName(), null);
    var selector = new IncarnationSelector(store, "memory", source.layout.task(), Optional.empty());

    assertThatThrownBy(() -> selector.selectForTime(OptionalLong.empty()))
        .hasMessageContaining("checkpoint.json is missing");
  }

  @Test
  void childWithADamagedCheckpointKeepsItsParentAfterARepairOfTheWindow() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(RETENTION));
    source.runWorkload(12, 2);
    compactLog();
    AgentWrittenBackup child = source.continueBackup(getTimestamp(2));
    child.runWorkload(2, 2);
    store.clock = source::getNow;
    String checkpointName = child.layout.getCheckpointName();
    byte[] checkpoint = readObject(checkpointName);
    overwriteObject(checkpointName, new byte[10]);
    overwriteObject(source.layout.getWindowName(), null);

    WindowRepairer.Plan plan =
        WindowRepairer.planRepair(store, source.layout, Encryption.NONE).orElseThrow();
    WindowRepairer.applyRepair(plan);
    assertThatThrownBy(() -> runMaintenance(10)).hasMessageContaining(checkpointName);
    assertThat(plan.repair().problems()).singleElement().asString().contains(checkpointName);
    assertThatThrownBy(
            () -> createMaintainer().truncateWindow(source.openBackup(), getTimestamp(3)))
        .hasMessageContaining(checkpointName);
    closeIncarnation(source);
    assertThatThrownBy(new IncarnationTerminator(store, source.layout)::deleteIncarnation)
        .hasMessageContaining(checkpointName);

    overwriteObject(checkpointName, checkpoint);
    child.assertWindowIsExact();
  }

  @Test
  void damagedCheckpointOfAnIncarnationWithItsOwnBaseKeepsNothing() {
    source.runWorkload(2, 2);
    var unrelated = new AgentWrittenBackup(store, Encryption.NONE, Optional.empty());
    overwriteObject(unrelated.layout.getCheckpointName(), new byte[10]);
    closeIncarnation(source);

    assertThat(new IncarnationTerminator(store, source.layout).deleteIncarnation().objectCount())
        .isPositive();
  }

  @Test
  void editedRestoredTimeOfAnEncryptedChildIsRefused() {
    startEncryptedTask();
    source.runWorkload(4, 2);
    IncarnationId parent = source.layout.incarnation();
    startChild();
    source.assertWindowIsExact();

    forgeParent(source.openBackup().checkpoint().task().startTs(), parent);

    assertReadsAreRefused();
  }

  @Test
  void checkpointCannotClaimAllRangesOfTheParent() {
    startEncryptedTask();
    source.runWorkload(4, 2);
    startChild();
    Backup child = source.openBackup();
    long startTs = child.checkpoint().task().startTs();
    var manifest =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(startTs)
            .addAllTaskRanges(KeyRanges.ALL.toMessages())
            .setParent(child.getParentLink().toMessage().toBuilder().setHasAllRanges(false));
    overwriteObject(
        child.layout().getManifestName(startTs),
        BackupWrites.createWriter(child)
            .sealFile(FileFooter.newBuilder().setManifest(manifest))
            .content());

    assertReadsAreRefused();
  }

  /** Expected to fail: release 0.5.0 did not name the parent in the encrypted base manifest. */
  @Test
  void knownIssueEditedRestoredTimeOfAChildOfRelease050ChangesItsState() {
    startEncryptedTask();
    source.runWorkload(4, 2);
    source.lowGroup.commitWrite("b-payment", ByteString.copyFromUtf8("paid"));
    Change payment = source.history.getLast();
    source.runWorkload(1, 2);
    IncarnationId parent = source.layout.incarnation();
    startChild();
    Backup child = source.openBackup();
    long startTs = child.checkpoint().task().startTs();
    overwriteObject(
        child.layout().getManifestName(startTs),
        BackupWrites.createWriter(child).sealManifest(startTs, KeyRanges.ALL, List.of()).content());
    source.assertWindowIsExact();

    forgeParent(startTs, parent);

    List<Change> state = new ArrayList<>();
    new BackupReader(source.openBackup(), new SortResources(directory, 1 << 20, 1))
        .exportState(child.getCheckpointTs(), KeyRanges.ALL, state::add);
    assertThatThrownBy(() -> assertThat(state).extracting(Change::key).contains(payment.key()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("could not find", "b-payment");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void checkpointCannotTurnASnapshotIntoAnInheritedBase(boolean isEncrypted) {
    if (isEncrypted) {
      startEncryptedTask();
    }
    source.runWorkload(4, 2);
    IncarnationId parent = source.layout.incarnation();
    startChild();
    long snapshotTs = source.openBackup().getCheckpointTs();
    var _ =
        createMaintainer()
            .truncateWindow(source.openBackup(), snapshotTs, Optional.of(Duration.ZERO));
    source.runWorkload(1, 2);

    forgeParent(snapshotTs, parent);

    assertReadsAreRefused();
  }

  @Test
  void childOfSomeRangesNeedsNoFileOfOtherRanges() {
    source.runWorkload(4, 2);
    Backup parent = createMaintainer().compactLog(source.openBackup());
    long restoredTs = parent.getCheckpointTs();
    KeyRanges childRanges = KeyRanges.of(KeyRange.ofUtf8("x", ""));
    List<FileReference> files =
        Stream.of(KeyRanges.ALL.subtract(childRanges), childRanges)
            .map(
                ranges ->
                    BackupWrites.uploadFile(
                        parent,
                        parent.layout().generateSnapshotFileName(restoredTs),
                        BackupWrites.createWriter(parent).sealSnapshotFile(restoredTs, ranges)))
            .toList();
    String manifestName = parent.layout().generateManifestName(restoredTs);
    store.putImmutable(
        manifestName,
        BackupWrites.createWriter(parent).sealManifest(restoredTs, KeyRanges.ALL, files).content());
    var _ =
        BackupWrites.addSnapshot(
            parent,
            SnapshotEntry.newBuilder()
                .setSnapshotTs(restoredTs)
                .setManifestName(manifestName)
                .build());
    source = source.continueBackup(restoredTs);
    source.highGroup.commitWrite("y", ByteString.copyFromUtf8("paid"));
    source.runWorkload(1, 0);
    Backup child = source.openBackup();
    long startTs = child.checkpoint().task().startTs();
    overwriteObject(
        child.layout().getManifestName(startTs),
        BackupWrites.createWriter(child).sealManifest(startTs, childRanges, List.of()).content());
    overwriteObject(files.getFirst().getName(), null);
    var resources = new SortResources(directory, 1 << 20, 1);

    new BackupVerifier(
            VerificationRequest.FULL.withDepth(VerificationRequest.Depth.STRUCTURE), resources)
        .verifyBackup(child);
    Backup truncated = createMaintainer().truncateWindow(child, child.getCheckpointTs());

    assertThat(truncated.dependsOnParent()).isFalse();
    List<Change> state = new ArrayList<>();
    new BackupReader(truncated, resources)
        .exportState(child.getCheckpointTs(), KeyRanges.ALL, state::add);
    assertThat(state).containsExactly(source.history.getLast());
  }

  private void startEncryptedTask() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    store.deleteObjects(source.listNames(""));
    source = new AgentWrittenBackup(store, Encryption.load(keysetFile), Optional.empty());
  }

  /**
   * Rewrites the checkpoint without a key, so that the base is an early state of {@code parent}.
   */
  private void forgeParent(long startTs, IncarnationId parent) {
    Backup backup = source.openBackup();
    TaskDescriptor task = backup.checkpoint().task();
    var forged =
        new TaskDescriptor(
            task.name(),
            task.incarnation(),
            task.clusterId(),
            startTs,
            task.retention(),
            task.encrypted(),
            Optional.of(new ParentLink(parent, getTimestamp(1), /* hasAllRanges= */ true)));
    overwriteObject(
        source.layout.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(
            Checkpoint.createSynthetic(forged, backup.getPublication())));
  }

  private void assertReadsAreRefused() {
    Backup backup = source.openBackup();
    var reader = new BackupReader(backup, new SortResources(directory, 1 << 20, 1));
    assertThatThrownBy(() -> reader.proveState(backup.getCheckpointTs(), KeyRanges.ALL))
        .hasMessageContaining("contradicts the manifest");
    assertThatThrownBy(() -> createMaintainer().addSnapshot(createMaintainer().compactLog(backup)))
        .hasMessageContaining("contradicts the manifest");
  }

  /** Replaces {@code source} with a published child of its checkpoint. */
  private void startChild() {
    source = source.continueBackup(source.openBackup().getCheckpointTs());
    source.runWorkload(5, 2);
  }

  private void closeIncarnation(AgentWrittenBackup backup) {
    new IncarnationTerminator(store, backup.layout)
        .closeIncarnation(new BackupCatalog(store).readCheckpoint(backup.layout));
  }

  /** Each interval has writes, a compaction, a snapshot, retention and garbage collection. */
  private Backup runMaintenance(int intervalCount) {
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO);
    for (int index = 0; index < intervalCount; index++) {
      source.runWorkload(5, 2);
      var _ =
          schedule.runDeletionStep(
              schedule.maintainer().addSnapshot(schedule.runLogStep(source.openBackup())));
    }
    return source.openBackup();
  }
}
