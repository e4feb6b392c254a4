package io.tidemark.cli.keyset;

import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.cli.backup.BackupOptions;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import picocli.CommandLine.Command;

/** The {@code keyset} command group. */
@Command(
    name = "keyset",
    description = "Manage the keys of encrypted backups.",
    subcommands = {
      KeysetCreateCommand.class,
      KeysetRotateCommand.class,
      KeysetRewrapCommand.class,
      KeysetAddCommand.class,
      KeysetListCommand.class,
      KeysetRetireCommand.class
    })
public final class KeysetCommand {
  static final String KMS_HELP =
      "A key that wraps the keyset: aws-kms://KEY_ARN or hcvault://HOST:PORT/transit/keys/NAME. Repeatable; any one of them opens the file.";

  record Result(Path keysetFile, long primaryKeyId) {
    static Result of(Path keysetFile, int keyId) {
      return new Result(keysetFile.toAbsolutePath(), Integer.toUnsignedLong(keyId));
    }
  }

  record KeyChange(String incarnation, long keyId) {
    static KeyChange of(KeyRecordStore records, KeyId keyId) {
      return new KeyChange(records.layout().incarnation().value(), keyId.value());
    }
  }

  static KeyRecordStore openKeyRecord(ObjectStore store, BackupOptions options) {
    BackupLayout layout = options.createSelector(store).selectForKeys();
    if (!new BackupCatalog(store).readCheckpoint(layout).task().encrypted()) {
      throw new InvalidInputException(
          "incarnation %s of task '%s' is not encrypted"
              .formatted(layout.incarnation(), layout.task()));
    }
    return new KeyRecordStore(store, layout);
  }
}
