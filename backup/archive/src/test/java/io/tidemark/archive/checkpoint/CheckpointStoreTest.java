package io.tidemark.archive.checkpoint;

import static io.tidemark.archive.checkpoint.CheckpointFixtures.INCARNATION;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.OWNER;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.SUCCESSOR;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.TASK;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.applyTransitions;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createChange;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createClaim;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createPublish;
import static io.tidemark.archive.checkpoint.CheckpointState.PAUSED;
import static io.tidemark.archive.checkpoint.CheckpointState.REMOVED;
import static io.tidemark.archive.checkpoint.CheckpointState.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.archive.BackupLayout;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointStoreTest {
  private static final BackupLayout LAYOUT = new BackupLayout(TASK.name(), INCARNATION);
  private static final WriteResult TIMEOUT = new WriteResult.Unknown(new IOException("timeout"));

  /** Each element handles one conditional write of {@code ownerStore}, given a way to send it. */
  private final Queue<Function<Supplier<WriteResult>, WriteResult>> faults = new ArrayDeque<>();

  private final List<Supplier<WriteResult>> delayedWrites = new ArrayList<>();
  private ObjectStore store;
  private CheckpointStore ownerStore;
  private CheckpointStore directStore;

  @BeforeEach
  void claimCheckpoint(@TempDir Path directory) {
    store = ObjectStores.open("file://" + directory);
    ObjectStore faultyStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.getName().equals("replaceObject") && !faults.isEmpty()
                    ? faults
                        .remove()
                        .apply(
                            () ->
                                store.replaceObject(
                                    (String) arguments[0],
                                    (byte[]) arguments[1],
                                    (String) arguments[2]))
                    : method.invoke(store, arguments));
    directStore = new CheckpointStore(store, LAYOUT);
    ownerStore = new CheckpointStore(faultyStore, LAYOUT);
    ownerStore.createCheckpoint(TASK);
    assertApplied(ownerStore.applyTransition(createClaim(OWNER)));
  }

  @Test
  void createKeepsAnExistingObject() {
    assertThat(directStore.createCheckpoint(TASK).owner()).contains(OWNER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recognizesItsOwnWriteAfterTimeoutOrPreconditionFailure(boolean timedOut) {
    faults.add(
        write -> {
          var _ = write.get();
          return timedOut ? TIMEOUT : new WriteResult.Rejected();
        });

    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 200)));
    assertThat(directStore.readCheckpoint())
        .isEqualTo(applyTransitions(createClaim(OWNER), createPublish(OWNER, 200)));
  }

  @Test
  void hedgedWriteLandsOnceAndIsRecognizedFromTheRejectedCopy() {
    List<WriteResult> results = new ArrayList<>();
    var hedgedStore =
        new CheckpointStore(
            store,
            LAYOUT,
            write -> {
              results.add(write.get());
              results.add(write.get());
              return results.getLast();
            },
            () -> MirrorPolicy.PRESERVE);

    assertApplied(hedgedStore.applyTransition(createPublish(OWNER, 200)));
    assertThat(results)
        .hasExactlyElementsOfTypes(WriteResult.Accepted.class, WriteResult.Rejected.class);
    assertThat(directStore.readCheckpoint())
        .isEqualTo(applyTransitions(createClaim(OWNER), createPublish(OWNER, 200)));
  }

  @Test
  void deposedOwnerDecidesAgainInsteadOfRefreshingTheEtag() {
    assertApplied(directStore.applyTransition(createClaim(SUCCESSOR)));

    assertThat(ownerStore.applyTransition(createPublish(OWNER, 200)))
        .isEqualTo(
            new TransitionResult.Rejected(RejectionReason.DEPOSED, directStore.readCheckpoint()));
    assertThat(directStore.readCheckpoint().publication()).isEmpty();
  }

  @Test
  void delayedPublishCannotLandAfterRemoval() {
    delayTransition(createPublish(OWNER, 200));
    assertApplied(ownerStore.applyTransition(createChange(OWNER, REMOVED, 1)));

    assertThat(delayedWrites).map(Supplier::get).containsOnly(new WriteResult.Rejected());
  }

  @Test
  void delayedResumeCannotLandAfterNextPause() {
    assertApplied(ownerStore.applyTransition(createChange(OWNER, PAUSED, 1)));
    delayTransition(createChange(OWNER, RUNNING, 2));
    assertApplied(ownerStore.applyTransition(createChange(OWNER, PAUSED, 3)));

    assertThat(delayedWrites).map(Supplier::get).containsOnly(new WriteResult.Rejected());
  }

  @Test
  void delayedPublishThatLandsIsNotOverwrittenByLowerOne() {
    delayTransition(createPublish(OWNER, 300));
    assertThat(delayedWrites.getFirst().get()).isInstanceOf(WriteResult.Accepted.class);

    assertApplied(ownerStore.applyTransition(createPublish(OWNER, 200)));
    assertThat(directStore.readCheckpoint().findCheckpointTs()).hasValue(300);
  }

  /**
   * Makes every attempt of {@code transition} time out, and keeps the writes for later delivery.
   */
  private void delayTransition(Transition transition) {
    faults.addAll(
        Collections.nCopies(
            100,
            write -> {
              delayedWrites.add(write);
              return TIMEOUT;
            }));
    assertThat(ownerStore.applyTransition(transition)).isInstanceOf(TransitionResult.Unknown.class);
    faults.clear();
  }

  private static void assertApplied(TransitionResult result) {
    assertThat(result).isInstanceOf(TransitionResult.Applied.class);
  }
}
