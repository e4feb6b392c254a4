package io.tidemark.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** A process with a server's log settings, whose stderr is a pipe. */
class BlockedStderrTest {
  private Process process;

  /** Logs {@code arguments[0]} messages, says so on stdout, and halts at the end of stdin. */
  static final class Server {
    private Server() {}

    public static void main(String[] arguments) throws IOException {
      Logging.configureServer(LogFormat.TEXT);
      for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
        LoggerFactory.getLogger(Server.class).warn("message {}", index);
      }
      System.out.println("logged");
      var _ = System.in.read();
      Runtime.getRuntime().halt(0);
    }
  }

  @AfterEach
  void killProcess() {
    process.destroyForcibly();
  }

  @Test
  void serverContinuesWhileNothingReadsAndThenCountsTheDroppedMessages() throws IOException {
    startServer(/* messageCount= */ 20_000);

    assertThat(CompletableFuture.supplyAsync(() -> process.inputReader().lines().findFirst()))
        .succeedsWithin(1, TimeUnit.MINUTES)
        .matches(line -> line.orElseThrow().equals("logged"));

    assertThat(CompletableFuture.supplyAsync(this::countReportedMessages))
        .succeedsWithin(1, TimeUnit.MINUTES)
        .isEqualTo(20_000);
  }

  @Test
  void messageIsWrittenBeforeAHalt() throws IOException {
    startServer(/* messageCount= */ 1);
    process.getOutputStream().close();

    assertThat(process.errorReader().lines()).anyMatch(line -> line.endsWith("message 0"));
  }

  /** Returns the messages that were written plus those that were reported as dropped. */
  private int countReportedMessages() {
    int writtenCount = 0;
    for (String line : (Iterable<String>) process.errorReader().lines()::iterator) {
      if (line.contains("Dropped")) {
        return writtenCount + Integer.parseInt(line.replaceAll(".*Dropped (\\d+) .*", "$1"));
      }
      writtenCount += line.contains("message ") ? 1 : 0;
    }
    return writtenCount;
  }

  private void startServer(int messageCount) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Server.class.getName(),
                Integer.toString(messageCount))
            .start();
  }
}
