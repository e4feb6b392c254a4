package io.tidemark.catalog.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.archive.checkpoint.Successor;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Descendants;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessionTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("task"), new IncarnationId("parent"));
  private static final IncarnationId FIRST = new IncarnationId("first");
  private static final IncarnationId SECOND = new IncarnationId("second");

  @TempDir private Path directory;
  private ObjectStore store;
  private Succession succession;

  @BeforeEach
  void createCheckpoint() {
    store = ObjectStores.open(directory.toUri().toString());
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    succession = new Succession(store, LAYOUT, Encryption.load(keysetFile));
    new CheckpointStore(store, LAYOUT)
        .createCheckpoint(
            new TaskDescriptor(
                LAYOUT.task(),
                LAYOUT.incarnation(),
                "old",
                1,
                Optional.empty(),
                /* encrypted= */ true));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void endsTheIncarnationAndKeepsItsFirstSuccessor() {
    Checkpoint ended = succession.tryRecordSuccessor(FIRST, "a", Optional.empty()).orElseThrow();

    assertThat(ended.getState()).isEqualTo(CheckpointState.REMOVED);
    assertThat(succession.tryRecordSuccessor(FIRST, "a", Optional.empty())).contains(ended);
    assertThat(succession.tryRecordSuccessor(SECOND, "b", Optional.empty())).isEmpty();
    assertThat(succession.tryRecordSuccessor(SECOND, "b", Optional.of("other"))).isEmpty();
    assertThatThrownBy(() -> succession.checkSuccessor("b", Optional.empty()))
        .hasMessageContaining("--replace-successor first");
    assertThat(succession.tryRecordSuccessor(SECOND, "b", Optional.of("first"))).isPresent();
    assertThat(succession.readSuccessor().map(Successor::child)).contains(SECOND);
  }

  @Test
  void fencesOnlyTheLaterIncarnationsOfTheSameCluster() {
    Map<String, Succession> others =
        Maps.toMap(List.of("old-0", "old-2", "other-2"), this::createIncarnation);

    assertThat(succession.tryFenceLaterIncarnations(FIRST, "a", Optional.empty())).isTrue();

    assertThat(Maps.filterValues(others, other -> other.readSuccessor().isPresent()))
        .containsOnlyKeys("old-2");
  }

  @Test
  void refusesASecondSuccessorOfTheClusterThroughAnEarlierIncarnation() {
    Succession later = createIncarnation("old-2");
    assertThat(later.tryRecordSuccessor(FIRST, "a", Optional.empty())).isPresent();

    assertThatThrownBy(() -> succession.checkSuccessor("b", Optional.empty()))
        .hasMessageContainingAll("incarnation old-2", "--replace-successor first");
    succession.checkSuccessor("b", Optional.of("first"));
    assertThat(succession.tryFenceLaterIncarnations(SECOND, "b", Optional.empty())).isFalse();
    assertThat(succession.tryFenceLaterIncarnations(SECOND, "b", Optional.of("first"))).isTrue();
    assertThat(later.readSuccessor().map(Successor::child)).contains(SECOND);
  }

  @Test
  void clusterMayRunUntilEachLaterIncarnationHasEnded() {
    Succession later = createIncarnation("old-2");
    assertThat(succession.tryRecordSuccessor(FIRST, "a", Optional.empty())).isPresent();
    assertThat(succession.mayStillRun()).isTrue();

    assertThat(later.tryRecordSuccessor(FIRST, "a", Optional.empty())).isPresent();
    assertThat(succession.mayStillRun()).isFalse();

    Succession repaired = createIncarnation("old-3");
    new CheckpointStore(store, repaired.layout())
        .updateCheckpoint(
            current -> CheckpointTransitions.closeCheckpoint(current, current, EndCause.REPAIR));
    assertThat(succession.mayStillRun()).isTrue();
  }

  /** {@code name} has the form {@code CLUSTER_ID-START_TS}. */
  private Succession createIncarnation(String name) {
    var layout = new BackupLayout(LAYOUT.task(), new IncarnationId(name));
    String[] parts = name.split("-", -1);
    new CheckpointStore(store, layout)
        .createCheckpoint(
            new TaskDescriptor(
                layout.task(),
                layout.incarnation(),
                parts[0],
                Long.parseLong(parts[1]),
                Optional.empty(),
                /* encrypted= */ true));
    return new Succession(store, layout, succession.encryption());
  }

  @Test
  void ignoresARecordThatTheKeysetDoesNotAuthenticate() {
    Successor genuine =
        succession
            .tryRecordSuccessor(FIRST, "a", Optional.empty())
            .orElseThrow()
            .lifecycle()
            .successor()
            .orElseThrow();

    for (String tag : List.of("", "not base64", genuine.tag())) {
      new CheckpointStore(store, LAYOUT)
          .updateCheckpoint(
              current ->
                  CheckpointTransitions.recordSuccessor(
                      current, new Successor("edited", "a", tag)));
      assertThat(succession.readSuccessor()).isEmpty();
    }
    assertThat(succession.tryRecordSuccessor(SECOND, "b", Optional.empty())).isPresent();
  }

  @Test
  void pinOfAStandbyAdvancesAndExpiresUnlessItIsPermanent() {
    Window window = WindowContents.createInitialWindow(1, "task/parent/snapshot/1/manifest");
    window = WindowTransitions.setStandbyPin(window, createPin(10).setExpiryTs(100).build());
    window = WindowTransitions.setStandbyPin(window, createPin(20).setExpiryTs(200).build());

    assertThat(WindowTransitions.raiseEarliestTs(window, 200).getEarliestTs()).isEqualTo(20);
    Window expired = WindowTransitions.raiseEarliestTs(window, 201);
    assertThat(expired.getEarliestTs()).isEqualTo(201);
    assertThat(expired.getPinsList()).isEmpty();

    window = WindowTransitions.setStandbyPin(window, createPin(30).build());
    window = WindowTransitions.setStandbyPin(window, createPin(40).setExpiryTs(200).build());
    assertThat(WindowTransitions.raiseEarliestTs(window, 201).getEarliestTs()).isEqualTo(30);
  }

  private static Pin.Builder createPin(long timestamp) {
    return Descendants.createPin(FIRST, timestamp).toBuilder();
  }
}
