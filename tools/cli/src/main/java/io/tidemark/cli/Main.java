package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.cli.command.StandardOutput;
import io.tidemark.cli.option.Converters;
import io.tidemark.runtime.concurrent.CarrierCompensator;
import io.tidemark.runtime.rpc.EventLoops;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;

/** The entry point of the {@code tidemark} program. */
public final class Main {

  private static final String REPLACEMENT_CHARACTER = "\ufffd";

  private Main() {}

  public static void main(String[] arguments) {
    var _ = CarrierCompensator.start();
    int exitCode =
        runCommand(new StandardOutput(), new PrintWriter(System.err, true, UTF_8), arguments);
    EventLoops.parkThreads();
    System.exit(exitCode);
  }

  /** Runs one command and returns its {@link ExitCode}. */
  public static int runCommand(PrintWriter out, PrintWriter err, String... arguments) {
    // The JVM has replaced invalid bytes, so a key in such an argument is not the intended one.
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains(REPLACEMENT_CHARACTER))) {
      err.println(
          "error: an argument is not valid UTF-8; pass binary keys and values with --encoding hex");
      return ExitCode.USAGE_ERROR;
    }
    int exitCode;
    try (var _ = new LibraryPreloader(arguments)) {
      exitCode = createCommandLine(arguments).setOut(out).setErr(err).execute(arguments);
    }
    if (out.checkError() && exitCode == ExitCode.SUCCESS) {
      err.println("error: " + BaseCommand.OUTPUT_ERROR);
      return ExitCode.FAILURE;
    }
    return exitCode;
  }

  static CommandLine createCommandLine(String... arguments) {
    var commandLine = new CommandLine(new TidemarkCommand());
    TidemarkCommand.addSubcommands(commandLine, List.of(arguments));
    var errorHandler = new ErrorHandler();
    Converters.registerConverters(commandLine);
    return commandLine
        .setExpandAtFiles(false) // A key or value that starts with '@' is not a file name.
        .setPosixClusteredShortOptionsAllowed(false) // Nor is one that starts with '-h' an option.
        .setExecutionStrategy(Main::executeCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }

  /** Printing the help instead of writing a value of {@code -h} would confirm a lost write. */
  private static int executeCommand(ParseResult parsed) {
    ParseResult command = parsed.asCommandLineList().getLast().getParseResult();
    if (command.isUsageHelpRequested()
        && !command.matchedPositionals().isEmpty()
        && parsed.subcommand().commandSpec().name().equals("kv")) {
      throw new ParameterException(
          command.commandSpec().commandLine(),
          "--help takes no key or value; put -- before a key or value that starts with '-'");
    }
    return new RunLast().execute(parsed);
  }
}
