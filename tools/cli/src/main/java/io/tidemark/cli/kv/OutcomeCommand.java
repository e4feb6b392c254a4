package io.tidemark.cli.kv;

import io.tidemark.api.Timestamps;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TransactionId;
import io.tidemark.runtime.text.JsonTimestamp;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code kv outcome}. */
@Command(
    name = "outcome",
    description = {
      "Print the final outcome of a transaction that was reported as unknown.",
      "A transaction that has not committed yet is rolled back, so an aborted one is safe to repeat."
          + " Exits with status 1 only if the outcome is still unknown."
    },
    footer = "  tidemark kv outcome 471706247168000003:757365722f3432")
final class OutcomeCommand extends ClientCommand {
  @Parameters(
      paramLabel = "TRANSACTION",
      description = "The ID that came with the unknown outcome.")
  private String transaction;

  @Override
  void executeWithClient(TidemarkClient client) {
    record Result(String outcome, @JsonTimestamp @Nullable Long commitTs) {}
    if (client.resolveOutcome(TransactionId.parse(transaction))
        instanceof CommitResult.Committed(long commitTs)) {
      printResult(new Result("committed", commitTs), "Committed at " + Timestamps.format(commitTs));
    } else {
      printResult(new Result("aborted", null), "Aborted: nothing was written");
    }
  }
}
