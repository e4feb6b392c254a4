package io.tidemark.restore.batch;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.VersionedTarget;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.List;

/**
 * The version to which a restore raises an empty {@link VersionedTarget}.
 *
 * @param lastSourceVersion the highest version that the task has published at or after the restored
 *     time. Clients have seen the versions after that time too.
 * @param warnings one for each incarnation whose last version cannot be read
 */
record VersionBump(long lastSourceVersion, List<String> warnings) {
  /** The margin covers the commits that the source made after its last checkpoint. */
  private static final long MIN_MARGIN = 20_000;

  private static final int MARGIN_DIVISOR = 10;

  /** Reads the checkpoint of each incarnation of the task, because a later one knows more. */
  static VersionBump read(RecoveryPoint point, long restoredVersion, SortResources resources) {
    Backup restored = point.backup();
    var catalog = new BackupCatalog(restored.store());
    long lastVersion = restoredVersion;
    List<String> warnings = new ArrayList<>();
    for (BackupLayout layout : catalog.listIncarnations(restored.layout().task())) {
      try {
        if (catalog.readCheckpoint(layout).findCheckpointTs().orElse(0) > point.timestamp()) {
          Backup backup = Backup.open(restored.store(), layout, restored.encryption());
          var reader = new BackupReader(backup, resources);
          lastVersion =
              Math.max(lastVersion, reader.findSourceVersion(backup.getCheckpointTs()).orElse(0));
        }
      } catch (UnavailableException e) {
        throw e;
      } catch (TidemarkException e) {
        warnings.add(
            "the source may have had a higher revision than the target has, because the last one of incarnation %s cannot be read (%s)"
                .formatted(layout.incarnation(), e.getMessage()));
      }
    }
    return new VersionBump(lastVersion, warnings);
  }

  long getMinVersion() {
    return lastSourceVersion + Math.max(MIN_MARGIN, lastSourceVersion / MARGIN_DIVISOR);
  }
}
