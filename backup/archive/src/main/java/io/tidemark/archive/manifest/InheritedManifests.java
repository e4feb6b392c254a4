package io.tidemark.archive.manifest;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectStore;
import java.util.function.Predicate;

/** Seals the base manifest of a continued incarnation, which has no files. */
public final class InheritedManifests {
  private InheritedManifests() {}

  /**
   * Seals a manifest that names {@code parent}. With encryption, the key record or the registry has
   * to authenticate that parent, because anyone who can write to storage can edit a checkpoint.
   *
   * @param isRegisteredParent tests a link against the cluster's record of the restore. A restore
   *     of release 0.5.0 has left no link in the key record.
   * @throws DamagedBackupException if the parent is not authentic
   */
  public static SealedFile sealManifest(
      KeyRecordStore records,
      Encryption encryption,
      ParentLink parent,
      long snapshotTs,
      KeyRanges ranges,
      Predicate<ParentLink> isRegisteredParent) {
    BlockFileWriter writer =
        new WriteKeySelector(records::store, records.layout(), encryption).createWriter();
    boolean isAuthentic =
        encryption
            .findKeyset()
            .map(
                keyset ->
                    records.isParentLinkAuthentic(keyset, parent)
                        || (isRegisteredParent.test(parent)
                            && isRangeFlagAuthentic(records, keyset, parent, ranges)))
            .orElse(true);
    if (!isAuthentic) {
      throw new DamagedBackupException(
          "%s names parent %s, which neither %s nor a restore in the task registry authenticates; put the original checkpoint back, or remove the task and start a new one"
              .formatted(
                  records.layout().getCheckpointName(),
                  parent.incarnation(),
                  records.layout().getKeyRecordName()));
    }
    var manifest =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(snapshotTs)
            .addAllTaskRanges(ranges.toMessages())
            .setParent(parent.toMessage());
    return writer.sealFile(FileFooter.newBuilder().setManifest(manifest));
  }

  /**
   * The registry lacks {@link ParentLink#hasAllRanges}. If that is wrongly true, commands choose a
   * child of some ranges in place of its parent. The parent's encrypted manifest decides.
   */
  private static boolean isRangeFlagAuthentic(
      KeyRecordStore records, Keyset keyset, ParentLink link, KeyRanges childRanges) {
    if (!link.hasAllRanges() || childRanges.equals(KeyRanges.ALL)) {
      return true;
    }
    ObjectStore store = records.store();
    var parent = new BackupLayout(records.layout().task(), link.incarnation());
    return StoredWindow.readWindow(store, parent).stream()
        .flatMap(stored -> stored.window().getSnapshotsList().reversed().stream())
        .filter(snapshot -> snapshot.getSnapshotTs() <= link.restoredTs())
        .findFirst()
        .map(snapshot -> BlockFileReader.download(store, snapshot.getManifestName(), keyset))
        .map(BlockFileReader::getFooter)
        .filter(footer -> footer.getIncarnation().equals(link.incarnation().value()))
        .filter(FileFooter::hasManifest)
        .map(footer -> KeyRanges.fromMessages(footer.getManifest().getTaskRangesList()))
        .filter(childRanges::equals)
        .isPresent();
  }
}
