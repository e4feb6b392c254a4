package io.tidemark.launcher.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Finds and runs programs on {@code PATH}. */
public final class Programs {
  /** The outcome of a program. {@code output} is its standard output and standard error. */
  public record Result(List<String> command, boolean succeeded, String output) {
    /** Returns {@code output} if the program exited with status 0. */
    @CanIgnoreReturnValue
    public String getOutputOrThrow() {
      if (!succeeded) {
        throw new TidemarkException(command + " failed: " + output);
      }
      return output;
    }
  }

  private Programs() {}

  public static boolean isInstalled(String program) {
    return findProgram(program).isPresent();
  }

  public static Optional<Path> findProgram(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, program))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Runs {@code command}, which must end by itself. */
  public static Result runProgram(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = process.inputReader(UTF_8).readAllAsString().strip();
      return new Result(List.of(command), process.onExit().join().exitValue() == 0, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
