package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies a child whose parent is damaged. */
class AncestorCopyTest extends MaintenanceFixture {
  private InMemoryObjectStore destination = new InMemoryObjectStore();

  /** The parent has snapshots at 0 and 10 s, four compacted logs, and segments from 20 to 24 s. */
  @BeforeEach
  void writeParent() {
    source.runWorkload(24, 2);
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(
        maintainer.addSnapshot(
            maintainer.compactLog(source.openBackup(), getTimestamp(20)), getTimestamp(10)));
    new IncarnationTerminator(store, source.layout)
        .closeIncarnation(source.openBackup().checkpoint());
  }

  @Test
  void intactParentIsCopiedWhole() {
    Backup parentCopy = assertChildIsCopied(startChild(12));

    assertThat(parentCopy.getEarliestTs()).isEqualTo(START_TS);
    assertThat(parentCopy.checkpoint()).isEqualTo(source.openBackup().checkpoint());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10, 12, 20, 22})
  void damageAfterTheRestoredTimeOmitsOnlyLaterTimesUntilItIsRepaired(int restoredSecond) {
    AgentWrittenBackup child = startChild(restoredSecond);
    String name = source.listNames(source.layout.getLogDirectory()).getLast();
    byte[] intact = readObject(name);
    overwriteObject(name, new byte[100]);

    assertThat(assertChildIsCopied(child).getEarliestTs()).isEqualTo(START_TS);
    assertThatThrownBy(() -> copyBackup(source, destination))
        .isInstanceOf(DamagedBackupException.class);

    overwriteObject(name, intact);
    Backup parentCopy = copyBackup(source, destination);
    assertThat(parentCopy.checkpoint()).isEqualTo(source.openBackup().checkpoint());
    source.assertWindowIsExact(parentCopy);
  }

  @Test
  void killAfterAnyWriteIsResumedWithDamageBeforeAndAfterTheRestoredTime() {
    AgentWrittenBackup child = startChild(12);
    damageCompactedLog(0);
    damageCompactedLog(3);
    var remainingWrites = new AtomicInteger();
    int killIndex = 0;
    do {
      destination = new InMemoryObjectStore();
      remainingWrites.set(killIndex++);
      ObjectStore faulty = killAfterWrites(destination, remainingWrites);
      try {
        child.assertWindowIsExact(copyBackup(child, faulty));
      } catch (ProcessKilledException _) {
        assertThat(remainingWrites).hasNegativeValue();
      }
      Backup parentCopy = assertChildIsCopied(child);
      assertThat(parentCopy.getEarliestTs()).isEqualTo(getTimestamp(10));
      assertThat(parentCopy.getCheckpointTs()).isEqualTo(getTimestamp(15));
    } while (remainingWrites.get() < 0);
    assertThat(killIndex).isGreaterThan(15);
  }

  @Test
  void parentThatIsTruncatedAtTheRestoredTimeIsCopied() {
    AgentWrittenBackup child = startChild(10);
    BackupMaintainer maintainer = createMaintainer();
    maintainer.collectGarbage(maintainer.truncateWindow(source.openBackup(), getTimestamp(10)));
    damageCompactedLog(1);

    assertThat(assertChildIsCopied(child).getCheckpointTs()).isEqualTo(getTimestamp(15));
  }

  @Test
  void existingCopyOfTheParentKeepsItsCheckpoint() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.empty());
    source.runWorkload(4, 2);
    long copiedTs = copyBackup(source, destination).getCheckpointTs();
    source.runWorkload(2, 2);
    overwriteObject(source.listNames(source.layout.getLogDirectory()).getLast(), null);

    assertThat(assertChildIsCopied(startChild(2)).getCheckpointTs()).isEqualTo(copiedTs);
  }

  @Test
  void damageThatTheChildNeedsFailsTheCopy() {
    AgentWrittenBackup child = startChild(12);
    damageCompactedLog(2);

    assertThatThrownBy(() -> copyBackup(child, destination))
        .isInstanceOf(DamagedBackupException.class);
    assertThatThrownBy(() -> Backup.open(destination, child.layout, Encryption.NONE))
        .hasMessageContaining("is incomplete");
  }

  private AgentWrittenBackup startChild(int restoredSecond) {
    AgentWrittenBackup child = source.continueBackup(getTimestamp(restoredSecond));
    child.runWorkload(2, 2);
    return child;
  }

  private void damageCompactedLog(int logIndex) {
    String manifestName = source.openBackup().window().getCompactedLogs(logIndex).getManifestName();
    source.listNames(StoredDirectory.getDirectoryName(manifestName)).stream()
        .filter(name -> name.endsWith(".compacted"))
        .forEach(name -> overwriteObject(name, new byte[100]));
  }

  /** Returns the copy of the parent. */
  private Backup assertChildIsCopied(AgentWrittenBackup child) {
    Backup copy = copyBackup(child, destination);
    child.assertWindowIsExact(copy);
    Backup parentCopy = copy.openParent();
    source.assertWindowIsExact(parentCopy);
    assertThat(parentCopy.window().getPinsList()).hasSize(1);
    return parentCopy;
  }

  private Backup copyBackup(AgentWrittenBackup backup, ObjectStore target) {
    return new BackupCopier(
            target,
            Optional.empty(),
            createSchedule(Duration.ZERO),
            new SortResources(directory, 1 << 20, 1))
        .copyBackup(store, backup.layout, Encryption.NONE)
        .copy();
  }
}
