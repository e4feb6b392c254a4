package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the relative links of the manual and the journal valid when files or headings change. */
class DocumentationTest {
  private static final Path ROOT_DIRECTORY = Path.of("../..");

  /** Matches the target of an inline link or of a link definition, unless it has a URL scheme. */
  private static final Pattern LINK =
      Pattern.compile(
          "(?:]\\(|^\\[\\w+]: )(?!\\w+:)(?<path>[^)#\\s]*)(?:#(?<anchor>[\\w-]+))?",
          Pattern.MULTILINE);

  @ParameterizedTest
  @MethodSource("listPages")
  void everyLinkResolves(Path page) throws IOException {
    Matcher link = LINK.matcher(Files.readString(page));
    while (link.find()) {
      Path target = link.group("path").isEmpty() ? page : page.resolveSibling(link.group("path"));
      assertThat(target).as("a link in %s", page).exists();
      if (link.group("anchor") != null) {
        assertThat(listAnchors(target)).as("a link in %s", page).contains(link.group("anchor"));
      }
    }
  }

  static List<Path> listPages() throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String directory : List.of("", "docs", "journal")) {
      try (var files = Files.newDirectoryStream(ROOT_DIRECTORY.resolve(directory), "*.md")) {
        files.forEach(pages::add);
      }
    }
    return pages;
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(
            heading ->
                heading
                    .replaceAll("[^\\w -]", "")
                    .strip()
                    .replace(' ', '-')
                    .toLowerCase(Locale.ROOT))
        .toList();
  }
}
