package io.tidemark.cli.keyset;

import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.cli.backup.BackupOptions;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.storage.ObjectStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code keyset retire}. */
@Command(
    name = "retire",
    description =
        "Forbid every incarnation of a task to encrypt with a key, permanently. Stored objects still need it.",
    footer = "  tidemark keyset retire 1839204417 --storage s3://backups/prod --task payments")
final class KeysetRetireCommand extends BaseCommand {
  @Parameters(paramLabel = "KEY", description = "The ID that 'keyset list' shows.")
  private long keyId;

  @Mixin private BackupOptions backupOptions;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      KeyRecordStore records = KeysetCommand.openKeyRecord(store, backupOptions);
      records.retireKey(new KeyId(keyId));
      var result = KeysetCommand.KeyChange.of(records, new KeyId(keyId));
      printResult(
          result,
          "Task '%s' has retired key %d, and writers stop using it within a minute. Keep the key until 'keyset list' then shows no objects for it."
              .formatted(records.layout().task(), keyId));
    }
  }
}
