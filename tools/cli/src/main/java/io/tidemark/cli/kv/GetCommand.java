package io.tidemark.cli.kv;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.option.Encoding;
import io.tidemark.cli.option.EncodingOption;
import io.tidemark.client.TidemarkClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code kv get}. */
@Command(
    name = "get",
    description = "Print the value of a key. Exit with status 1 if the key does not exist.",
    footer = {"  tidemark kv get user/42", "  tidemark kv get --encoding hex --at -30s 00ff"})
final class GetCommand extends ClientCommand {
  @Parameters(paramLabel = "KEY", description = "The key to read.")
  private String key;

  @Mixin private ReadTimeOption at;
  @Mixin private EncodingOption encodingOption;

  @Override
  void executeWithClient(TidemarkClient client) {
    record Result(String key, @Nullable String value) {}
    Encoding encoding = encodingOption.getEncoding();
    Key parsedKey = encoding.parseKey(key);
    Optional<ByteString> value = at.openSnapshot(client).get(parsedKey);
    if (value.isEmpty()) {
      if (isJson()) {
        printJsonLine(new Result(key, null));
      }
      throw new TidemarkException("key '" + key + "' does not exist");
    }
    String text = encoding.formatValue(value.get());
    printResult(new Result(key, text), text);
  }
}
