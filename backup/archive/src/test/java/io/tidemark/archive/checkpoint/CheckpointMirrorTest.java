package io.tidemark.archive.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.WriteSender;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs on storage that, as MinIO does, ignores the ETag of a missing object. */
class CheckpointMirrorTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("first"));
  private static final Owner OWNER = new Owner("coordinator-1", 1);
  private static final Owner SUCCESSOR = new Owner("coordinator-2", 2);

  private ObjectStore store;
  private CheckpointStore ownerStore;
  private boolean isMirrorFailing;

  /** The objects whose ETag storage ignores, as MinIO can without a read quorum. */
  private Set<String> unconditionalNames = Set.of();

  @BeforeEach
  void publishFirstCheckpoint(@TempDir Path directory) {
    ObjectStore files = ObjectStores.open("file://" + directory);
    store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "mayReplaceMissingObjects" -> true;
                  case "replaceObject" ->
                      replaceObject(
                          files,
                          (String) arguments[0],
                          (byte[]) arguments[1],
                          (String) arguments[2]);
                  default -> method.invoke(files, arguments);
                });
    ownerStore = openOwnerStore();
    ownerStore.createCheckpoint(
        new TaskDescriptor(
            LAYOUT.task(), LAYOUT.incarnation(), "test", 1, Optional.empty(), false));
    assertApplied(ownerStore.applyTransition(createClaim(OWNER)));
    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 100)));
  }

  private WriteResult replaceObject(ObjectStore files, String name, byte[] content, String etag) {
    if (isMirrorFailing && name.equals(LAYOUT.getMirrorCheckpointName())) {
      return new WriteResult.Unknown(new IOException("timed out"));
    }
    if (unconditionalNames.contains(name)) {
      files.deleteObjects(List.of(name));
    }
    return files.containsObject(name)
        ? files.replaceObject(name, content, etag)
        : files.createObject(name, content);
  }

  /** Without a publish, the deposed owner's version has the revision of the successor's claim. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void deposedOwnerCannotLowerADeletedCheckpoint(int publishCount) {
    CheckpointStore successorStore = openOwnerStore();
    assertApplied(successorStore.applyTransition(createClaim(SUCCESSOR)));
    for (int index = 0; index < publishCount; index++) {
      assertApplied(successorStore.applyTransition(createPublish(SUCCESSOR, 200 + index)));
    }
    Checkpoint expected = readCheckpoint();
    deleteCheckpoint();

    assertThat(ownerStore.applyTransition(createPublish(OWNER, 150)))
        .isEqualTo(new TransitionResult.Rejected(RejectionReason.DEPOSED, expected));

    assertThat(readCheckpoint()).isEqualTo(expected);
    assertApplied(successorStore.applyTransition(createPublish(SUCCESSOR, 300)));
    store.deleteObjects(List.of(LAYOUT.getMirrorCheckpointName()));
    assertThat(readCheckpoint().findCheckpointTs()).hasValue(300);
  }

  /** The mirror is read first, and the checkpoint only after a deposed owner has replaced it. */
  @Test
  void concurrentReadRevealsAReplacedCheckpointDespiteAnEarlyMirror() {
    var mirrorRead = new CountDownLatch(1);
    ObjectStore observed =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (arguments != null && arguments[0].equals(LAYOUT.getMirrorCheckpointName())) {
                mirrorRead.countDown();
              }
              return result;
            });
    Checkpoint resolved =
        new CheckpointMirror(observed, LAYOUT)
            .readResolvedCheckpoint(
                () -> {
                  Uninterruptibles.awaitUninterruptibly(mirrorRead);
                  assertApplied(openOwnerStore().applyTransition(createClaim(SUCCESSOR)));
                  deleteCheckpoint();
                  var _ = ownerStore.applyTransition(createPublish(OWNER, 150));
                  String name = LAYOUT.getCheckpointName();
                  return CheckpointCodec.decodeCheckpoint(
                      name, store.getObject(name).orElseThrow().content());
                });

    assertThat(resolved.owner()).hasValue(SUCCESSOR);
    assertThat(resolved.findCheckpointTs()).hasValue(100);
  }

  @Test
  void successorRestoresALostCheckpointWithTheUpdateOfAnotherWriter() {
    Checkpoint updated =
        new CheckpointStore(store, LAYOUT)
            .updateCheckpoint(
                current ->
                    CheckpointTransitions.changeRetention(
                        current, Optional.of(Duration.ofDays(9))));
    deleteCheckpoint();
    assertThatThrownBy(this::readCheckpoint).isInstanceOf(DamagedBackupException.class);

    assertApplied(openOwnerStore().applyTransition(createClaim(SUCCESSOR)));

    assertThat(readCheckpoint()).isEqualTo(updated.withOwner(SUCCESSOR));
  }

  @Test
  void lossDoesNotUndoARemoval() {
    Checkpoint removed =
        new CheckpointStore(store, LAYOUT)
            .updateCheckpoint(current -> CheckpointTransitions.closeCheckpoint(current, current));
    new FinalCheckpoint(store, LAYOUT).createCopy(removed);
    deleteCheckpoint();

    assertThat(openOwnerStore().applyTransition(createClaim(SUCCESSOR)))
        .isEqualTo(new TransitionResult.Rejected(RejectionReason.ILLEGAL_STATE, removed));
  }

  @Test
  void repairFindsAnObjectThatIsOlderThanTheMirror() {
    byte[] outdated = store.getObject(LAYOUT.getCheckpointName()).orElseThrow().content();
    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 200)));
    assertThat(LostCheckpoint.findLoss(store, LAYOUT)).isEmpty();
    deleteCheckpoint();
    store.putImmutable(LAYOUT.getCheckpointName(), outdated);

    LostCheckpoint lost = LostCheckpoint.findLoss(store, LAYOUT).orElseThrow();

    assertThat(lost.defect()).isEqualTo(LostCheckpoint.Defect.OUTDATED);
    assertThat(lost.copy().orElseThrow().getBaselineTs()).isEqualTo(200);
  }

  @Test
  void lossOfTheFinalCopyTooDoesNotUndoAClose() {
    Checkpoint removed = closeWithoutFinalCopy();
    deleteCheckpoint();

    assertThat(openOwnerStore().applyTransition(createClaim(SUCCESSOR)))
        .isEqualTo(new TransitionResult.Rejected(RejectionReason.ILLEGAL_STATE, removed));
    assertThat(readCheckpoint()).isEqualTo(removed);
  }

  /** It may lack many publishes, or a close. A writer that is not the owner cannot vouch for it. */
  @Test
  void ownerRestoresNothingFromAMirrorOfRelease060() {
    writeMirrorOfRelease060();
    new CheckpointStore(store, LAYOUT)
        .updateCheckpoint(
            current -> CheckpointTransitions.changeRetention(current, Optional.empty()));
    deleteCheckpoint();

    assertThatThrownBy(() -> openOwnerStore().applyTransition(createClaim(SUCCESSOR)))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining("backup repair");
    assertThat(store.containsObject(LAYOUT.getCheckpointName())).isFalse();
  }

  @Test
  void claimMakesAMirrorOfRelease060Synchronous() {
    writeMirrorOfRelease060();
    assertThat(new CheckpointMirror(store, LAYOUT).isMaintained()).isFalse();

    assertApplied(openOwnerStore().applyTransition(createClaim(SUCCESSOR)));

    assertThat(new CheckpointMirror(store, LAYOUT).isMaintained()).isTrue();
  }

  @Test
  void checkpointStaysWithinOneRevisionOfAFailingMirror() {
    isMirrorFailing = true;

    for (long checkpointTs = 200; checkpointTs < 205; checkpointTs++) {
      assertThat(ownerStore.applyTransition(createPublish(OWNER, checkpointTs)))
          .isInstanceOf(TransitionResult.Unknown.class);
    }
    assertThat(openOwnerStore().applyTransition(createClaim(SUCCESSOR)))
        .isInstanceOf(TransitionResult.Unknown.class);

    assertThat(readCheckpoint().findCheckpointTs()).hasValue(200);
    assertThat(readCheckpoint().revision()).isEqualTo(readMirror().orElseThrow().revision() + 1);
  }

  @Test
  void failingMirrorDoesNotDelayARemoval() {
    isMirrorFailing = true;
    var _ = ownerStore.applyTransition(createPublish(OWNER, 200));

    assertApplied(
        ownerStore.applyTransition(
            new Transition.ChangeLifecycle(
                LAYOUT.incarnation(), OWNER, new Lifecycle(CheckpointState.REMOVED, 1))));
  }

  @Test
  void retiredMirrorIsNeitherUpdatedNorRestored() {
    var retiringStore =
        new CheckpointStore(store, LAYOUT, WriteSender.DIRECT, () -> MirrorPolicy.RETIRE);
    assertApplied(retiringStore.applyTransition(createClaim(SUCCESSOR)));
    new CheckpointStore(store, LAYOUT)
        .updateCheckpoint(
            current -> CheckpointTransitions.changeRetention(current, Optional.empty()));
    assertApplied(retiringStore.applyTransition(createPublish(SUCCESSOR, 200)));

    assertThat(store.getObject(LAYOUT.getMirrorCheckpointName()).orElseThrow().content()).isEmpty();
    deleteCheckpoint();
    assertThat(LostCheckpoint.findLoss(store, LAYOUT).orElseThrow().copy()).isEmpty();
  }

  @Test
  void acknowledgesAWriteOnlyOnceTheMirrorHasIt() {
    isMirrorFailing = true;
    assertThat(ownerStore.applyTransition(createPublish(OWNER, 200)))
        .isInstanceOf(TransitionResult.Unknown.class);

    isMirrorFailing = false;
    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 200)));

    assertThat(readMirror()).hasValue(readCheckpoint());
  }

  /** Expected to fail: readers see a version before its writer has stored it in the mirror. */
  @Test
  void knownIssueLossBetweenBothWritesLowersTheCheckpoint() {
    isMirrorFailing = true;
    var _ = ownerStore.applyTransition(createPublish(OWNER, 200));
    long observedTs = readCheckpoint().getBaselineTs();
    deleteCheckpoint();
    isMirrorFailing = false;

    assertApplied(openOwnerStore().applyTransition(createClaim(SUCCESSOR)));

    assertThatThrownBy(() -> assertThat(readCheckpoint().getBaselineTs()).isEqualTo(observedTs))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 100L");
  }

  /** Expected to fail: no other object has the checkpoint. */
  @Test
  void knownIssueRevertOfBothObjectsLowersTheCheckpoint() {
    byte[] earlierContent = CheckpointCodec.encodeCheckpoint(readCheckpoint());
    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 200)));
    for (String name : List.of(LAYOUT.getCheckpointName(), LAYOUT.getMirrorCheckpointName())) {
      store.deleteObjects(List.of(name));
      store.putImmutable(name, earlierContent);
    }

    assertApplied(openOwnerStore().applyTransition(createClaim(SUCCESSOR)));

    assertThatThrownBy(() -> assertThat(readCheckpoint().getBaselineTs()).isEqualTo(200))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 100L");
  }

  @Test
  void deposedOwnerCannotLowerTheCheckpointIfOneConditionIsIgnored() {
    unconditionalNames = Set.of(LAYOUT.getCheckpointName());

    publishAfterSuccessor();

    assertThat(readCheckpoint().getBaselineTs()).isEqualTo(200);
  }

  /** Expected to fail: only the conditions of the two writes fence a deposed owner. */
  @Test
  void knownIssueDeposedOwnerLowersTheCheckpointIfBothConditionsAreIgnored() {
    unconditionalNames = Set.of(LAYOUT.getCheckpointName(), LAYOUT.getMirrorCheckpointName());

    publishAfterSuccessor();

    assertThatThrownBy(() -> assertThat(readCheckpoint().getBaselineTs()).isEqualTo(200))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 150L");
  }

  /** The successor publishes 200, and the deposed owner then attempts 150. */
  private void publishAfterSuccessor() {
    CheckpointStore successorStore = openOwnerStore();
    assertApplied(successorStore.applyTransition(createClaim(SUCCESSOR)));
    assertApplied(successorStore.applyTransition(createPublish(SUCCESSOR, 200)));
    var _ = ownerStore.applyTransition(createPublish(OWNER, 150));
  }

  @Test
  void lossOfTheFinalCopyTooDoesNotUndoARemovalByARepair() {
    deleteCheckpoint();
    LostCheckpoint lost = LostCheckpoint.findLoss(store, LAYOUT).orElseThrow();
    Checkpoint copy = lost.copy().orElseThrow();
    Checkpoint removed = CheckpointTransitions.closeCheckpoint(copy, copy, EndCause.REPAIR);
    lost.storeCheckpoint(removed);
    store.deleteObjects(List.of(LAYOUT.getCheckpointName(), LAYOUT.getFinalCheckpointName()));

    assertThat(openOwnerStore().applyTransition(createClaim(SUCCESSOR)))
        .isInstanceOf(TransitionResult.Rejected.class);
    assertThat(readCheckpoint()).isEqualTo(removed);
  }

  @Test
  void damagedMirrorIsIgnoredAndReplaced() {
    store.deleteObjects(List.of(LAYOUT.getMirrorCheckpointName()));
    store.putImmutable(LAYOUT.getMirrorCheckpointName(), new byte[1]);
    assertThat(readCheckpoint().findCheckpointTs()).hasValue(100);

    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 200)));

    assertThat(readMirror()).hasValue(readCheckpoint());
  }

  @Test
  void writerThatIsNotTheOwnerCreatesNoMirror() {
    store.deleteObjects(List.of(LAYOUT.getMirrorCheckpointName()));

    assertApplied(new CheckpointStore(store, LAYOUT).applyTransition(createClaim(SUCCESSOR)));

    assertThat(store.containsObject(LAYOUT.getMirrorCheckpointName())).isFalse();
  }

  private void writeMirrorOfRelease060() {
    byte[] content = CheckpointCodec.encodeCheckpoint(readCheckpoint());
    store.deleteObjects(List.of(LAYOUT.getMirrorCheckpointName()));
    store.putImmutable(LAYOUT.getMirrorCheckpointName(), content);
  }

  private Optional<Checkpoint> readMirror() {
    return new CheckpointMirror(store, LAYOUT)
        .findContent()
        .map(CheckpointMirror.Content::checkpoint);
  }

  private Checkpoint closeWithoutFinalCopy() {
    return new CheckpointStore(store, LAYOUT)
        .updateCheckpoint(current -> CheckpointTransitions.closeCheckpoint(current, current));
  }

  private CheckpointStore openOwnerStore() {
    return new CheckpointStore(store, LAYOUT, WriteSender.DIRECT, () -> MirrorPolicy.MAINTAIN);
  }

  private Checkpoint readCheckpoint() {
    return new CheckpointStore(store, LAYOUT).readCheckpoint();
  }

  private void deleteCheckpoint() {
    store.deleteObjects(List.of(LAYOUT.getCheckpointName()));
  }

  private static Transition createClaim(Owner owner) {
    return new Transition.Claim(LAYOUT.incarnation(), owner, "test");
  }

  private static Transition createPublish(Owner owner, long checkpointTs) {
    return new Transition.Publish(
        LAYOUT.incarnation(), owner, new Publication(checkpointTs, "manifest", Map.of()));
  }

  private static void assertApplied(TransitionResult result) {
    assertThat(result).isInstanceOf(TransitionResult.Applied.class);
  }
}
