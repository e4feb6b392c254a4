package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.window.DamageReports;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MaintenanceStepTest extends MaintenanceFixture {
  private final DamageReports reports = new DamageReports(store, source.layout);

  @Test
  void damageIsReportedUntilTheStepThatMetItSucceeds() {
    source.runWorkload(6, 2);
    String segment = source.listNames(source.layout.getLogDirectory()).get(2);
    byte[] content = readObject(segment);
    overwriteObject(segment, new byte[100]);

    assertThatThrownBy(() -> runStep(MaintenanceStep.LOG, /* isEncrypted= */ false))
        .isInstanceOf(DamagedBackupException.class);
    runStep(MaintenanceStep.DELETION, /* isEncrypted= */ false);
    assertThat(reports.describeDamage().orElseThrow()).contains(segment);

    overwriteObject(segment, content);
    runStep(MaintenanceStep.LOG, /* isEncrypted= */ false);
    assertThat(reports.describeDamage()).isEmpty();
  }

  @Test
  void reportOfAnEncryptedTaskQuotesNoKey() {
    source.runWorkload(6, 2);
    overwriteObject(source.listNames(source.layout.getLogDirectory()).get(3), null);

    assertThatThrownBy(() -> runStep(MaintenanceStep.LOG, /* isEncrypted= */ true))
        .hasMessageContaining("m..");
    assertThat(reports.describeDamage().orElseThrow()).contains("verify").doesNotContain("m..");
  }

  @Test
  void snapshotStepKeepsFailingWhileAnOlderSnapshotLacksAFile() {
    source.runWorkload(2, 2);
    compactLog();
    createMaintainer().addSnapshot(source.openBackup());
    String directoryName = source.layout.getSnapshotDataDirectory(AgentWrittenBackup.START_TS);
    overwriteObject(source.listNames(directoryName).getFirst(), null);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> runStep(MaintenanceStep.SNAPSHOT, /* isEncrypted= */ false))
          .hasMessageContaining(directoryName);
    }
    assertThat(reports.describeDamage().orElseThrow()).contains(directoryName);
  }

  private void runStep(MaintenanceStep step, boolean isEncrypted) {
    step.runAndReport(createSchedule(Duration.ZERO), source::openBackup, reports, isEncrypted);
  }
}
