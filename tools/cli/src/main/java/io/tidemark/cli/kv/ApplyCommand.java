package io.tidemark.cli.kv;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.option.EncodingOption;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TransactionId;
import io.tidemark.runtime.text.JsonTimestamp;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code kv apply}. */
@Command(
    name = "apply",
    description = {
      "Apply JSON Lines from standard input, one atomic transaction per line.",
      "Prints each line's id, outcome (committed, condition_failed, aborted or unknown) and commit_ts as it finishes."
          + " A line with expect writes nothing unless those keys have those values when it commits."
          + " Pass the transaction field of an unknown outcome to 'kv outcome'."
          + " Conflicts are retried. Stops reading at a malformed line, and exits with status 1"
          + " unless every transaction committed."
    },
    footer = {
      "  echo '{\"id\": 1, \"puts\": [{\"key\": \"a\", \"value\": \"1\"}], \"deletes\": [\"b\"]}' | tidemark kv apply",
      "  tidemark kv apply --concurrency 64 < transactions.jsonl > outcomes.jsonl"
    })
final class ApplyCommand extends ClientCommand {
  private static final int MAX_CONCURRENCY = 10_000;
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  private enum Outcome {
    COMMITTED,
    CONDITION_FAILED,
    ABORTED,
    UNKNOWN
  }

  private record Result(
      JsonNode id,
      Outcome outcome,
      @JsonTimestamp @Nullable Long commitTs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @JsonTimestamp @Nullable Long minCommitTs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String transaction,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String error) {
    Result(JsonNode id, Outcome outcome, @Nullable Long commitTs, @Nullable String error) {
      this(id, outcome, commitTs, /* minCommitTs= */ null, /* transaction= */ null, error);
    }
  }

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description =
          "Transactions in flight. Lines that share a key still apply in input order, and do not count while they wait. Default: ${DEFAULT-VALUE}.")
  private int concurrency = 1;

  @Mixin private EncodingOption encodingOption;

  private final LongAdder committedCount = new LongAdder();
  private final LongAdder failedConditionCount = new LongAdder();

  @Override
  void executeWithClient(TidemarkClient client) throws IOException, InterruptedException {
    if (concurrency < 1 || concurrency > MAX_CONCURRENCY) {
      throw createUsageError(
          "--concurrency must be from 1 to %d: %d".formatted(MAX_CONCURRENCY, concurrency));
    }
    var reader = new TransactionLineReader(System.in, encodingOption.getEncoding());
    long submittedCount = 0;
    try (var executor = new KeyOrderedExecutor(concurrency, MAX_BUFFERED_BYTES)) {
      // Once outcomes cannot be reported, no further transaction starts.
      for (Optional<TransactionLine> next = reader.readLine();
          next.isPresent() && !getOut().checkError();
          next = reader.readLine()) {
        TransactionLine line = next.get();
        executor.submitTask(
            line.getKeys(),
            line.estimateHeapBytes(),
            (order, predecessor) -> applyLine(client, line, order, predecessor));
        submittedCount++;
      }
    }
    if (committedCount.sum() < submittedCount) {
      long conditionCount = failedConditionCount.sum();
      throw new TidemarkException(
          "%d of %d transactions aborted or have an unknown outcome%s"
              .formatted(
                  submittedCount - committedCount.sum() - conditionCount,
                  submittedCount,
                  conditionCount == 0
                      ? ""
                      : ", and the condition of %d failed".formatted(conditionCount)));
    }
  }

  private void applyLine(
      TidemarkClient client,
      TransactionLine line,
      CommitOrder order,
      Optional<CommitOrder> predecessor) {
    // The output can have failed while the line waited for an earlier one.
    if (!getOut().checkError()) {
      printJsonLine(runTransaction(client, line, order, predecessor));
      getOut().flush();
    }
  }

  /** An exception, such as a refused certificate, precedes every commit request. */
  private Result runTransaction(
      TidemarkClient client,
      TransactionLine line,
      CommitOrder order,
      Optional<CommitOrder> predecessor) {
    try {
      return createResult(line.id(), LineCommitter.commitLine(client, line, order, predecessor));
    } catch (TransactionLine.ConditionFailedException e) {
      failedConditionCount.increment();
      return new Result(
          line.id(),
          Outcome.CONDITION_FAILED,
          null,
          "key '%s' differs from its expected value"
              .formatted(encodingOption.getEncoding().formatKey(e.key)));
    } catch (TidemarkException e) {
      return createResult(line.id(), new CommitResult.Aborted(e));
    }
  }

  private Result createResult(JsonNode id, CommitResult result) {
    return switch (result) {
      case CommitResult.Committed(long commitTs) -> {
        committedCount.increment();
        yield new Result(id, Outcome.COMMITTED, commitTs, null);
      }
      case CommitResult.Aborted(TidemarkException cause) ->
          new Result(id, Outcome.ABORTED, null, cause.getMessage());
      case CommitResult.Unknown(
              TransactionId transaction,
              long minCommitTs,
              TidemarkException cause) ->
          new Result(
              id,
              Outcome.UNKNOWN,
              /* commitTs= */ null,
              minCommitTs,
              transaction.toString(),
              cause.getMessage());
    };
  }
}
