package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The deletion of the segments of a log of two hours, compacted every ten minutes. */
class LogListingTest extends MaintenanceFixture {
  private BackupMaintainer maintainer;
  private AgentWrittenBackup.Upload firstUpload;

  @BeforeEach
  void writeBackup() {
    maintainer =
        source
            .createSchedule(
                new MaintenanceConfig(Duration.ofMinutes(15), Duration.ofDays(1), Duration.ZERO),
                new SortResources(directory, 512 << 10, 2),
                256 << 10)
            .maintainer();
    source.runWorkload(1, 2);
    firstUpload = source.lowGroup.sealSegment();
    source.finishUpload(firstUpload);
    for (int round = 0; round < 12; round++) {
      maintainer.collectGarbage(compactTenMinutes());
    }
  }

  @Test
  void listsOnlyRecentMinutesAndDeletesTheirSegments() {
    compactTenMinutes();
    var observed = new ObservedObjectStore(store);

    maintainer.collectGarbage(Backup.open(observed, source.layout, Encryption.NONE));

    String logDirectory = source.layout.getLogDirectory();
    String oldestPosition =
        source.layout.getLogPosition(source.getNow().minus(Duration.ofMinutes(45)));
    assertThat(observed.listingStarts)
        .filteredOn(start -> start.startsWith(logDirectory))
        .hasSizeBetween(10, 45)
        .allMatch(start -> start.compareTo(oldestPosition) > 0 && start.endsWith("/"));
    assertThat(source.listNames(logDirectory)).hasSizeLessThanOrEqualTo(2);
    source.assertWindowIsExact();
  }

  @Test
  void deletesAVeryLateUploadWhenItsTimeExpires() {
    var _ = maintainer.addSnapshot(source.openBackup());
    long snapshotTs = source.openBackup().getCompactedTs();
    maintainer.collectGarbage(compactTenMinutes());
    source.finishUpload(firstUpload);

    maintainer.collectGarbage(maintainer.truncateWindow(source.openBackup(), snapshotTs));

    assertThat(store.containsObject(firstUpload.name())).isFalse();
    source.assertWindowIsExact();
  }

  private Backup compactTenMinutes() {
    for (int index = 0; index < 2; index++) {
      source.advanceTime(Duration.ofMinutes(5));
      source.runWorkload(1, 2);
    }
    return maintainer.compactLog(source.openBackup());
  }
}
