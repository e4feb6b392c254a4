package io.tidemark.catalog;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.StoredManifest;
import java.util.Optional;

/** Opens the parent of a continued backup, after checking the link to it. */
record ParentAuthenticator(Backup backup) {
  Backup openParent() {
    ParentLink link = backup.getParentLink();
    findBaseManifest().ifPresent(base -> checkParentLink(link, base));
    Backup parent =
        backup
            .pinnedParent()
            .orElseGet(
                () ->
                    Backup.open(
                        backup.store(),
                        new BackupLayout(backup.layout().task(), link.incarnation()),
                        backup.encryption()));
    if (link.restoredTs() < parent.getEarliestTs()
        || link.restoredTs() > parent.getCheckpointTs()) {
      throw new DamagedBackupException(
          "incarnation %s continues incarnation %s from %s, which is outside that window, from %s to %s"
              .formatted(
                  backup.layout().incarnation(),
                  link.incarnation(),
                  Timestamps.format(link.restoredTs()),
                  Timestamps.format(parent.getEarliestTs()),
                  Timestamps.format(parent.getCheckpointTs())));
    }
    return parent;
  }

  /** Only a reader with a keyset requires the manifest, because only it can authenticate it. */
  private Optional<StoredManifest> findBaseManifest() {
    if (backup.checkpoint().task().encrypted() && !backup.encryption().isEnabled()) {
      return Optional.empty();
    }
    try {
      return Optional.of(backup.readSnapshotManifest(backup.window().getSnapshots(0)));
    } catch (DamagedObjectException e) {
      if (backup.encryption().isEnabled()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** The checkpoint may have been edited or rebuilt, so the base manifest has to agree with it. */
  private void checkParentLink(ParentLink link, StoredManifest base) {
    ParentLink authentic = base.findParent().orElse(link);
    if (base.hasFiles()
        || !authentic.incarnation().equals(link.incarnation())
        || authentic.restoredTs() != link.restoredTs()
        || (link.hasAllRanges() && !authentic.hasAllRanges())) {
      throw new DamagedObjectException(
          backup.layout().getCheckpointName(),
          "names parent %s at %s, which contradicts the manifest %s"
              .formatted(
                  link.incarnation(),
                  Timestamps.format(link.restoredTs()),
                  backup.window().getSnapshots(0).getManifestName()));
    }
  }
}
