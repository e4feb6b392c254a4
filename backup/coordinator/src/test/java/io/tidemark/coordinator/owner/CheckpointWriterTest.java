package io.tidemark.coordinator.owner;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** The checkpoint object goes back to the last version of the previous term, or of this one. */
@ParameterizedClass
@CsvSource({"false, false", "false, true", "true, false", "true, true"})
class CheckpointWriterTest {
  private static final String CLUSTER_ID = "cluster";
  private static final String SEGMENT_NAME = "log/segment";
  private static final Owner OWNER = new Owner("coordinator-2", 2);

  @Parameter(0)
  private boolean isWithinTerm;

  @Parameter(1)
  private boolean ignoresConditions;

  private TaskStorage storage;
  private CheckpointWriter writer;
  private long nowNanos;
  private final List<String> requests = new CopyOnWriteArrayList<>();

  @BeforeEach
  void revertCheckpoint(@TempDir Path directory) {
    ObjectStore files = ObjectStores.open("file://" + directory);
    // As MinIO does, such a store ignores the ETag of a missing object.
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              // Only a probe tells the two kinds of S3 storage apart.
              if (method.getName().equals("mayReplaceMissingObjects")) {
                return true;
              }
              requests.add(method.getName());
              return method.getName().equals("replaceObject")
                      && ignoresConditions
                      && !files.containsObject((String) arguments[0])
                  ? files.createObject((String) arguments[0], (byte[]) arguments[1])
                  : method.invoke(files, arguments);
            });
    storage = new TaskStorage(SPEC, store);
    String name = storage.getLayout().getCheckpointName();
    storage
        .openCheckpointStore()
        .createCheckpoint(
            new TaskDescriptor(
                SPEC.name(), INCARNATION, CLUSTER_ID, START_TS, Optional.empty(), false));
    writer =
        new CheckpointWriter(
            () -> true,
            () -> storage,
            () -> true,
            new Ticker() {
              @Override
              public long read() {
                return nowNanos;
              }
            });
    applyTransition(new Transition.Claim(INCARNATION, new Owner("coordinator-1", 1), CLUSTER_ID));
    byte[] oldContent = storage.store().getObject(name).orElseThrow().content();
    applyTransition(new Transition.Claim(INCARNATION, OWNER, CLUSTER_ID));
    if (isWithinTerm) {
      oldContent = storage.store().getObject(name).orElseThrow().content();
    }
    storage
        .store()
        .putImmutable(storage.getLayout().getRootDirectory() + SEGMENT_NAME, new byte[1]);
    writer.recordFoundObject(SEGMENT_NAME);
    store.putImmutable(storage.getLayout().getManifestName(START_TS), new byte[1]);
    publishCheckpoint(START_TS + 1);
    storage.store().deleteObjects(List.of(name, storage.getLayout().getMirrorCheckpointName()));
    storage.store().putImmutable(name, oldContent);
  }

  @Test
  void claimsAgainAndPublishes() {
    publishCheckpoint(START_TS + 2);
    publishCheckpoint(START_TS + 2);

    assertThat(storage.readCheckpoint().owner()).hasValue(OWNER);
    assertThat(storage.readCheckpoint().findCheckpointTs()).hasValue(START_TS + 2);
    assertThat(writer.isStorageReverted()).isFalse();
  }

  @Test
  void publishesNothingIfTheSegmentsAreGoneToo() {
    storage.store().deleteObjects(List.of(storage.getLayout().getRootDirectory() + SEGMENT_NAME));

    assertThatThrownBy(() -> publishCheckpoint(START_TS + 2)).hasMessageContaining("gone back");

    assertThat(storage.readCheckpoint().findCheckpointTs()).isEmpty();
    assertThat(writer.isStorageReverted()).isTrue();
  }

  @Test
  void publishesNothingIfOnlyASegmentFromAfterTheLastWriteIsGone() {
    writer.recordFoundObject("log/lost");

    assertThatThrownBy(() -> publishCheckpoint(START_TS + 2)).hasMessageContaining("gone back");

    assertThat(storage.readCheckpoint().findCheckpointTs()).isEmpty();
  }

  @Test
  void publishesNothingIfStorageRestartsEmpty() {
    storage
        .store()
        .deleteObjects(storage.store().listObjects("").map(ObjectSummary::name).toList());
    nowNanos += Duration.ofSeconds(2).toNanos();

    assertThatThrownBy(() -> publishCheckpoint(START_TS + 2)).hasMessageContaining("is missing");

    assertThat(storage.store().listObjects("")).isEmpty();
  }

  @Test
  void publishIsOneRequestUnlessStorageIgnoresConditions() {
    publishCheckpoint(START_TS + 2);
    publishCheckpoint(START_TS + 2);
    requests.clear();

    publishCheckpoint(START_TS + 3);

    // A slow request can be sent twice.
    assertThat(requests.stream().distinct())
        .isEqualTo(
            ignoresConditions
                ? List.of("containsObject", "replaceObject")
                : List.of("replaceObject"));
    assertThat(storage.store().containsObject(storage.getLayout().getMirrorCheckpointName()))
        .isEqualTo(ignoresConditions);
  }

  /** The close has been killed before it stored the final copy. */
  @Test
  void publishesNothingAfterAClosedCheckpointIsLost() {
    publishCheckpoint(START_TS + 2);
    publishCheckpoint(START_TS + 2);
    Checkpoint removed =
        storage
            .openCheckpointStore()
            .updateCheckpoint(current -> CheckpointTransitions.closeCheckpoint(current, current));
    storage.store().deleteObjects(List.of(storage.getLayout().getCheckpointName()));
    nowNanos += Duration.ofSeconds(2).toNanos();

    if (ignoresConditions) {
      publishCheckpoint(START_TS + 3);
      assertThat(storage.readCheckpoint()).isEqualTo(removed);
    } else {
      assertThatThrownBy(() -> publishCheckpoint(START_TS + 3)).hasMessageContaining("is missing");
    }
  }

  @Test
  void publishesAfterARunningCheckpointIsLost() {
    publishCheckpoint(START_TS + 2);
    publishCheckpoint(START_TS + 2);
    storage.store().deleteObjects(List.of(storage.getLayout().getCheckpointName()));
    nowNanos += Duration.ofSeconds(2).toNanos();

    if (ignoresConditions) {
      publishCheckpoint(START_TS + 3);
      assertThat(storage.readCheckpoint().findCheckpointTs()).hasValue(START_TS + 3);
    } else {
      assertThatThrownBy(() -> publishCheckpoint(START_TS + 3)).hasMessageContaining("is missing");
    }
  }

  @Test
  void doesNotHideADeletionOfTheBackupBetweenTwoFrequentWrites() {
    publishCheckpoint(START_TS + 2);
    publishCheckpoint(START_TS + 2);
    storage
        .store()
        .deleteObjects(storage.store().listObjects("").map(ObjectSummary::name).toList());

    assertThatThrownBy(() -> publishCheckpoint(START_TS + 3)).hasMessageContaining("is missing");
    assertThatThrownBy(
            () -> applyTransition(new Transition.RecordOffsets(INCARNATION, OWNER, Map.of())))
        .hasMessageContaining("is missing");

    assertThat(storage.store().listObjects("")).isEmpty();
  }

  @Test
  void publishesAfterEachSnapshotHasExpiredInTurn() {
    BackupLayout layout = storage.getLayout();
    String expiredName = layout.getManifestName(START_TS);
    for (long timestamp = START_TS + 2; timestamp < START_TS + 5; timestamp++) {
      String name = layout.generateManifestName(timestamp);
      storage.store().putImmutable(layout.generateSnapshotFileName(timestamp), new byte[1]);
      storage.store().putImmutable(name, new byte[1]);
      storage.store().deleteObjects(List.of(expiredName));
      expiredName = name;

      publishCheckpoint(timestamp);
    }

    assertThat(storage.readCheckpoint().findCheckpointTs()).hasValue(START_TS + 4);
  }

  private void publishCheckpoint(long checkpointTs) {
    applyTransition(
        new Transition.Publish(
            INCARNATION,
            OWNER,
            new Publication(checkpointTs, "snapshot/%d/manifest".formatted(START_TS), Map.of())));
  }

  private void applyTransition(Transition transition) {
    var _ = writer.writeCheckpoint(transition, () -> true);
  }
}
