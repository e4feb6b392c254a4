package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Continues {@code v2-copy}, which {@code backup copy} made from {@code v2}. Never regenerate it.
 */
class StoredCopyTest extends MaintenanceFixture {
  private static final Path FIXTURES =
      Path.of("../restore/src/test/resources/fixtures").toAbsolutePath();

  @Test
  void storedCopyIsAcceptedAsADestination() throws IOException {
    try (ObjectStore original = ObjectStores.open("file://" + FIXTURES.resolve("v2/storage"));
        ObjectStore fixture = ObjectStores.open("file://" + FIXTURES.resolve("v2-copy"));
        ObjectStore destination = ObjectStores.open("file://" + directory)) {
      for (ObjectSummary object : fixture.listObjects("").toList()) {
        destination.putImmutable(
            object.name(), fixture.getObject(object.name()).orElseThrow().content());
      }
      BackupLayout layout =
          Iterables.getOnlyElement(
              new BackupCatalog(destination).listIncarnations(new TaskName("plain")));
      var copier =
          new BackupCopier(
              destination,
              Optional.empty(),
              createSchedule(Duration.ZERO),
              SortResources.forProcess());

      BackupCopier.Result result = copier.copyBackup(original, layout, Encryption.NONE);

      assertThat(result.copied().objectCount()).isZero();
      String expected = Files.readAllLines(FIXTURES.resolve("v2/checksums.txt")).getLast();
      assertThat(
              new BackupReader(result.copy(), SortResources.forProcess())
                  .computeChecksum(result.copy().getCheckpointTs(), KeyRanges.ALL))
          .isEqualTo(StateChecksum.parse(expected.substring(expected.indexOf(' ') + 1)));
    }
  }
}
