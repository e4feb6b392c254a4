package io.tidemark.cli.keyset;

import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.BaseCommand;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code keyset rotate}. */
@Command(
    name = "rotate",
    description = "Add a new primary key to a keyset. Earlier keys remain for decryption.",
    footer = "  tidemark keyset rotate /etc/tidemark/payments.keyset.json")
final class KeysetRotateCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "The keyset to replace atomically.")
  private Path keysetFile;

  @Override
  protected void execute() {
    var result = KeysetCommand.Result.of(keysetFile, Keysets.rotateKeyset(keysetFile));
    printResult(
        result,
        "Key %d is now the primary key of %s. Update the copy outside the cluster, run 'keyset add' for each task that uses it, then update the servers."
            .formatted(result.primaryKeyId(), result.keysetFile()));
  }
}
