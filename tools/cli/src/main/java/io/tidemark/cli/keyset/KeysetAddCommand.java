package io.tidemark.cli.keyset;

import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.cli.backup.BackupOptions;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code keyset add}. */
@Command(
    name = "add",
    description = "Permit a task to encrypt with the primary key of a rotated keyset.",
    footer =
        "  tidemark keyset add payments.keyset.json --storage s3://backups/prod --task payments")
final class KeysetAddCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "A keyset with every key that the backup needs.")
  private Path keysetFile;

  @Mixin private BackupOptions backupOptions;

  @Override
  protected void execute() {
    Keyset keyset = Encryption.load(keysetFile).findKeyset().orElseThrow();
    try (ObjectStore store = backupOptions.openStore()) {
      KeyRecordStore records = KeysetCommand.openKeyRecord(store, backupOptions);
      records.addKey(keyset);
      var result = KeysetCommand.KeyChange.of(records, keyset.getPrimaryKeyId());
      printResult(
          result,
          "Incarnation %s permits key %d. Now replace the keyset on the compactors and coordinators, then on the nodes."
              .formatted(result.incarnation(), result.keyId()));
    }
  }
}
