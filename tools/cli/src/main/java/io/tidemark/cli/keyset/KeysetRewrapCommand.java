package io.tidemark.cli.keyset;

import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.BaseCommand;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyset rewrap}. */
@Command(
    name = "rewrap",
    description =
        "Wrap a cleartext or wrapped keyset with exactly the given key services. Its keys and the backups stay as they are.",
    footer = {
      "  tidemark keyset rewrap /etc/tidemark/payments.keyset.json \\",
      "      --kms hcvault://vault.example.com:8200/transit/keys/backup"
    })
final class KeysetRewrapCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "The keyset to replace atomically.")
  private Path keysetFile;

  @Option(
      names = "--kms",
      required = true,
      paramLabel = "URI",
      description = KeysetCommand.KMS_HELP)
  private List<String> keyServiceUris;

  @Override
  protected void execute() {
    var result =
        KeysetCommand.Result.of(keysetFile, Keysets.rewrapKeyset(keysetFile, keyServiceUris));
    printResult(
        result,
        "Wrapped %s. Replace its copies on the servers and outside the cluster, which still open as before."
            .formatted(result.keysetFile()));
  }
}
