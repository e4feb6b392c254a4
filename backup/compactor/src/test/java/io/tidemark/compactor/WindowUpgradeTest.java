package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.catalog.Descendants;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Tags the windows of an encrypted parent and child that clusters of release 0.6.0 wrote. The child
 * has been truncated past its base, which is still in its grace period. Never regenerate the
 * fixtures.
 */
class WindowUpgradeTest extends MaintenanceFixture {
  private static final Path FIXTURES = Path.of("src/test/resources/fixtures").toAbsolutePath();
  private static final BackupLayout PARENT = createLayout("655b2d47-a374-44a9-bc0b-cd023fe17ec3");
  private static final BackupLayout CHILD = createLayout("5f41b442-e28d-3fb0-92cd-bd29af2a4e64");
  private static final long RESTORED_TS = 471744369323147264L;

  private final Encryption keyset = Encryption.load(FIXTURES.resolve("v3-encrypted/keyset.json"));

  @BeforeEach
  void loadBackup() {
    store.url = "s3://backups/prod/";
    store.deleteObjects(source.listNames(""));
    loadFixture("v3-encrypted");
  }

  @Test
  void readerHasEveryTimeAndTheRetention() {
    assertThat(openBackup(PARENT).isWindowTrusted()).isFalse();

    assertBackupsAreWhole();
  }

  @Test
  void compactorTagsTheChildAndItsParent() {
    var _ = createSchedule(Duration.ZERO).runLogStep(openBackup(CHILD));
    assertWindowsAreTagged();

    for (BackupLayout layout : List.of(CHILD, PARENT)) {
      // The tagged window has taken over the retention.
      overwriteObject(layout.getKeyRecordName(), null);
      createMaintainer().collectGarbage(openBackup(layout));
    }

    assertBackupsAreWhole();
  }

  @Test
  void taggedFixtureIsAuthenticOnlyAtItsUrl() {
    loadFixture("v4-window");
    assertWindowsAreTagged();
    assertBackupsAreWhole();

    store.url = "s3://backups/other/";

    assertThat(openBackup(PARENT).isWindowTrusted()).isFalse();
    assertBackupsAreWhole();
  }

  @Test
  void copyInheritsTheRetention() {
    var destination = new InMemoryObjectStore();
    var copier =
        new BackupCopier(
            destination,
            Optional.empty(),
            createSchedule(Duration.ZERO),
            SortResources.forProcess());

    Backup copy = copier.copyBackup(store, CHILD, keyset).copy();

    assertThat(copy.isWindowTrusted()).isTrue();
    assertThat(copy.window().getRetentionMillis()).isEqualTo(Duration.ofDays(7).toMillis());
  }

  @Test
  void deletionNeedsNoTaggedWindow() {
    var parentTerminator = new IncarnationTerminator(store, PARENT, keyset);
    assertThatThrownBy(parentTerminator::deleteIncarnation)
        .hasMessageContaining("continues this backup");

    new IncarnationTerminator(store, CHILD, keyset).deleteIncarnation();
    parentTerminator.deleteIncarnation();

    store.url = "s3://backups/other/";
    assertThatThrownBy(() -> openBackup(PARENT)).isInstanceOf(DeletedBackupException.class);
  }

  private void assertWindowsAreTagged() {
    assertThat(openBackup(CHILD).isWindowTrusted()).isTrue();
    assertThat(openBackup(PARENT).isWindowTrusted()).isTrue();
  }

  private void assertBackupsAreWhole() {
    assertThat(verifyBackup(PARENT)).isEqualTo("0000000000000001b6085398c417680b");
    assertThat(verifyBackup(CHILD)).isEqualTo("0000000000000002495e022dd933a5fa");
    assertThat(openBackup(PARENT).window().getPinsList())
        .containsExactly(Descendants.createPin(CHILD.incarnation(), RESTORED_TS));
    assertThat(Retentions.readMinRetention(openBackup(PARENT))).contains(Duration.ofDays(30));
    assertThat(Retentions.readMinRetention(openBackup(CHILD))).contains(Duration.ofDays(7));
  }

  /** Verifies every time from the start, and returns the checksum at the checkpoint. */
  private String verifyBackup(BackupLayout layout) {
    Backup backup = openBackup(layout);
    assertThat(backup.getEarliestTs()).isEqualTo(backup.checkpoint().task().startTs());
    return new BackupVerifier(VerificationRequest.FULL, SortResources.forProcess())
        .verifyWithChecksum(backup, ScanTotals.EMPTY, _ -> {})
        .checksum()
        .toString();
  }

  private Backup openBackup(BackupLayout layout) {
    return Backup.open(store, layout, keyset);
  }

  private void loadFixture(String name) {
    try (ObjectStore files =
        ObjectStores.open("file://" + FIXTURES.resolve(name).resolve("storage"))) {
      files
          .listObjects("")
          .forEach(
              object ->
                  overwriteObject(
                      object.name(), files.getObject(object.name()).orElseThrow().content()));
    }
  }

  private static BackupLayout createLayout(String incarnation) {
    return new BackupLayout(new TaskName("payments"), new IncarnationId(incarnation));
  }
}
