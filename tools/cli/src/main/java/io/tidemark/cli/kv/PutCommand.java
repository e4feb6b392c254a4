package io.tidemark.cli.kv;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.cli.option.EncodingOption;
import io.tidemark.client.TidemarkClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kv put}. */
@Command(
    name = "put",
    description = "Set the value of a key.",
    footer = {"  tidemark kv put user/42 Ada", "  tidemark kv put --encoding hex 00ff cafe"})
final class PutCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "KEY", description = "1 to 4,096 bytes.")
  private String key;

  @Parameters(index = "1", paramLabel = "VALUE", description = "0 bytes to 1 MiB.")
  private String value;

  @Mixin private EncodingOption encodingOption;

  @Override
  void executeWithClient(TidemarkClient client) {
    Key parsedKey = encodingOption.getEncoding().parseKey(key);
    ByteString parsedValue = ByteString.copyFrom(encodingOption.getEncoding().parseBytes(value));
    printCommit(
        client.runTransaction(
            transaction -> {
              transaction.markBlind();
              transaction.put(parsedKey, parsedValue);
            }));
  }
}
