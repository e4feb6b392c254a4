package io.tidemark.cli.command;

import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.text.Json;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The superclass of every executable command. Results go to standard output, everything else to
 * standard error. A subclass lists its examples in the {@code footer} of its annotation.
 */
@Command(
    sortOptions = false,
    abbreviateSynopsis = true,
    requiredOptionMarker = '*',
    footerHeading = "%nExamples:%n")
public abstract class BaseCommand implements Callable<Integer> {
  public static final String OUTPUT_ERROR =
      "cannot write to standard output; the output is incomplete";

  /** Checking for a write error flushes the output, so it is not done for every line. */
  private static final int LINES_PER_OUTPUT_CHECK = 1024;

  private final AtomicLong jsonLineCount = new AtomicLong();

  @Spec private CommandSpec commandSpec;

  @Option(names = "--json", order = Integer.MAX_VALUE, description = "Print the result as JSON.")
  private boolean json;

  /**
   * Runs the command. It fails by throwing: {@link #createUsageError} exits with status 2, {@link
   * io.tidemark.api.DamagedBackupException} with 3, and any other exception with 1.
   */
  protected abstract void execute() throws Exception;

  @Override
  public final Integer call() throws Exception {
    execute();
    return ExitCode.SUCCESS;
  }

  protected final boolean isJson() {
    return json;
  }

  /** Returns standard output, which is buffered until it is flushed or the command ends. */
  protected final PrintWriter getOut() {
    return commandSpec.commandLine().getOut();
  }

  /** Prints {@code document} as JSON if {@code --json} was given, and {@code text} otherwise. */
  protected final void printResult(Object document, String text) {
    getOut().println(json ? Json.MAPPER.writeValueAsString(document) : text);
    getOut().flush();
  }

  /**
   * Prints one line of a JSON Lines stream, without flushing. Throws soon after the output is
   * closed or its disk is full. Thread-safe.
   */
  protected final void printJsonLine(Object document) {
    getOut().println(Json.MAPPER.writeValueAsString(document));
    if (jsonLineCount.incrementAndGet() % LINES_PER_OUTPUT_CHECK == 0) {
      checkOutput();
    }
  }

  /** Prints and removes {@code lines}, and throws as {@link #checkOutput} does. */
  protected final void printLines(JsonLines lines) {
    lines.drainLines(getOut());
    checkOutput();
  }

  /** Flushes standard output, and throws if it is closed or its disk is full. */
  protected final void checkOutput() {
    if (getOut().checkError()) {
      throw new TidemarkException(OUTPUT_ERROR);
    }
  }

  /** Prints a line to standard error. */
  protected final void printProgress(String message) {
    commandSpec.commandLine().getErr().println(message);
  }

  protected final ParameterException createUsageError(String message) {
    return new ParameterException(commandSpec.commandLine(), message);
  }
}
