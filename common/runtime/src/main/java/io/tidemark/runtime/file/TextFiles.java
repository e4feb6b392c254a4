package io.tidemark.runtime.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.commons.io.input.BOMInputStream;

/** Reads and writes text in strict UTF-8. Input may start with a byte order mark. */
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

  /**
   * Parses each line of {@code file} that is not blank or a {@code #} comment, without surrounding
   * whitespace. An {@link InvalidInputException} of {@code parser} is given the line number.
   */
  public static <T> List<T> parseLines(Path file, Function<String, T> parser) {
    List<T> values = new ArrayList<>();
    List<String> lines = readText(file).lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          values.add(parser.apply(line));
        }
      } catch (InvalidInputException e) {
        throw new InvalidInputException(
            "%s, line %d: %s".formatted(file, index + 1, e.getMessage()), e);
      }
    }
    return values;
  }

  /**
   * Replaces {@code file} atomically and durably with one that only its owner can read, and creates
   * its directory if necessary.
   */
  public static void writeText(Path file, String text) {
    try {
      installText(file, text, Optional.empty());
    } catch (IOException e) {
      throw new TidemarkException("cannot write %s: %s".formatted(file, e), e);
    }
  }

  /**
   * Replaces the text of an existing {@code file} atomically and durably. It keeps the owner and
   * the permissions, and follows a symbolic link.
   */
  public static void replaceText(Path file, String text) {
    try {
      Path target = file.toRealPath();
      var attributes = Files.readAttributes(target, PosixFileAttributes.class);
      installText(target, text, Optional.of(attributes));
    } catch (IOException e) {
      throw new TidemarkException("cannot replace %s: %s".formatted(file, e), e);
    }
  }

  private static void installText(Path file, String text, Optional<PosixFileAttributes> attributes)
      throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
    Path temporaryFile = Files.createTempFile(directory, null, null);
    try {
      Files.write(temporaryFile, text.getBytes(UTF_8));
      if (attributes.isPresent()) {
        var view = Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
        view.setOwner(attributes.get().owner());
        view.setGroup(attributes.get().group());
        view.setPermissions(attributes.get().permissions());
      }
      LocalFiles.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    LocalFiles.syncPath(directory);
  }
}
