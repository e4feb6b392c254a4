package io.tidemark.cli.keyset;

import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.BaseCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyset create}. */
@Command(
    name = "create",
    description = "Write a new Tink keyset with one XAES-256-GCM key.",
    footer = "  tidemark keyset create /etc/tidemark/payments.keyset.json")
final class KeysetCreateCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "The file to create. It must not exist.")
  private Path keysetFile;

  @Option(names = "--kms", paramLabel = "URI", description = KeysetCommand.KMS_HELP)
  private List<String> keyServiceUris = new ArrayList<>();

  @Override
  protected void execute() {
    var result =
        KeysetCommand.Result.of(keysetFile, Keysets.createKeyset(keysetFile, keyServiceUris));
    printResult(
        result,
        "Created %s. Keep a copy outside the cluster: nothing is restorable without it."
            .formatted(result.keysetFile()));
  }
}
