package io.tidemark.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.window.Succession;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DestinationSelectorTest {
  private static final TaskName TASK = new TaskName("task");

  @TempDir private Path directory;

  /**
   * An incarnation's ID is the name of its storage and a generation, such as a1. a2 continues a1.
   */
  private void publishCheckpoint(String id, long startTs, long checkpointTs, String... listedIds)
      throws IOException {
    Files.createDirectories(directory.resolve(id.substring(0, 1)));
    var task =
        new TaskDescriptor(
                TASK,
                new IncarnationId(id),
                "cluster" + id.charAt(1),
                startTs,
                Optional.empty(),
                /* encrypted= */ false,
                id.equals("a2")
                    ? Optional.of(
                        new ParentLink(new IncarnationId("a1"), 20, /* hasAllRanges= */ true))
                    : Optional.empty())
            .withDestinations(
                Stream.of(listedIds)
                    .map(listed -> new Destination(listed, getUrl(listed)))
                    .toList());
    try (ObjectStore store = ObjectStores.open(getUrl(id))) {
      var _ =
          store.createObject(
              new BackupLayout(TASK, task.incarnation()).getCheckpointName(),
              CheckpointCodec.encodeCheckpoint(
                  Checkpoint.createSynthetic(
                      task, new Publication(checkpointTs, "snapshot/manifest", Map.of()))));
    }
  }

  private void recordSuccessor(String id, String childId) {
    try (ObjectStore store = ObjectStores.open(getUrl(id))) {
      assertThat(
              new Succession(store, new BackupLayout(TASK, new IncarnationId(id)), Encryption.NONE)
                  .tryRecordSuccessor(
                      new IncarnationId(childId), "cluster" + childId.charAt(1), Optional.empty()))
          .isPresent();
    }
  }

  private String getUrl(String id) {
    return "file://" + directory.resolve(id.substring(0, 1));
  }

  private String selectIncarnation(OptionalLong timestamp) {
    return new DestinationSelector(
            List.of(getUrl("a"), getUrl("b")), TASK, Optional.empty(), Encryption.NONE)
        .selectForTime(timestamp)
        .getIncarnation()
        .value();
  }

  @Test
  void selectsTheHighestCheckpointOrTheFirstThatHasTheTime() throws IOException {
    publishCheckpoint("a1", 10, 20, "a1", "b1");
    publishCheckpoint("b1", 10, 30, "a1", "b1");

    assertThat(selectIncarnation(OptionalLong.empty())).isEqualTo("b1");
    assertThat(selectIncarnation(OptionalLong.of(20))).isEqualTo("a1");
    assertThat(selectIncarnation(OptionalLong.of(21))).isEqualTo("b1");
    assertThatThrownBy(() -> selectIncarnation(OptionalLong.of(31)))
        .hasMessageContaining("no storage can restore");
  }

  @Test
  void refusesAnUnreadableStorage() throws IOException {
    publishCheckpoint("a1", 10, 20, "a1", "b1");

    assertThatThrownBy(() -> selectIncarnation(OptionalLong.empty()))
        .hasMessageContainingAll(getUrl("b"), "omit");
  }

  @Test
  void refusesUnrelatedBackupsOfOneName() throws IOException {
    publishCheckpoint("a1", 10, 20);
    publishCheckpoint("b1", 10, 30);

    assertThatThrownBy(() -> selectIncarnation(OptionalLong.empty()))
        .hasMessageContaining("several histories");
  }

  @Test
  void prefersASuccessorToASkippedDestinationThatStillAdvances() throws IOException {
    publishCheckpoint("a1", 10, 20, "a1", "b1");
    publishCheckpoint("b1", 10, 90, "a1", "b1");
    recordSuccessor("a1", "a2");
    publishCheckpoint("a2", 40, 50);

    assertThat(selectIncarnation(OptionalLong.empty())).isEqualTo("a2");
    assertThat(selectIncarnation(OptionalLong.of(45))).isEqualTo("a2");
    assertThat(selectIncarnation(OptionalLong.of(15))).isEqualTo("a1");
    assertThatThrownBy(() -> selectIncarnation(OptionalLong.of(60)))
        .hasMessageContaining("several histories");
  }

  @Test
  void followsAChildWithItsOwnBaseSnapshot() throws IOException {
    publishCheckpoint("a1", 10, 20, "a1", "b1");
    publishCheckpoint("b1", 10, 15, "a1", "b1");
    recordSuccessor("a1", "a2");
    recordSuccessor("b1", "b2");
    publishCheckpoint("a2", 40, 50, "a2", "b2");
    publishCheckpoint("b2", 41, 60, "a2", "b2");

    assertThat(selectIncarnation(OptionalLong.empty())).isEqualTo("b2");
  }

  @Test
  void aReplacedDestinationIsOfTheSameHistory() throws IOException {
    publishCheckpoint("a1", 10, 50, "a1", "b1x");
    publishCheckpoint("b1", 10, 20, "a1", "b1");
    publishCheckpoint("b1x", 30, 60, "a1", "b1x");

    assertThat(selectIncarnation(OptionalLong.empty())).isEqualTo("b1x");
  }
}
