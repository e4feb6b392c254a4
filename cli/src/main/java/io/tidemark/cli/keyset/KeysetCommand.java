package io.tidemark.cli.keyset;

import java.nio.file.Path;
import picocli.CommandLine.Command;

/** The {@code keyset} command group. */
@Command(
    name = "keyset",
    description = "Manage the keys of encrypted backups.",
    subcommands = {KeysetCreateCommand.class, KeysetRotateCommand.class})
public final class KeysetCommand {
  record Result(Path keysetFile, long primaryKeyId) {
    static Result of(Path keysetFile, int keyId) {
      return new Result(keysetFile.toAbsolutePath(), Integer.toUnsignedLong(keyId));
    }
  }
}
