package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.catalog.Backup;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Kills a writer during a replacement, on storage that then deletes the object with its previous
 * content, as an unversioned MinIO with several servers does.
 */
class KilledReplacementTest extends MaintenanceFixture {
  /** Expected to fail: the window has no second object, so readers need a repair. */
  @Test
  void knownIssueKilledCompactorLosesTheWindow() {
    source.runWorkload(13, 2);
    compactLog();
    source.runWorkload(3, 2);
    Backup backup =
        Backup.open(
            killAtReplacement(source.layout.getWindowName()), source.layout, source.encryption);
    assertThatThrownBy(() -> createMaintainer().compactLog(backup))
        .isInstanceOf(ProcessKilledException.class);

    Throwable failure = catchThrowable(source::openBackup);

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("window is missing");
  }

  /** Expected to fail: the key record has no second object. */
  @Test
  void knownIssueKilledCoordinatorLosesTheKeyRecord() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Keyset keyset = Encryption.load(keysetFile).findKeyset().orElseThrow();
    var records = new KeyRecordStore(store, source.layout);
    records.createRecord(keyset);
    KeyId firstKeyId = keyset.getPrimaryKeyId();
    Keysets.rotateKeyset(keysetFile);
    records.addKey(Encryption.load(keysetFile).findKeyset().orElseThrow());
    var killed =
        new KeyRecordStore(killAtReplacement(source.layout.getKeyRecordName()), source.layout);
    assertThatThrownBy(() -> killed.retireKey(firstKeyId))
        .isInstanceOf(ProcessKilledException.class);

    assertThatThrownBy(() -> assertThat(records.readRecord()).as("the key record").isPresent())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the key record");
  }

  private ObjectStore killAtReplacement(String name) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals("replaceObject") && arguments[0].equals(name)) {
            store.deleteObjects(List.of(name));
            throw new ProcessKilledException();
          }
          return method.getName().equals("mayReplaceMissingObjects")
              ? true
              : method.invoke(store, arguments);
        });
  }
}
