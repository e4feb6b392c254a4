package io.tidemark.catalog;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.FileMetadata;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotManifest;
import java.util.function.Predicate;

/** Downloads the manifests of a backup, and checks that each is the one that was named. */
record ManifestReader(Backup backup) {
  StoredManifest fetchSnapshotManifest(SnapshotEntry entry) {
    SnapshotManifest manifest =
        readManifest(
                entry.getManifestName(),
                file ->
                    file.footer().hasManifest()
                        && file.footer().getManifest().getSnapshotTs() == entry.getSnapshotTs()
                        && file.footer().getManifest().getRestorableTs()
                            == BackupLayout.parseRestorableTs(entry.getManifestName())
                        && (!entry.hasManifestFileId()
                            || file.fileId() == entry.getManifestFileId()))
            .getManifest();
    var stored = new StoredManifest(backup.store(), backup.layout(), backup.encryption(), manifest);
    boolean isIdentified =
        entry.hasManifestFileId() || entry.getSnapshotTs() == backup.checkpoint().task().startTs();
    // The window and the checkpoint are in clear, so they identify no encrypted manifest.
    if (!isIdentified || (backup.encryption().isEnabled() && stored.lacksCoveredRanges())) {
      UnidentifiedManifests.checkRanges(backup, entry, stored);
    }
    return stored;
  }

  StoredManifest readSnapshotPart(String name, long snapshotTs) {
    return new StoredManifest(
        backup.store(),
        backup.layout(),
        backup.encryption(),
        readManifest(
                name,
                file ->
                    file.footer().hasSnapshotPart()
                        && file.footer().getSnapshotPart().getSnapshotTs() == snapshotTs)
            .getSnapshotPart());
  }

  CompactedManifest fetchCompactedManifest(CompactedLogEntry entry) {
    CompactedManifest manifest =
        readManifest(
                entry.getManifestName(),
                file ->
                    file.footer().hasCompactedManifest()
                        && file.footer().getCompactedManifest().getAfterTs() == entry.getAfterTs()
                        && file.footer().getCompactedManifest().getUntilTs() == entry.getUntilTs()
                        && (!entry.hasManifestFileId()
                            || file.fileId() == entry.getManifestFileId()))
            .getCompactedManifest();
    CompactedManifest.Builder relocated =
        manifest.toBuilder()
            .clearFiles()
            .addAllFiles(Lists.transform(manifest.getFilesList(), backup.layout()::relocateFile));
    if (manifest.hasReplayStateFile()) {
      relocated.setReplayStateFile(backup.layout().relocateFile(manifest.getReplayStateFile()));
    }
    return relocated.build();
  }

  ReplayState readReplayState(CompactedLogEntry entry) {
    try {
      CompactedManifest manifest = backup.readCompactedManifest(entry);
      ReplayState state =
          ReplayState.parseFrom(
              manifest.hasReplayStateFile()
                  ? backup.openFile(manifest.getReplayStateFile()).getFooter().getReplayState()
                  : manifest.getReplayState());
      return state.getLastSegment().isEmpty()
          ? state
          : state.toBuilder()
              .setLastSegment(backup.layout().relocateName(state.getLastSegment()))
              .build();
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedObjectException(
          entry.getManifestName(), "has a malformed replay state: " + e.getMessage());
    }
  }

  private FileFooter readManifest(String name, Predicate<FileMetadata> isExpected) {
    FileMetadata file =
        BlockFileReader.download(backup.store(), name, backup.encryption()).getMetadata();
    FileFooter footer = file.footer();
    if (!footer.getIncarnation().equals(backup.layout().incarnation().value())
        || !isExpected.test(file)) {
      throw new DamagedObjectException(name, "is not the manifest that the backup names");
    }
    return footer;
  }
}
