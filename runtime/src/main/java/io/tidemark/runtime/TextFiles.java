package io.tidemark.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.apache.commons.io.input.BOMInputStream;

/** Reads text that users supply: strict UTF-8, with or without a byte order mark. */
public final class TextFiles {
  private TextFiles() {}

  /** Returns a reader that throws {@link CharacterCodingException} on invalid UTF-8. */
  public static BufferedReader openReader(InputStream input) throws IOException {
    return new BufferedReader(
        new InputStreamReader(
            BOMInputStream.builder().setInputStream(input).get(), UTF_8.newDecoder()));
  }

  /** Returns the text of {@code file}, or throws {@link InvalidInputException}. */
  public static String readText(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return openReader(input).readAllAsString();
    } catch (IOException e) {
      String reason =
          switch (e) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            case CharacterCodingException _ -> "the file is not valid UTF-8; save it as UTF-8";
            default -> e.getMessage();
          };
      throw new InvalidInputException("cannot read %s: %s".formatted(file, reason), e);
    }
  }
}
