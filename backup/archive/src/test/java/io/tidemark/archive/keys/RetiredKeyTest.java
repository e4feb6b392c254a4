package io.tidemark.archive.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A retired key stays retired for every incarnation of the task name, and for their copies. */
class RetiredKeyTest {
  private static final TaskName TASK = new TaskName("payments");

  @TempDir private Path directory;
  @AutoClose private ObjectStore store;
  @AutoClose private ObjectStore copyStore;
  private KeyRecordStore first;
  private KeyRecordStore second;
  private Keyset original;
  private Keyset rotated;

  @BeforeEach
  void rotateKeyOfFirstIncarnation() throws IOException {
    store = ObjectStores.open("file://" + Files.createDirectory(directory.resolve("source")));
    copyStore = ObjectStores.open("file://" + Files.createDirectory(directory.resolve("copy")));
    Keysets.createKeyset(directory.resolve("original"));
    Keysets.rotateKeyset(Files.copy(directory.resolve("original"), directory.resolve("rotated")));
    original = Encryption.load(directory.resolve("original")).findKeyset().orElseThrow();
    rotated = Encryption.load(directory.resolve("rotated")).findKeyset().orElseThrow();
    first = openRecords(store, "first");
    second = openRecords(store, "second");
    first.createRecord(original);
    first.addKey(rotated);
  }

  @Test
  void newIncarnationIsRefusedAndLeavesNoObject() {
    first.retireKey(original.getPrimaryKeyId());
    var link = new ParentLink(first.layout().incarnation(), 5, /* hasAllRanges= */ true);

    assertRefused(() -> second.createRecord(original));
    assertRefused(() -> second.createRecord(original, link));

    assertThat(store.listDirectories(TASK + "/")).containsExactly("first");
  }

  @Test
  void anotherTaskNameMayUseTheKey() {
    first.retireKey(original.getPrimaryKeyId());
    var other =
        new KeyRecordStore(
            store, new BackupLayout(new TaskName("payments-2"), new IncarnationId("a")));

    other.createRecord(original);

    assertThat(listPermittedKeyIds(other)).containsExactly(original.getPrimaryKeyId());
  }

  @Test
  void keyCannotBeAddedAgainToAnyIncarnation() {
    first.retireKey(original.getPrimaryKeyId());
    second.createRecord(rotated);

    for (KeyRecordStore records : List.of(first, second)) {
      assertRefused(() -> records.addKey(rotated.withPrimaryKey(original.getPrimaryKeyId())));
      assertThat(listPermittedKeyIds(records)).containsExactly(rotated.getPrimaryKeyId());
    }
  }

  @Test
  void retirementOfRelease060CountsForTheTaskName() {
    second.createRecord(rotated);
    retireOriginalKeyInOneRecord(first);

    assertRefused(() -> second.addKey(rotated.withPrimaryKey(original.getPrimaryKeyId())));
    assertRefused(() -> openRecords(store, "third").createRecord(original));
  }

  @Test
  void retirementOutlivesTheIncarnationThatRecordedIt() {
    first.retireKey(original.getPrimaryKeyId());
    second.createRecord(rotated);

    store.deleteObjects(List.of(first.layout().getKeyRecordName()));

    assertRefused(() -> openRecords(store, "third").createRecord(original));
  }

  @Test
  void restoredRecordKeepsTheKeyRetired() {
    first.retireKey(original.getPrimaryKeyId());
    createCheckpoint(second);

    second.restoreRecord(original);

    assertThat(listPermittedKeyIds(second)).isEmpty();
  }

  @Test
  void retirementReachesARunningIncarnationOnceItHasAnotherKey() {
    second.createRecord(original);
    createCheckpoint(second);
    assertThatThrownBy(() -> first.retireKey(original.getPrimaryKeyId()))
        .hasMessageContaining("the only key that incarnation second");
    assertThat(listPermittedKeyIds(first)).contains(original.getPrimaryKeyId());
    second.addKey(rotated);

    first.retireKey(original.getPrimaryKeyId());

    assertThat(listPermittedKeyIds(second)).containsExactly(rotated.getPrimaryKeyId());
  }

  @Test
  void startThatLeftNoCheckpointDoesNotPreventARetirement() {
    second.createRecord(original);

    first.retireKey(original.getPrimaryKeyId());

    assertThat(listPermittedKeyIds(second)).isEmpty();
  }

  @Test
  void startThatARetirementOvertakesIsRefused() {
    ObjectStore delayed =
        interceptFirstCall("createObject", () -> first.retireKey(original.getPrimaryKeyId()));

    assertRefused(() -> openRecords(delayed, "second").createRecord(original));

    assertThat(listPermittedKeyIds(second)).isEmpty();
  }

  @Test
  void retirementReachesAStartThatOvertakesIt() {
    ObjectStore delayed = interceptFirstCall("replaceObject", () -> second.createRecord(original));

    openRecords(delayed, "first").retireKey(original.getPrimaryKeyId());

    assertThat(listPermittedKeyIds(second)).isEmpty();
  }

  @Test
  void additionThatARetirementOvertakesRevivesNothing() {
    ObjectStore delayed =
        interceptFirstCall("listObjects", () -> first.retireKey(rotated.getPrimaryKeyId()));

    assertThatThrownBy(() -> openRecords(delayed, "first").addKey(rotated))
        .hasMessageContaining("has retired key " + rotated.getPrimaryKeyId());

    assertThat(listPermittedKeyIds(first)).containsExactly(original.getPrimaryKeyId());
  }

  @Test
  void damagedRecordPermitsNoNewIncarnation() throws IOException {
    Files.write(
        directory.resolve("source").resolve(first.layout().getKeyRecordName()), new byte[99]);

    assertThatThrownBy(() -> second.createRecord(rotated))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(first.layout().getKeyRecordName(), "or delete it");
  }

  @Test
  void copyGetsTheRetiredKeysOfAnIncarnationThatItLacks() {
    second.createRecord(rotated);
    retireOriginalKeyInOneRecord(first);

    openRecords(copyStore, "second").copyKeys(second, rotated);

    assertRefused(() -> openRecords(copyStore, "third").createRecord(original));
  }

  @Test
  void copyRetiresTheKeyInItsEarlierIncarnations() {
    KeyRecordStore firstCopy = openRecords(copyStore, "first");
    firstCopy.copyKeys(first, rotated);
    second.createRecord(rotated);
    second.retireKey(original.getPrimaryKeyId());

    openRecords(copyStore, "second").copyKeys(second, rotated);

    assertThat(listPermittedKeyIds(firstCopy)).containsExactly(rotated.getPrimaryKeyId());
  }

  @Test
  void sourceDoesNotReviveAKeyThatItsCopyHasRetired() {
    KeyRecordStore copy = openRecords(copyStore, "first");
    copy.copyKeys(first, rotated);
    copy.retireKey(original.getPrimaryKeyId());

    copy.copyKeys(first, rotated);

    assertThat(listPermittedKeyIds(copy)).containsExactly(rotated.getPrimaryKeyId());
  }

  /** Writes what {@code keyset retire} of release 0.6.0 does. */
  private static void retireOriginalKeyInOneRecord(KeyRecordStore records) {
    records.updateRecord(
        record -> {
          KeyRecord.Builder next = record.toBuilder();
          next.getKeysBuilder(0).setRetired(true);
          return next.build();
        });
  }

  /** Returns a view of the store that runs {@code action} before its first such call. */
  private ObjectStore interceptFirstCall(String methodName, Runnable action) {
    var hasRun = new AtomicBoolean();
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals(methodName) && !hasRun.getAndSet(true)) {
            action.run();
          }
          return method.invoke(store, arguments);
        });
  }

  private void assertRefused(ThrowingCallable command) {
    assertThatThrownBy(command)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("has retired key " + original.getPrimaryKeyId());
  }

  private static List<KeyId> listPermittedKeyIds(KeyRecordStore records) {
    return KeyRecordStore.listPermittedKeyIds(records.readRecord().orElseThrow());
  }

  private static void createCheckpoint(KeyRecordStore records) {
    new CheckpointStore(records.store(), records.layout())
        .createCheckpoint(
            new TaskDescriptor(
                TASK, records.layout().incarnation(), "cluster", 1, Optional.empty(), true));
  }

  private static KeyRecordStore openRecords(ObjectStore location, String incarnation) {
    return new KeyRecordStore(location, new BackupLayout(TASK, new IncarnationId(incarnation)));
  }
}
