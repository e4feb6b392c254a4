package io.tidemark.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.StateChecksum;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;

/**
 * One commit attempt, as its client saw it. A retry after a conflict is a separate record.
 *
 * @param commitTs absent exactly if the outcome is {@link Outcome#ABORTED}, and a lower bound if it
 *     is {@link Outcome#UNKNOWN}
 * @param invocationTime the client's clock before it requested {@code startTs}
 * @param completionTime the client's clock after it learned the outcome
 */
public record TransactionRecord(
    Outcome outcome,
    long startTs,
    OptionalLong commitTs,
    Instant invocationTime,
    Instant completionTime,
    List<Posting> postings) {

  public TransactionRecord {
    checkArgument(
        commitTs.isEmpty() == (outcome == Outcome.ABORTED),
        "commitTs=%s does not match outcome=%s",
        commitTs,
        outcome);
    postings = List.copyOf(postings);
  }

  /** Returns this record with the commit timestamp that a stored write has revealed. */
  public TransactionRecord withCommitTs(long timestamp) {
    return new TransactionRecord(
        outcome, startTs, OptionalLong.of(timestamp), invocationTime, completionTime, postings);
  }

  /** Returns the exact keys and values that the client sent. Each call computes them again. */
  public List<Write> listWrites() {
    return postings.stream().flatMap(posting -> posting.listWrites(startTs).stream()).toList();
  }

  /** Returns the amount by which a commit of this transaction changes the store's checksum. */
  public StateChecksum computeChecksumDelta() {
    return listWrites().stream()
        .map(Write::computeChecksumDelta)
        .reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }
}
