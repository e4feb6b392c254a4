package io.tidemark.archive.keys;

import static io.tidemark.archive.keys.TaskKeyRecords.addRetiredKeys;
import static io.tidemark.archive.keys.TaskKeyRecords.findRetiredKeys;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.archive.proto.RecordedKey;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The object that records which keys an encrypted incarnation permits. An incarnation that release
 * 0.4.0 started has none until an owner restores it. Thread-safe; the caller owns {@code store}.
 */
public record KeyRecordStore(ObjectStore store, BackupLayout layout) {
  public Optional<KeyRecord> readRecord() {
    return openObject().readValue();
  }

  /**
   * Permits the first key of an incarnation that has no objects yet.
   *
   * @throws InvalidInputException if the task has retired that key
   */
  public void createRecord(Keyset keyset) {
    permitPrimaryKey(
        keyset, record -> record.getKeysCount() == 0 ? appendPrimaryKey(record, keyset) : record);
  }

  /** Applies {@code transition}, and takes over the retired keys of the other incarnations. */
  private void permitPrimaryKey(Keyset keyset, UnaryOperator<KeyRecord> transition) {
    checkKeyPrefix(keyset);
    TaskKeyRecords before = readTaskRecords();
    before.checkPrimaryKey(keyset);
    updateRecord(record -> applyKeepingRetiredKeys(record, transition, before.getRetiredKeys()));
    TaskKeyRecords after = readTaskRecords();
    updateRecord(record -> addRetiredKeys(record, after.getRetiredKeys()));
    after.checkPrimaryKey(keyset);
  }

  private static KeyRecord applyKeepingRetiredKeys(
      KeyRecord record, UnaryOperator<KeyRecord> transition, Map<KeyId, RecordedKey> retiredKeys) {
    return addRetiredKeys(
        addRetiredKeys(transition.apply(record), findRetiredKeys(record)), retiredKeys);
  }

  private TaskKeyRecords readTaskRecords() {
    return TaskKeyRecords.readRecords(store, layout.task());
  }

  /** As {@link #createRecord(Keyset)}, and authenticates {@code parent} for the child's owner. */
  public void createRecord(Keyset keyset, ParentLink parent) {
    createRecord(keyset);
    updateRecord(
        record ->
            containsParentLink(record, keyset, parent)
                ? record
                : record.toBuilder()
                    .setParentLink(
                        ByteString.copyFrom(
                            keyset.encrypt(
                                parent.toMessage().toByteArray(), getLinkAssociatedData())))
                    .build());
  }

  /**
   * Returns whether a holder of {@code keyset} has created this incarnation with {@code parent}.
   */
  public boolean isParentLinkAuthentic(Keyset keyset, ParentLink parent) {
    return readRecord().filter(record -> containsParentLink(record, keyset, parent)).isPresent();
  }

  private boolean containsParentLink(KeyRecord record, Keyset keyset, ParentLink parent) {
    return keyset
        .tryDecrypt(record.getParentLink().toByteArray(), getLinkAssociatedData())
        .filter(link -> Arrays.equals(link, parent.toMessage().toByteArray()))
        .isPresent();
  }

  private byte[] getLinkAssociatedData() {
    return (layout.incarnation() + "/parent").getBytes(UTF_8);
  }

  /**
   * Creates the object if it is absent, with the keys of the newest objects, or with the primary
   * key of {@code keyset} if there are no objects. A key that another incarnation has retired stays
   * retired.
   *
   * @throws KeysetException if {@code keyset} cannot decrypt those objects
   */
  public void restoreRecord(Keyset keyset) {
    updateRecord(
        record ->
            record.getKeysCount() == 0
                ? addRetiredKeys(
                    inferRecord(keyset).orElseGet(() -> appendPrimaryKey(record, keyset)),
                    readTaskRecords().getRetiredKeys())
                : record);
  }

  /** Returns a record of the keys that the newest objects use, or empty if there are no objects. */
  Optional<KeyRecord> inferRecord(Keyset keyset) {
    return new KeysInUse(store, layout)
        .findKeyIds(keyset)
        .map(
            keyIds -> {
              if (keyIds.isEmpty()) {
                throw new KeysetException(
                    "keyset %s cannot decrypt the newest objects of task '%s'; install the task's keyset"
                        .formatted(keyset.getFile(), layout.task()));
              }
              KeyRecord record = KeyRecord.getDefaultInstance();
              for (KeyId keyId : keyIds) {
                record = appendPrimaryKey(record, keyset.withPrimaryKey(keyId));
              }
              return record;
            });
  }

  /**
   * Permits the primary key of {@code keyset}.
   *
   * @throws KeysetException unless {@code keyset} has every key that a restore can need
   * @throws InvalidInputException if the task has retired that key
   */
  public void addKey(Keyset keyset) {
    Supplier<Set<String>> missingForObjects =
        Suppliers.memoize(() -> new EncryptedObjects(store, layout).listMissingKeys(keyset));
    permitPrimaryKey(
        keyset,
        record -> {
          Set<String> missing = new TreeSet<>(missingForObjects.get());
          streamPermittedKeys(record)
              .filter(key -> !containsKey(keyset, key))
              .forEach(key -> missing.add(getKeyId(key).toString()));
          if (!missing.isEmpty()) {
            throw new KeysetException(
                "%s lacks keys %s, which the backup needs; rotate the task's own keyset"
                    .formatted(keyset.getFile(), missing));
          }
          return permitsPrimaryKey(record, keyset) ? record : appendPrimaryKey(record, keyset);
        });
  }

  /**
   * Permits the keys of {@code keyset} that {@code source} permits, and retires for the task name
   * every key that either storage has retired.
   */
  public void copyKeys(KeyRecordStore source, Keyset keyset) {
    TaskKeyRecords sourceRecords = source.readTaskRecords();
    List<RecordedKey> sourceKeys =
        sourceRecords
            .getRecords()
            .getOrDefault(source, KeyRecord.getDefaultInstance())
            .getKeysList()
            .stream()
            .filter(key -> containsKey(keyset, key))
            .toList();
    List<KeyId> sourceIds = sourceKeys.stream().map(KeyRecordStore::getKeyId).toList();
    UnaryOperator<KeyRecord> replaceKeys =
        record ->
            record.toBuilder()
                .clearKeys()
                .addAllKeys(
                    record.getKeysList().stream()
                        .filter(key -> !sourceIds.contains(getKeyId(key)))
                        .toList())
                .addAllKeys(sourceKeys)
                .build();
    Map<KeyId, RecordedKey> retiredKeys = sourceRecords.getRetiredKeys();
    updateRecord(record -> applyKeepingRetiredKeys(record, replaceKeys, retiredKeys));
    TaskKeyRecords copyRecords = readTaskRecords();
    retiredKeys.putAll(copyRecords.getRetiredKeys());
    copyRecords.storeRetiredKeys(retiredKeys);
  }

  /**
   * Stops permitting a key in every incarnation of the task name, including later ones. The objects
   * that it has encrypted still need it.
   *
   * @throws InvalidInputException if this incarnation, or one that has not ended, has no other key
   */
  public void retireKey(KeyId keyId) {
    TaskKeyRecords before = readTaskRecords();
    RecordedKey key =
        before.getRecords().values().stream()
            .flatMap(record -> record.getKeysList().stream())
            .filter(recorded -> getKeyId(recorded).equals(keyId))
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "task '%s' has no recorded key %s; it permits %s"
                            .formatted(
                                layout.task(),
                                keyId,
                                readRecord()
                                    .map(KeyRecordStore::listPermittedKeyIds)
                                    .orElse(List.of()))));
    before
        .getRecords()
        .forEach(
            (other, record) -> {
              if (permitsOnlyKey(record, keyId) && (other.equals(this) || other.isUnended())) {
                throw other.createOnlyKeyFailure(keyId);
              }
            });
    updateRecord(
        record -> {
          // Another command may have retired the other key meanwhile.
          if (permitsOnlyKey(record, keyId)) {
            throw createOnlyKeyFailure(keyId);
          }
          return addRetiredKeys(record, Map.of(keyId, key));
        });
    before.storeRetiredKeys(Map.of(keyId, key));
    readTaskRecords().storeRetiredKeys(Map.of(keyId, key));
  }

  private static boolean permitsOnlyKey(KeyRecord record, KeyId keyId) {
    return listPermittedKeyIds(record).equals(List.of(keyId));
  }

  private boolean isUnended() {
    try {
      return new CheckpointStore(store, layout).readCheckpoint().getState()
          != CheckpointState.REMOVED;
    } catch (DamagedBackupException _) {
      // A refused start leaves no checkpoint, and a damaged backup must not keep a key in use.
      return false;
    }
  }

  private InvalidInputException createOnlyKeyFailure(KeyId keyId) {
    return new InvalidInputException(
        "key %s is the only key that incarnation %s of task '%s' permits; first add another with 'tidemark keyset add --incarnation %2$s'"
            .formatted(keyId, layout.incarnation(), layout.task()));
  }

  /**
   * Counts the stored objects that each key has encrypted. They include those of the ancestors,
   * which a restore reads with the same keyset. It needs no keyset.
   */
  public KeyCounts countObjectsByKey() {
    return new EncryptedObjects(store, layout)
        .countObjects(readRecord().orElse(KeyRecord.getDefaultInstance()));
  }

  public static KeyId getKeyId(RecordedKey key) {
    return KeyId.fromBits(key.getKeyId());
  }

  static List<KeyId> listPermittedKeyIds(KeyRecord record) {
    return streamPermittedKeys(record).map(KeyRecordStore::getKeyId).toList();
  }

  /** Returns the permitted keys that {@code keyset} has. */
  List<KeyId> listPermittedKeyIds(KeyRecord record, Keyset keyset) {
    return streamPermittedKeys(record)
        .filter(key -> containsKey(keyset, key))
        .map(KeyRecordStore::getKeyId)
        .filter(keyset.listKeyIds()::contains)
        .toList();
  }

  private static Stream<RecordedKey> streamPermittedKeys(KeyRecord record) {
    return record.getKeysList().stream().filter(key -> !key.getRetired());
  }

  boolean permitsPrimaryKey(KeyRecord record, Keyset keyset) {
    return streamPermittedKeys(record)
        .anyMatch(
            key -> getKeyId(key).equals(keyset.getPrimaryKeyId()) && containsKey(keyset, key));
  }

  /** Two keysets can give one ID to different keys, so this tests the key material. */
  private boolean containsKey(Keyset keyset, RecordedKey key) {
    return keyset.tryDecrypt(key.getCheckValue().toByteArray(), getAssociatedData()).isPresent();
  }

  private static void checkKeyPrefix(Keyset keyset) {
    if (!keyset.hasPrimaryKeyPrefix()) {
      throw new InvalidInputException(
          "the primary key of %s has output prefix type RAW, so objects could not name it; run 'tidemark keyset rotate' on the file"
              .formatted(keyset.getFile()));
    }
  }

  private KeyRecord appendPrimaryKey(KeyRecord record, Keyset keyset) {
    KeyId keyId = keyset.getPrimaryKeyId();
    return record.toBuilder()
        .clearKeys()
        .addAllKeys(
            record.getKeysList().stream().filter(key -> !getKeyId(key).equals(keyId)).toList())
        .addKeys(
            RecordedKey.newBuilder()
                .setKeyId((int) keyId.value())
                .setCheckValue(
                    ByteString.copyFrom(keyset.encrypt(new byte[0], getAssociatedData()))))
        .build();
  }

  private byte[] getAssociatedData() {
    return layout.incarnation().value().getBytes(UTF_8);
  }

  /** After a rejection or an unknown outcome, reads the object back and decides again. */
  void updateRecord(UnaryOperator<KeyRecord> transition) {
    openObject()
        .updateValue(
            StateObject.BRIEF_RETRIES,
            stored -> {
              KeyRecord current = stored.orElse(KeyRecord.getDefaultInstance());
              return Optional.of(transition.apply(current)).filter(next -> !next.equals(current));
            });
  }

  private StateObject<KeyRecord> openObject() {
    return new StateObject<>(store, getName(), this::decodeRecord, this::encodeRecord);
  }

  private byte[] encodeRecord(KeyRecord record) {
    return new BlockFileWriter(layout.incarnation(), Encryption.NONE)
        .sealFile(FileFooter.newBuilder().setKeyRecord(record))
        .content();
  }

  private KeyRecord decodeRecord(StoredObject object) {
    FileFooter footer =
        BlockFileReader.decodeObject(store, getName(), object, Encryption.NONE).getFooter();
    if (!footer.hasKeyRecord() || !footer.getIncarnation().equals(layout.incarnation().value())) {
      throw new DamagedObjectException(
          getName(), "is not the key record of incarnation " + layout.incarnation());
    }
    return footer.getKeyRecord();
  }

  private String getName() {
    return layout.getKeyRecordName();
  }
}
