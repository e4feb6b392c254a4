package io.tidemark.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.catalog.Descendants;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Reads three generations that real clusters wrote, of which the last is deleted. Never regenerate
 * the fixture.
 */
class ContinuedFormatTest {
  private final ObjectStore store =
      ObjectStores.open(
          "file://" + Path.of("src/test/resources/fixtures/v2-continued/storage").toAbsolutePath());

  @Test
  void childRestoresThroughItsPinnedParent() {
    Backup child = openBackup("c9a9a208-3d41-44ef-b923-4d1e41e81f6c");
    assertThat(
            new BackupReader(child, SortResources.forProcess())
                .computeChecksum(child.getCheckpointTs(), KeyRanges.ALL))
        .hasToString("0000000000000002d6dbf501a73af0ed");
    assertThat(child.openParent().window().getPinsList())
        .containsExactly(Descendants.createPin(child.layout().incarnation(), 471715926902046724L));
  }

  @Test
  void deletedIncarnationIsRefused() {
    assertThatThrownBy(() -> openBackup("2c7c37ac-3e86-4c48-9e12-ab1f9ecebabc"))
        .isInstanceOf(DeletedBackupException.class);
  }

  private Backup openBackup(String incarnation) {
    return Backup.open(
        store,
        new BackupLayout(new TaskName("t"), new IncarnationId(incarnation)),
        Encryption.NONE);
  }
}
