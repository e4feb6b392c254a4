package io.tidemark.cli.keyset;

import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.keys.KeyCounts;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.archive.proto.RecordedKey;
import io.tidemark.cli.backup.BackupOptions;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code keyset list}. */
@Command(
    name = "list",
    description = "List the keys that a backup permits, and how many objects need each.",
    footer = "  tidemark keyset list --storage s3://backups/prod --task payments")
final class KeysetListCommand extends BaseCommand {
  private record KeyUsage(long keyId, String state, long objectCount) {}

  private record Result(String incarnation, List<KeyUsage> keys, long unattributedObjectCount) {}

  @Mixin private BackupOptions backupOptions;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      KeyRecordStore records = KeysetCommand.openKeyRecord(store, backupOptions);
      KeyCounts usage = records.countObjectsByKey();
      Map<KeyId, Long> counts = usage.objectCounts();
      Map<KeyId, String> states = new TreeMap<>();
      counts.keySet().forEach(keyId -> states.put(keyId, "unrecorded"));
      for (RecordedKey key : records.readRecord().map(KeyRecord::getKeysList).orElse(List.of())) {
        states.put(KeyRecordStore.getKeyId(key), key.getRetired() ? "retired" : "permitted");
      }
      List<KeyUsage> keys =
          states.entrySet().stream()
              .map(
                  key ->
                      new KeyUsage(
                          key.getKey().value(),
                          key.getValue(),
                          counts.getOrDefault(key.getKey(), 0L)))
              .toList();
      var table = new TextTable("KEY", "STATE", "OBJECTS");
      keys.forEach(
          key ->
              table.addRow(
                  Long.toString(key.keyId()), key.state(), Long.toString(key.objectCount())));
      if (usage.unattributedCount() > 0) {
        table.addRow("unknown", "any key of type RAW", Long.toString(usage.unattributedCount()));
      }
      printResult(
          new Result(records.layout().incarnation().value(), keys, usage.unattributedCount()),
          table.toString());
    }
  }
}
