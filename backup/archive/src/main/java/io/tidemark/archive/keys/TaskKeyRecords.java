package io.tidemark.archive.keys;

import static io.tidemark.archive.keys.KeyRecordStore.getKeyId;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.archive.proto.RecordedKey;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.storage.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The key records of all incarnations of one task name, as one read has found them. A key that any
 * of them has retired is retired for the name.
 *
 * <p>Whoever permits or retires a key first writes one record, and then reads all. Of a concurrent
 * permission and retirement, at least one therefore sees the other.
 */
public final class TaskKeyRecords {
  private static final int MAX_CONCURRENT_READS = 16;

  private final TaskName task;

  /** Omits the incarnations that record no key. Their writers infer the keys from their objects. */
  private final Map<KeyRecordStore, KeyRecord> records = new LinkedHashMap<>();

  private TaskKeyRecords(TaskName task) {
    this.task = task;
  }

  /**
   * Reads the records of {@code task}.
   *
   * @throws InvalidInputException if one is damaged, because it may have retired any key
   */
  public static TaskKeyRecords readRecords(ObjectStore store, TaskName task) {
    List<KeyRecordStore> stores =
        store.listDirectories(task + "/").stream()
            .filter(Names::isValidName)
            .map(name -> new KeyRecordStore(store, new BackupLayout(task, new IncarnationId(name))))
            .toList();
    var result = new TaskKeyRecords(task);
    ConcurrentCalls.mapAll(
            stores, MAX_CONCURRENT_READS, records -> Map.entry(records, readRecord(records)))
        .stream()
        .filter(entry -> entry.getValue().getKeysCount() > 0)
        .forEach(entry -> result.records.put(entry.getKey(), entry.getValue()));
    return result;
  }

  private static KeyRecord readRecord(KeyRecordStore store) {
    try {
      return store.readRecord().orElse(KeyRecord.getDefaultInstance());
    } catch (DamagedObjectException e) {
      throw new InvalidInputException(
          "cannot tell which keys task '%s' has retired: %s; put back an intact version of that object, or delete it and repeat 'tidemark keyset retire'"
              .formatted(store.layout().task(), e.getMessage()),
          e);
    }
  }

  Map<KeyRecordStore, KeyRecord> getRecords() {
    return records;
  }

  SortedMap<KeyId, RecordedKey> getRetiredKeys() {
    SortedMap<KeyId, RecordedKey> retiredKeys = new TreeMap<>();
    records.values().forEach(record -> retiredKeys.putAll(findRetiredKeys(record)));
    return retiredKeys;
  }

  static SortedMap<KeyId, RecordedKey> findRetiredKeys(KeyRecord record) {
    SortedMap<KeyId, RecordedKey> retiredKeys = new TreeMap<>();
    record.getKeysList().stream()
        .filter(RecordedKey::getRetired)
        .forEach(key -> retiredKeys.put(getKeyId(key), key));
    return retiredKeys;
  }

  /** Throws {@link InvalidInputException} if the primary key of {@code keyset} is retired. */
  public void checkPrimaryKey(Keyset keyset) {
    if (getRetiredKeys().containsKey(keyset.getPrimaryKeyId())) {
      throw new InvalidInputException(
          "task '%s' has retired key %s, which is the primary key of %s; use the task's current keyset, or run 'tidemark keyset rotate' on this one"
              .formatted(task, keyset.getPrimaryKeyId(), keyset.getFile()));
    }
  }

  /** Stores {@code retiredKeys} in every record, because a writer reads only its own. */
  void storeRetiredKeys(Map<KeyId, RecordedKey> retiredKeys) {
    records.forEach(
        (store, record) -> {
          if (!addRetiredKeys(record, retiredKeys).equals(record)) {
            store.updateRecord(current -> addRetiredKeys(current, retiredKeys));
          }
        });
  }

  /** Returns {@code record} with {@code retiredKeys} retired, unless it records no key. */
  static KeyRecord addRetiredKeys(KeyRecord record, Map<KeyId, RecordedKey> retiredKeys) {
    if (record.getKeysCount() == 0) {
      return record;
    }
    SortedMap<KeyId, RecordedKey> unrecordedKeys = new TreeMap<>(retiredKeys);
    KeyRecord.Builder next = record.toBuilder();
    for (RecordedKey.Builder key : next.getKeysBuilderList()) {
      if (unrecordedKeys.remove(KeyId.fromBits(key.getKeyId())) != null) {
        key.setRetired(true);
      }
    }
    unrecordedKeys.values().forEach(key -> next.addKeys(key.toBuilder().setRetired(true)));
    return next.build();
  }
}
