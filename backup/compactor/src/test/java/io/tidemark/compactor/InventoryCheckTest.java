package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.archive.window.StoredVerification;
import io.tidemark.catalog.Backup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InventoryCheckTest extends MaintenanceFixture {
  private final DamageReports reports = new DamageReports(store, source.layout);
  private MaintenanceSchedule schedule;

  @BeforeEach
  void createVerifiedBackup() {
    schedule = createSchedule(Duration.ZERO);
    source.runWorkload(12, 2);
    compactLog();
    runStep(MaintenanceStep.VERIFICATION);
    runStep(MaintenanceStep.INVENTORY);
  }

  @Test
  void nextPassReportsEachLostOrTruncatedObjectUntilItReturns() {
    List<String> names =
        new ArrayList<>(source.listNames(source.layout.getSnapshotRootDirectory()));
    names.addAll(source.listNames(source.layout.getCompactedRootDirectory()));
    assertThat(names)
        .anyMatch(name -> name.endsWith(".snapshot"))
        .anyMatch(name -> name.endsWith(".compacted"));

    for (String name : names) {
      byte[] content = readObject(name);
      for (byte[] replacement : new byte[][] {null, new byte[3]}) {
        overwriteObject(name, replacement);
        assertThatThrownBy(() -> runStep(MaintenanceStep.INVENTORY))
            .isInstanceOf(DamagedBackupException.class);
        assertThat(reports.describeDamage().orElseThrow()).contains(name);

        overwriteObject(name, content);
        runStep(MaintenanceStep.INVENTORY);
        assertThat(reports.describeDamage()).isEmpty();
      }
    }
  }

  @Test
  void verifiedTimeStaysWhileTheLatestTimeIsNotRestorable() {
    var verification = new StoredVerification(store, source.layout);
    long verifiedTs = verification.readVerifiedTs().orElseThrow();
    String name =
        source
            .listNames(source.layout.getSnapshotDataDirectory(AgentWrittenBackup.START_TS))
            .getFirst();
    byte[] content = readObject(name);
    source.runWorkload(6, 2);
    compactLog();
    overwriteObject(name, null);

    assertThatThrownBy(() -> runStep(MaintenanceStep.INVENTORY)).hasMessageContaining(name);
    runStep(MaintenanceStep.VERIFICATION);
    assertThat(verification.readVerifiedTs()).contains(verifiedTs);

    overwriteObject(name, content);
    runStep(MaintenanceStep.INVENTORY);
    runStep(MaintenanceStep.VERIFICATION);
    assertThat(verification.readVerifiedTs().orElseThrow()).isGreaterThan(verifiedTs);
  }

  @Test
  void passReadsOnlyTheManifestsOfNewLogs() {
    List<String> oldNames = source.listNames(source.layout.getCompactedRootDirectory());
    source.runWorkload(6, 2);
    compactLog();
    var observed = new ObservedObjectStore(store);
    Backup backup = Backup.open(observed, source.layout, Encryption.NONE);
    observed.readNames.clear();

    MaintenanceStep.INVENTORY.runAndReport(
        schedule, () -> backup, reports, /* isEncrypted= */ false);

    assertThat(observed.readNames)
        .isNotEmpty()
        .allMatch(name -> name.startsWith(source.layout.getCompactedRootDirectory()))
        .doesNotContainAnyElementsOf(oldNames);
  }

  @Test
  void reportsALostSegmentOfAParentThatNothingCompacts() {
    source.runWorkload(3, 2);
    List<String> segments = source.listNames(source.layout.getLogDirectory());
    source = source.continueBackup(source.openBackup().getCheckpointTs());
    source.runWorkload(2, 2);
    var check = new InventoryCheck(INTERVAL);
    var _ = check.checkLatestTime(source.openBackup());

    overwriteObject(segments.getLast(), null);

    assertThatThrownBy(() -> check.checkLatestTime(source.openBackup()))
        .isInstanceOf(DamagedBackupException.class);
  }

  private void runStep(MaintenanceStep step) {
    step.runAndReport(schedule, source::openBackup, reports, /* isEncrypted= */ false);
  }
}
