package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.LogbackServiceProvider;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LibraryPreloaderTest {
  /** A provider whose initialization is slow, and a program that reports when it has ended. */
  public static final class SlowProvider extends LogbackServiceProvider {
    private static volatile boolean isInitialized;

    @Override
    public void initialize() {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
      super.initialize();
      isInitialized = true;
    }

    public static void main(String[] arguments) {
      try (var _ = new LibraryPreloader("task")) {
        System.out.println("isInitialized=" + isInitialized);
      }
    }
  }

  @Test
  void initializesLoggingBeforeAnotherThreadCanCreateALogger(@TempDir Path directory)
      throws Exception {
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=4",
                "-Dslf4j.provider=" + SlowProvider.class.getName(),
                "-cp",
                System.getProperty("java.class.path"),
                SlowProvider.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(Files.readString(outputFile)).contains("isInitialized=true");
  }
}
