package io.tidemark.archive.manifest;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.SnapshotManifest;

/** Seals the base manifest of a continued incarnation, which has no files. */
public final class InheritedManifests {
  private InheritedManifests() {}

  /**
   * Seals a manifest that names {@code parent}. With encryption, the key record has to authenticate
   * that parent, because anyone who can write to storage can edit a checkpoint.
   *
   * @param activeVersion below {@link ProtocolVersion#V3}, a restore of release 0.5.0 may have
   *     created the incarnation, and the manifest then names no parent
   * @throws DamagedBackupException if the parent is not authentic
   */
  public static SealedFile sealManifest(
      KeyRecordStore records,
      Encryption encryption,
      ParentLink parent,
      long snapshotTs,
      KeyRanges ranges,
      ProtocolVersion activeVersion) {
    BlockFileWriter writer =
        new WriteKeySelector(records::store, records.layout(), encryption).createWriter();
    var manifest =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(snapshotTs)
            .addAllTaskRanges(ranges.toMessages());
    if (encryption
        .findKeyset()
        .map(keyset -> records.isParentLinkAuthentic(keyset, parent))
        .orElse(true)) {
      manifest.setParent(parent.toMessage());
    } else if (activeVersion.isAtLeast(ProtocolVersion.V3)) {
      throw new DamagedBackupException(
          "%s names parent %s, which %s does not authenticate: one of them was changed, or a restore of release 0.5.0 wrote them; remove the task and start a new one"
              .formatted(
                  records.layout().getCheckpointName(),
                  parent.incarnation(),
                  records.layout().getKeyRecordName()));
    }
    return writer.sealFile(FileFooter.newBuilder().setManifest(manifest));
  }
}
