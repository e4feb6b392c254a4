package io.tidemark.testkit.chaos;

import com.google.common.io.MoreFiles;
import io.tidemark.testkit.recording.Recording;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Kills {@code backup copy --follow} at random times, and records the copy after each kill. */
public record CopyWorkload(BackupCommands commands, Recording recording) {
  private static final int MAX_LIFETIME_MILLIS = 15_000;

  /** Returns whether a last, uninterrupted run has succeeded. */
  public boolean runCopies(Random random, BooleanSupplier isRunning)
      throws IOException, InterruptedException {
    Files.createDirectories(getDestination());
    for (int index = 0; isRunning.getAsBoolean(); index++) {
      Duration lifetime = Duration.ofMillis(random.nextInt(MAX_LIFETIME_MILLIS));
      var _ = runCopy(lifetime, "--follow", "--interval=200ms");
      recordCopy(index);
      // On a slow machine, kills alone would keep the copy behind the source's retention.
      var _ = runCopy(RecoveryMonitor.RECOVERY_TIMEOUT);
    }
    boolean hasSucceeded = runCopy(RecoveryMonitor.RECOVERY_TIMEOUT);
    recordCopy(Integer.MAX_VALUE);
    return hasSucceeded;
  }

  private boolean runCopy(Duration lifetime, String... options)
      throws IOException, InterruptedException {
    Process process =
        commands
            .createProcess(
                List.of(
                    "backup",
                    "copy",
                    "--destination=file://" + getDestination(),
                    "--grace-period=1s"),
                options)
            .redirectOutput(Redirect.appendTo(recording.directory().resolve("copy.log").toFile()))
            .start();
    try {
      return process.waitFor(lifetime) && process.exitValue() == 0;
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** A hard link suffices, because storage replaces a file and never modifies it. */
  private void recordCopy(int index) throws IOException {
    Path directory = recording.getCopyDirectory().resolve("%010d".formatted(index));
    Files.createDirectories(directory);
    try (Stream<Path> paths = Files.walk(getDestination())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path link = directory.resolve(getDestination().relativize(file));
        MoreFiles.createParentDirectories(link);
        Files.createLink(link, file);
      }
    }
  }

  private Path getDestination() {
    return recording.directory().resolve("copy").toAbsolutePath();
  }
}
