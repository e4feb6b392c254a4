package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Garbage collection has to end, in bounded heap. */
class GarbageCollectionTest extends MaintenanceFixture {
  /** MinIO lists a directory of a versioned bucket until its versions have expired. */
  @Test
  void directoryWithoutObjectsIsNotRetiredAgain() {
    source.runWorkload(12, 2);
    Set<String> listedNames = new TreeSet<>();
    ObjectStore versioned =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("listDirectories")) {
                return method.invoke(store, arguments);
              }
              String parent = (String) arguments[0];
              store.listDirectories(parent).forEach(name -> listedNames.add(parent + name));
              return listedNames.stream()
                  .filter(name -> name.startsWith(parent) && name.indexOf('/', parent.length()) < 0)
                  .map(name -> name.substring(parent.length()))
                  .toList();
            });
    Backup backup = Backup.open(versioned, source.layout, Encryption.NONE);
    createMaintainer().collectGarbage(createMaintainer().truncateWindow(backup, getTimestamp(12)));
    String abandoned =
        source.layout.generateCompactedLogDirectory(getTimestamp(6), getTimestamp(7));
    store.putImmutable(abandoned + "unfinished.compacted", new byte[1]);

    Backup result = BackupMaintainer.retireAbandonedDirectories(BackupWrites.reopenBackup(backup));

    assertThat(result.window().getRetirementsList())
        .extracting(Retirement::getDirectory)
        .containsExactly(abandoned);
  }

  @Test
  void truncationGivesUpALostFileOfTheLastLog() {
    source.runWorkload(4, 2);
    Backup backup =
        createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
    overwriteObject(
        backup.readCompactedManifest(backup.window().getCompactedLogs(0)).getFiles(0).getName(),
        null);
    assertThatThrownBy(this::compactLog).isInstanceOf(DamagedObjectException.class);

    createMaintainer()
        .collectGarbage(
            createMaintainer().truncateWindow(source.openBackup(), backup.getCheckpointTs()));

    assertThat(source.openBackup().window().getRetirementsList()).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void checkOfAFileWithLargeValuesLimitsEachRequestByBytes() {
    var writer = new BlockFileWriter(source.layout.incarnation(), Encryption.NONE);
    var random = new Random(1);
    for (int index = 10; index < 26; index++) {
      byte[] value = new byte[1 << 20];
      random.nextBytes(value);
      writer.addChange(
          new Change(Key.ofUtf8("key" + index), getTimestamp(1), ByteString.copyFrom(value)));
    }
    source.runWorkload(1, 1);
    FileReference file =
        BackupWrites.uploadFile(
            source.openBackup(),
            source.layout.generateSnapshotFileName(AgentWrittenBackup.START_TS),
            writer.sealSnapshotFile(getTimestamp(1), KeyRanges.ALL));
    var requestBytes = new LongSummaryStatistics();
    ObjectStore measured =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("getRange")) {
                requestBytes.accept((int) arguments[2]);
              }
              return method.invoke(store, arguments);
            });

    new StoredFileOperations(SortResources.forProcess(), 1 << 20)
        .checkFile(Backup.open(measured, source.layout, Encryption.NONE), file);

    assertThat(requestBytes.getSum()).isGreaterThanOrEqualTo(file.getSizeBytes());
    assertThat(requestBytes.getMax()).isLessThan(6 << 20);
  }
}
