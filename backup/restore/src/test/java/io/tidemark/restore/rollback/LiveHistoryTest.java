package io.tidemark.restore.rollback;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.catalog.Backup;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The live incarnation continues an empty parent, and has one transfer between two tenants. */
class LiveHistoryTest {
  private static final String URL = "file:///backup";
  private static final long RESTORED_TS = START_TS - 1;
  private static final BackupLayout PARENT =
      new BackupLayout(LAYOUT.task(), new IncarnationId("parent"));

  private TestBackup backup;

  @BeforeEach
  void writeChain(@TempDir Path directory) {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot();
    TestBackup.Group group = backup.addGroup(1, KeyRange.ALL);
    long commitTs = group.commitWrite("a/balance", "9");
    group.addUntruncatedRecord(TestBackup.createPut("b/balance", commitTs, "11"));
    group.flushSegment();
    backup.publishCheckpoint(commitTs);
    writeCheckpoint(
        LAYOUT,
        START_TS,
        Optional.of(new ParentLink(PARENT.incarnation(), RESTORED_TS, true)),
        backup.openBackup().getPublication());
    writeEmptyBackup(PARENT);
  }

  @Test
  void countsTheChildsCommitsForATimeOfItsParent() {
    assertThat(countCrossingCommits(PARENT, URL + "/")).hasValue(1);
  }

  @Test
  void hasNoCountForACopyThatMayLag() {
    assertThat(countCrossingCommits(PARENT, "file:///copy")).isEmpty();
  }

  @Test
  void hasNoCountForAnIncarnationThatTheLiveOneDoesNotContinue() {
    var removed = new BackupLayout(LAYOUT.task(), new IncarnationId("removed"));
    writeEmptyBackup(removed);

    assertThat(countCrossingCommits(removed, URL)).isEmpty();
  }

  private OptionalLong countCrossingCommits(BackupLayout source, String storageUrl) {
    var spec =
        new TaskSpec(
            LAYOUT.task(),
            LAYOUT.incarnation(),
            URL,
            START_TS,
            KeyRanges.ALL,
            Duration.ofSeconds(2));
    var point =
        new RecoveryPoint(
            Backup.open(backup.getStore(), source, Encryption.NONE),
            RESTORED_TS,
            KeyRanges.of(KeyRange.ofUtf8("a", "b")));
    return new LiveHistory(List.of(new TaskRecord(spec, 1, TaskIntent.RUN, 1, null, START_TS)))
        .countCrossingCommits(point, StorageUrl.parse(storageUrl), SortResources.forProcess());
  }

  private void writeEmptyBackup(BackupLayout layout) {
    String manifestName = layout.getManifestName(RESTORED_TS);
    backup
        .getStore()
        .putImmutable(
            manifestName,
            new BlockFileWriter(layout.incarnation(), Encryption.NONE)
                .sealManifest(RESTORED_TS, KeyRanges.ALL, List.of())
                .content());
    writeCheckpoint(
        layout,
        RESTORED_TS,
        Optional.empty(),
        new Publication(RESTORED_TS, layout.toRelativeName(manifestName), Map.of()));
  }

  private void writeCheckpoint(
      BackupLayout layout, long startTs, Optional<ParentLink> parent, Publication publication) {
    var task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            "cluster",
            startTs,
            Optional.empty(),
            /* encrypted= */ false,
            parent);
    backup.getStore().deleteObjects(List.of(layout.getCheckpointName()));
    backup
        .getStore()
        .putImmutable(
            layout.getCheckpointName(),
            CheckpointCodec.encodeCheckpoint(Checkpoint.createSynthetic(task, publication)));
  }
}
