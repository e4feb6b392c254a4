package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.cli.command.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.output.BrokenWriter;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Checks the conventions that every command follows. */
class MainTest {
  private static final Pattern EXAMPLE = Pattern.compile("\\btidemark ([^|&;<>#\n]+)");
  private static final Pattern SHELL_WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");

  /** Valid as a number, a timestamp and a name. */
  private static final String SHELL_VARIABLE_VALUE = "471695649174192128";

  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  static Stream<Named<CommandLine>> listExecutableCommands() {
    return listLeaves(Main.createCommandLine())
        .map(command -> Named.of(command.getCommandSpec().qualifiedName(), command));
  }

  @ParameterizedTest
  @MethodSource("listExecutableCommands")
  void helpHasExamplesThatParse(CommandLine command) {
    assertThat(command.getUsageMessage()).contains("--json", "Examples:");
    String footer =
        String.join("\n", command.getCommandSpec().usageMessage().footer())
            .replace("%n", "\n")
            .replaceAll("\\$\\w+", SHELL_VARIABLE_VALUE)
            .replace("\\\n", " ");
    List<String> examples = EXAMPLE.matcher(footer).results().map(match -> match.group(1)).toList();
    assertThat(examples).isNotEmpty();
    examples.forEach(example -> Main.createCommandLine().parseArgs(splitWords(example)));
  }

  @ParameterizedTest
  @CsvSource({
    "cluster, Missing required subcommand",
    "kv get \ufffd, --encoding hex",
    "kv get -hQ3x, Missing required parameter",
    "kv put session -hQ3x, Missing required parameter",
    "kv put session -h, put -- before",
    "kv put --help value, put -- before",
    "cluster stauts, cluster status",
    "cluster up --directory unused --nodes 0, node count must be between 1 and",
    "cluster up --directory unused --timeout 5, duration must be"
  })
  void usageErrorExitsWithStatusTwo(String arguments, String expectedMessage) {
    assertThat(runCommand(new PrintWriter(out), arguments)).isEqualTo(ExitCode.USAGE_ERROR);
    assertThat(err.toString()).startsWith("error: ").contains(expectedMessage);
    assertThat(out.toString()).isEmpty();
  }

  @Test
  void failureIsOneLine() {
    assertThat(runCommand(new PrintWriter(out), "cluster status --directory absent"))
        .isEqualTo(ExitCode.FAILURE);
    assertThat(err.toString()).startsWith("error: ").contains("holds no cluster").hasLineCount(1);
  }

  @Test
  void unwritableOutputIsFailure() {
    assertThat(runCommand(new PrintWriter(BrokenWriter.INSTANCE), "completion"))
        .isEqualTo(ExitCode.FAILURE);
    assertThat(err.toString()).contains("cannot write to standard output");
  }

  @Test
  void completionCoversEveryCommand() {
    assertThat(runCommand(new PrintWriter(out), "completion")).isEqualTo(ExitCode.SUCCESS);
    assertThat(listExecutableCommands())
        .allMatch(
            command ->
                out.toString().contains(command.getName().replaceFirst("tidemark ", "(") + ")"));
  }

  @Test
  void startupTrainingSucceeds() {
    assertThatCode(() -> StartupTraining.main(new String[0])).doesNotThrowAnyException();
  }

  private int runCommand(PrintWriter output, String arguments) {
    return Main.runCommand(output, new PrintWriter(err), splitWords(arguments));
  }

  private static String[] splitWords(String text) {
    return SHELL_WORD
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(word -> word.replaceAll("^['\"]|['\"]$", ""))
        .toArray(String[]::new);
  }

  private static Stream<CommandLine> listLeaves(CommandLine command) {
    return command.getSubcommands().isEmpty()
        ? Stream.of(command)
        : command.getSubcommands().values().stream().flatMap(MainTest::listLeaves);
  }
}
