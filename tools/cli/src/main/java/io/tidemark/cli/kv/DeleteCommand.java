package io.tidemark.cli.kv;

import io.tidemark.api.Key;
import io.tidemark.cli.option.EncodingOption;
import io.tidemark.client.TidemarkClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kv delete}. */
@Command(
    name = "delete",
    description = "Delete a key. Succeeds also if the key does not exist.",
    footer = "  tidemark kv delete user/42")
final class DeleteCommand extends ClientCommand {
  @Parameters(paramLabel = "KEY", description = "The key to delete.")
  private String key;

  @Mixin private EncodingOption encodingOption;

  @Override
  void executeWithClient(TidemarkClient client) {
    Key parsedKey = encodingOption.getEncoding().parseKey(key);
    printCommit(
        client.runTransaction(
            transaction -> {
              transaction.markBlind();
              transaction.delete(parsedKey);
            }));
  }
}
