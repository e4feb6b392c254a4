package io.tidemark.testkit.bench.lag;

import com.google.common.collect.Lists;
import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.Json;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The client processes of a benchmark other than its own, each a {@code workload ledger} command.
 * They run no long, bulk or orphaned transactions. Closing kills them.
 */
final class ClientProcesses implements AutoCloseable {
  private record Client(Process process, Path logFile) {}

  private final List<Client> clients = new ArrayList<>();

  void startClients(BackupHarness harness, LedgerOptions options) throws IOException {
    for (int index = 1; index < options.processCount(); index++) {
      Path historyFile = harness.addHistoryFile();
      List<String> arguments =
          Lists.newArrayList(
              "workload",
              "ledger",
              "--json",
              "--cluster=" + harness.getSource().getConfigFile(),
              "--history=" + historyFile,
              "--processes=" + options.processCount(),
              "--seed=" + (options.seed() + index),
              "--rate=" + options.load().writesPerSecond(),
              "--ramp-up=" + Durations.formatDuration(options.load().rampUp()),
              "--duration=" + Durations.formatDuration(options.load().duration()),
              "--step-factor=" + options.load().stepFactor(),
              "--shared-keys=" + options.stress().sharedKeys().keyCount(),
              "--shared-key-rate=" + options.stress().sharedKeys().paymentsPerKeyPerSecond());
      if (options.stress().burst() != null) {
        arguments.add("--burst=" + Durations.formatDuration(options.stress().burst()));
      }
      Path logFile = historyFile.resolveSibling("client-%d.log".formatted(index));
      Process process =
          new ProcessBuilder(JavaCommand.createCommand(List.of(), arguments))
              .redirectError(logFile.toFile())
              .start();
      clients.add(new Client(process, logFile));
    }
  }

  /** Waits for every process, and returns the figures of all together with {@code ownResult}. */
  LedgerResult awaitResult(LedgerResult ownResult) throws IOException, InterruptedException {
    LedgerResult total = ownResult;
    for (Client client : clients) {
      byte[] output = client.process().getInputStream().readAllBytes();
      if (client.process().waitFor() != 0) {
        throw new TidemarkException(
            "a client exited with status %d: %s"
                .formatted(
                    client.process().exitValue(), Files.readString(client.logFile()).strip()));
      }
      total = total.plus(Json.MAPPER.readValue(output, LedgerResult.class));
    }
    return total;
  }

  @Override
  public void close() {
    clients.forEach(client -> client.process().destroyForcibly());
  }
}
