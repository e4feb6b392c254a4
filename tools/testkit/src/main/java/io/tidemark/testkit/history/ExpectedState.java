package io.tidemark.testkit.history;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What histories imply about the checksum of the ledger at one timestamp.
 *
 * <p>Each transaction adds the hashes of the values that it wrote and subtracts those that it read
 * and replaced. Over all clients of a ledger the sum telescopes to the checksum of the live pairs,
 * so no per-key state is needed and each machine can sum its own history. A lost update or a stale
 * read subtracts one value twice, and so also causes a mismatch.
 *
 * @param checksum the sum over the transactions that committed at or before {@code timestamp}
 * @param unknownDeltas the terms of the transactions that may have committed by then
 */
public record ExpectedState(
    long timestamp, StateChecksum checksum, List<StateChecksum> unknownDeltas) {
  /** Keeps the search under a few seconds and the probability of a false match below 2^-36. */
  private static final int MAX_UNKNOWN_COUNT = 28;

  public ExpectedState {
    unknownDeltas = List.copyOf(unknownDeltas);
  }

  /** Returns the state at each of {@code timestamps}, reading each history once. */
  public static List<ExpectedState> computeStates(List<Path> histories, List<Long> timestamps)
      throws IOException {
    List<Accumulator> accumulators = timestamps.stream().map(Accumulator::new).toList();
    for (Path history : histories) {
      HistoryReader.readHistory(
          history,
          record -> {
            if (record.outcome() != Outcome.ABORTED) {
              StateChecksum delta = record.computeChecksumDelta();
              accumulators.forEach(accumulator -> accumulator.addRecord(record, delta));
            }
          });
    }
    return accumulators.stream().map(Accumulator::buildState).toList();
  }

  /** Adds the state that the histories of other clients imply for the same timestamp. */
  public ExpectedState plus(ExpectedState other) {
    if (other.timestamp != timestamp) {
      throw new InvalidInputException(
          "cannot add checksums of different timestamps: %d and %d"
              .formatted(timestamp, other.timestamp));
    }
    return new ExpectedState(
        timestamp,
        checksum.plus(other.checksum),
        Stream.concat(unknownDeltas.stream(), other.unknownDeltas.stream()).toList());
  }

  /** Returns whether some choice of outcomes for the unknown transactions gives {@code actual}. */
  public boolean matchesChecksum(StateChecksum actual) {
    if (unknownDeltas.size() > MAX_UNKNOWN_COUNT) {
      throw new TidemarkException(
          "%d transactions have an unknown outcome; the limit for a comparison by checksum is %d"
              .formatted(unknownDeltas.size(), MAX_UNKNOWN_COUNT));
    }
    return hasSubsetWithSum(0, actual.minus(checksum));
  }

  private boolean hasSubsetWithSum(int firstIndex, StateChecksum sum) {
    if (firstIndex == unknownDeltas.size()) {
      return sum.equals(StateChecksum.EMPTY);
    }
    return hasSubsetWithSum(firstIndex + 1, sum)
        || hasSubsetWithSum(firstIndex + 1, sum.minus(unknownDeltas.get(firstIndex)));
  }

  private static final class Accumulator {
    private final long timestamp;
    private final List<StateChecksum> unknownDeltas = new ArrayList<>();
    private StateChecksum checksum = StateChecksum.EMPTY;

    Accumulator(long timestamp) {
      this.timestamp = timestamp;
    }

    void addRecord(TransactionRecord record, StateChecksum delta) {
      if (record.commitTs().orElseThrow() > timestamp) {
        return;
      }
      if (record.outcome() == Outcome.COMMITTED) {
        checksum = checksum.plus(delta);
      } else {
        unknownDeltas.add(delta);
      }
    }

    ExpectedState buildState() {
      return new ExpectedState(timestamp, checksum, unknownDeltas);
    }
  }
}
