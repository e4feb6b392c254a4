package io.tidemark.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncarnationSelectorTest {
  private static final TaskName TASK = new TaskName("orders");
  private static final OptionalLong OPEN = OptionalLong.empty();

  private String url;
  private ObjectStore store;
  private IncarnationSelector selector;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    url = "file://" + directory;
    store = ObjectStores.open(url);
    selector = new IncarnationSelector(store, url, TASK, Optional.empty());
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void namesTheUrlThatHasNoBackup() {
    assertThatThrownBy(selector::selectActive).hasMessageContainingAll(url, "no backup of task");
  }

  @Test
  void ignoresCheckpointOfFailedStartOnceAnotherHasPublished() {
    BackupLayout unpublished = createIncarnation("source", 100);
    assertThat(selector.selectActive()).isEqualTo(unpublished);

    BackupLayout published = publishIncarnation("source", 100, 200);

    assertThat(selector.selectActive()).isEqualTo(published);
    assertThat(selector.selectForTime(OPEN)).isEqualTo(published);
  }

  @Test
  void periodThatReachesASuccessorListsBoth() {
    BackupLayout first = publishIncarnation("source", 100, 200);
    BackupLayout second = publishIncarnation("source", 300, 400);

    assertThat(selector.selectForPeriod(OptionalLong.of(150), OptionalLong.of(200)))
        .isEqualTo(first);
    assertThat(selector.selectForPeriod(OptionalLong.of(300), OPEN)).isEqualTo(second);
    assertListsBoth(() -> selector.selectForPeriod(OptionalLong.of(150), OPEN), first, second);
    assertListsBoth(() -> selector.selectForPeriod(OPEN, OptionalLong.of(350)), first, second);
  }

  @Test
  void restoredCopyUnderTheSameNameIsNotTakenForTheSource() {
    BackupLayout source = publishIncarnation("source", 100, 200);
    BackupLayout copy = publishIncarnation("copy", 300, 400);

    assertThat(selector.selectForTime(OptionalLong.of(150))).isEqualTo(source);
    assertListsBoth(() -> selector.selectForTime(OptionalLong.of(350)), source, copy);
    assertThat(
            new IncarnationSelector(store, url, TASK, Optional.of(copy.incarnation()))
                .selectForTime(OptionalLong.of(350)))
        .isEqualTo(copy);
  }

  @Test
  void damagedIncarnationRemainsACandidate() {
    BackupLayout damaged = publishIncarnation("source", 100, 200);
    BackupLayout intact = publishIncarnation("source", 300, 400);
    store.putImmutable(damaged.getWindowName(), new byte[1]);

    assertListsBoth(() -> selector.selectForTime(OptionalLong.of(350)), damaged, intact);
  }

  @Test
  void commandOnKeysDoesNotOverlookAnIncarnationThatTakesItsBaseSnapshot() {
    BackupLayout published = publishIncarnation("source", 100, 200);
    assertThat(selector.selectForKeys()).isEqualTo(published);

    BackupLayout unpublished = createIncarnation("source", 300);
    assertListsBoth(selector::selectForKeys, published, unpublished);
  }

  @Test
  void unknownIncarnationSelectsNoOther() {
    publishIncarnation("source", 100, 200);
    var mistyped =
        new IncarnationSelector(store, url, TASK, Optional.of(new IncarnationId("typo")));

    assertThatThrownBy(mistyped::selectActive).hasMessageContaining("no incarnation");
  }

  private static void assertListsBoth(Runnable selection, BackupLayout first, BackupLayout second) {
    assertThatThrownBy(selection::run)
        .hasMessageContainingAll(
            "--incarnation", first.incarnation().value(), second.incarnation().value());
  }

  @CanIgnoreReturnValue
  private BackupLayout publishIncarnation(String clusterId, long startTs, long checkpointTs) {
    BackupLayout layout = createIncarnation(clusterId, startTs);
    var owner = new Owner("coordinator-1", 1);
    var checkpoints = new CheckpointStore(store, layout);
    checkpoints.applyTransition(new Transition.Claim(layout.incarnation(), owner, clusterId));
    checkpoints.applyTransition(
        new Transition.Publish(
            layout.incarnation(), owner, new Publication(checkpointTs, "manifest", Map.of())));
    return layout;
  }

  private BackupLayout createIncarnation(String clusterId, long startTs) {
    var layout = new BackupLayout(TASK, IncarnationId.generate());
    new CheckpointStore(store, layout)
        .createCheckpoint(
            new TaskDescriptor(
                TASK,
                layout.incarnation(),
                clusterId,
                startTs,
                Optional.empty(),
                /* encrypted= */ false));
    return layout;
  }
}
