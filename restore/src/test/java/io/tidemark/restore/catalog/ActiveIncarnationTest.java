package io.tidemark.restore.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ActiveIncarnationTest {
  private static final TaskName TASK = new TaskName("orders");

  @Test
  void ignoresCheckpointOfFailedStartOnceAnotherHasPublished(@TempDir Path directory) {
    try (ObjectStore store = ObjectStores.open(directory.toUri().toString())) {
      var catalog = new BackupCatalog(store);
      BackupLayout unpublished = createIncarnation(store);
      assertThat(catalog.selectActiveIncarnation(TASK, Optional.empty())).isEqualTo(unpublished);

      BackupLayout published = createIncarnation(store);
      var owner = new Owner("coordinator-1", 1);
      var checkpoints = new CheckpointStore(store, published);
      checkpoints.applyTransition(new Transition.Claim(published.incarnation(), owner, "cluster"));
      checkpoints.applyTransition(
          new Transition.Publish(
              published.incarnation(), owner, new Publication(200, "manifest", Map.of())));

      assertThat(catalog.selectActiveIncarnation(TASK, Optional.empty())).isEqualTo(published);
    }
  }

  private static BackupLayout createIncarnation(ObjectStore store) {
    var layout = new BackupLayout(TASK, IncarnationId.generate());
    new CheckpointStore(store, layout)
        .createCheckpoint(
            new TaskDescriptor(
                TASK,
                layout.incarnation(),
                "cluster",
                100,
                Optional.empty(),
                /* encrypted= */ false));
    return layout;
  }
}
