package io.tidemark.cli.kv;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TransactionId;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs with a client of the cluster. */
abstract class ClientCommand extends BaseCommand {
  @Mixin private ClusterOption cluster;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to retry each operation. Default: client.operation_timeout (30s).")
  private @Nullable Duration timeout;

  abstract void executeWithClient(TidemarkClient client) throws Exception;

  @Override
  protected final void execute() throws Exception {
    Map<String, String> overrides =
        timeout == null
            ? Map.of()
            : Map.of("client.operation_timeout", Durations.formatDuration(timeout));
    try (var client = TidemarkClient.connect(cluster.loadConfig().withOverrides(overrides))) {
      executeWithClient(client);
    }
  }

  /** Prints the commit timestamp, or fails unless the transaction is known to have committed. */
  final void printCommit(CommitResult result) {
    record Commit(@JsonTimestamp long commitTs) {}
    switch (result) {
      case CommitResult.Committed(long commitTs) ->
          printResult(new Commit(commitTs), "Committed at " + Timestamps.format(commitTs));
      case CommitResult.Aborted(TidemarkException cause) ->
          throw new TidemarkException("nothing was written: " + cause.getMessage(), cause);
      case CommitResult.Unknown(TransactionId transaction, _, TidemarkException cause) ->
          throw new TidemarkException(
              "the outcome is unknown; run 'tidemark kv outcome %s' before you repeat the write: %s"
                  .formatted(transaction, cause.getMessage()),
              cause);
    }
  }
}
