package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceVersionTest {
  private static final long CHILD_START_TS = START_TS + 1;

  @Test
  void childDoesNotReportTheVersionOfItsParentsSource(@TempDir Path directory) {
    var parent = new TestBackup(directory, Encryption.NONE);
    parent.writeSnapshot(VersionRecords.createRecord(7, START_TS));
    parent.publishCheckpoint(START_TS);
    Backup child = writeChild(parent.getStore());
    SortResources resources = SortResources.forProcess();

    assertThat(new BackupReader(parent.openBackup(), resources).findSourceVersion(START_TS))
        .hasValue(7);
    assertThat(new BackupReader(child, resources).findSourceVersion(CHILD_START_TS)).isEmpty();
  }

  private static Backup writeChild(ObjectStore store) {
    var layout = new BackupLayout(LAYOUT.task(), new IncarnationId("child"));
    String manifestName = layout.getManifestName(CHILD_START_TS);
    store.putImmutable(
        manifestName,
        new BlockFileWriter(layout.incarnation(), Encryption.NONE)
            .sealManifest(CHILD_START_TS, KeyRanges.ALL, List.of())
            .content());
    var task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            "target",
            CHILD_START_TS,
            Optional.empty(),
            /* encrypted= */ false,
            Optional.of(new ParentLink(LAYOUT.incarnation(), START_TS, true)));
    var publication =
        new Publication(CHILD_START_TS, layout.toRelativeName(manifestName), Map.of());
    store.putImmutable(
        layout.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(Checkpoint.createSynthetic(task, publication)));
    return Backup.open(store, layout, Encryption.NONE);
  }
}
