package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs programs as a user would. */
final class Programs {
  static final String PROGRAM =
      Path.of(System.getProperty("program", "../../bin/tidemark")).toAbsolutePath().toString();

  record Result(int status, String output, String errors) {
    Result checkSuccess() {
      assertThat(status).as("the exit status after:%n%s%s", output, errors).isZero();
      return this;
    }

    /** Returns the first value of a JSON field, without its quotes. */
    String getField(String name) {
      return findField(output, name);
    }

    long getNumber(String name) {
      return Long.parseLong(getField(name));
    }
  }

  private Programs() {}

  static String findField(String json, String name) {
    Matcher matcher = Pattern.compile('"' + name + "\":(?:\"([^\"]*)|([^,}]*))").matcher(json);
    assertThat(matcher.find()).as("field %s in %s", name, json).isTrue();
    return matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
  }

  static void sendSignal(long pid, String signal) {
    runCommand(List.of("bash", "-c", "kill -%s %d".formatted(signal, pid))).checkSuccess();
  }

  static Result runCommand(List<String> command) {
    try {
      Path output = Files.createTempFile("output", null);
      Path errors = Files.createTempFile("errors", null);
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile())
              .start();
      try {
        assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("the end of %s", command).isTrue();
        return new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
      } finally {
        process.destroyForcibly();
        Files.delete(output);
        Files.delete(errors);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Runs the program with the formatted arguments, and prints how long it took. */
  @CanIgnoreReturnValue
  @FormatMethod
  static Result runTidemark(String format, Object... values) {
    List<String> command = new ArrayList<>(List.of(PROGRAM));
    command.addAll(Splitter.on(' ').splitToList(format.formatted(values)));
    long startNanos = System.nanoTime();
    Result result = runCommand(command);
    System.out.printf(
        "%5d ms, status %d: %s%n",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        result.status(),
        String.join(" ", command.subList(1, 3)));
    return result;
  }
}
