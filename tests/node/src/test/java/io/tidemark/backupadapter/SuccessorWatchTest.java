package io.tidemark.backupadapter;

import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.catalog.window.Succession;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.standby.SuccessorWatch;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SuccessorWatchTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("parent"));

  /** No service has this URI, so the file opens as little as one whose service is down. */
  private static final String UNAVAILABLE_KEYSET =
      """
      {"format_version": 1, "wrappings": [{"kms": "none://", "ciphertext": ""}], "encrypted_keyset": ""}""";

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void nodeThatStartsInAnOutageOfTheKeyServiceTakesNoWriteBesideASuccessor(
      @TempDir Path directory) {
    Path keysetFile = directory.resolve("keyset.json");
    String url = directory.toUri().toString();
    Keysets.createKeyset(keysetFile);
    String keyset = TextFiles.readText(keysetFile);
    long startTs = cluster.getClient().fetchTimestamp();
    try (ObjectStore store = ObjectStores.open(url)) {
      new CheckpointStore(store, LAYOUT)
          .createCheckpoint(
              new TaskDescriptor(
                  LAYOUT.task(),
                  LAYOUT.incarnation(),
                  "old",
                  startTs,
                  Optional.empty(),
                  /* encrypted= */ true));
      assertThat(
              new Succession(store, LAYOUT, Encryption.load(keysetFile))
                  .tryRecordSuccessor(new IncarnationId("child"), "new", Optional.empty()))
          .isPresent();
    }
    TextFiles.replaceText(keysetFile, UNAVAILABLE_KEYSET);
    TaskRegistry.of(cluster.getMetadata())
        .registerTask(
            new TaskSpec(
                LAYOUT.task(),
                LAYOUT.incarnation(),
                url,
                startTs,
                KeyRanges.of(KeyRange.ALL),
                Duration.ofSeconds(1),
                null,
                keysetFile.toString()));

    // With so many nodes, this one is almost never in the sample that polls.
    try (var watch =
        new SuccessorWatch(
            cluster.getMetadata(),
            () -> {
              throw new UnavailableException("the test replicates no fence");
            },
            () -> Integer.MAX_VALUE)) {
      // That is longer than the timeout for storage.
      waitUpToTimeout().during(Duration.ofSeconds(6)).until(() -> !watch.hasFinishedFirstCheck());

      TextFiles.replaceText(keysetFile, keyset);

      waitUpToTimeout().until(watch::hasFinishedFirstCheck);
      assertThat(watch.getFences()).hasSize(1);
    }
  }
}
