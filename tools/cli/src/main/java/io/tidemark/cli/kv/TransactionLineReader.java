package io.tidemark.cli.kv;

import io.tidemark.api.InvalidInputException;
import io.tidemark.cli.option.Encoding;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** Reads the input of {@code kv apply}, skipping blank lines. Not thread-safe. */
final class TransactionLineReader {
  private static final ObjectReader JSON_READER =
      Json.MAPPER
          .reader()
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final LineInputStream input;
  private final Encoding encoding;
  private long lineNumber;

  TransactionLineReader(InputStream input, Encoding encoding) {
    this.input = new LineInputStream(input);
    this.encoding = encoding;
  }

  /**
   * Returns the next transaction as soon as its line has ended, or empty at the end of the input.
   *
   * @throws InvalidInputException with the line number, if the line is malformed or over a limit
   */
  Optional<TransactionLine> readLine() throws IOException {
    while (input.startNextLine()) {
      lineNumber++;
      try (JsonParser parser = JSON_READER.createParser(TextFiles.openReader(input))) {
        if (parser.nextToken() != null) {
          return Optional.of(new TransactionLineParser(parser, encoding).parseLine());
        }
      } catch (InvalidInputException e) {
        throw createLineError(e.getMessage(), e);
      } catch (JacksonException e) {
        throw createLineError(
            e.getCause() instanceof CharacterCodingException
                ? "the input is not valid UTF-8"
                : "invalid JSON: " + e.getOriginalMessage(),
            e);
      }
    }
    return Optional.empty();
  }

  private InvalidInputException createLineError(@Nullable String reason, Exception cause) {
    return new InvalidInputException(
        "line %d: %s; this line and the following ones were not applied"
            .formatted(lineNumber, reason),
        cause);
  }
}
