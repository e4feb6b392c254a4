package io.tidemark.placement.timestamp;

import static io.tidemark.api.Timestamps.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Limits;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampOracleTest {
  private static final long LEASE_MILLIS = 2000;

  private long wallMillis = 1_000_000;
  private long monotonicMillis;
  private long storedBoundTs;
  private long predecessorLeaseEndMillis;

  @Test
  void followsTheClockAndKeepsIncreasingWhenItStepsBack() {
    TimestampOracle oracle = startTerm();

    assertThat(oracle.allocateTimestamps(10)).isEqualTo(fromMillis(1_000_000));
    assertThat(oracle.allocateTimestamps(1))
        .isEqualTo(fromMillis(1_000_000) + 10 + Limits.MAX_SHARED_LOCKS);
    wallMillis += 5;
    assertThat(oracle.allocateTimestamps(1)).isEqualTo(fromMillis(1_000_005));
    wallMillis -= 60_000;
    oracle.renewLease(this::storeBound);
    assertThat(oracle.allocateTimestamps(1))
        .isEqualTo(fromMillis(1_000_005) + 1 + Limits.MAX_SHARED_LOCKS);
  }

  @Test
  void largeBatchesNeitherOutrunTheClockNorStarveSmallOnes() {
    TimestampOracle oracle = startTerm();

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 100; index++) {
                var _ = oracle.allocateTimestamps(TimestampOracle.MAX_BATCH_SIZE);
              }
            })
        .hasMessageContaining("RESOURCE_EXHAUSTED");

    assertThat(oracle.allocateTimestamps(1)).isLessThan(fromMillis(wallMillis + 2));
    wallMillis++;
    assertThat(oracle.allocateTimestamps(TimestampOracle.MAX_BATCH_SIZE))
        .isGreaterThan(fromMillis(wallMillis));
  }

  @Test
  void largeBatchesContinueWhileTheClockIsBehindItsHighestReading() {
    TimestampOracle oracle = startTerm();
    long previousTs = oracle.allocateTimestamps(1);
    wallMillis -= 60_000;

    for (int index = 0; index < 1000; index++) {
      monotonicMillis++;
      long firstTs = oracle.allocateTimestamps(TimestampOracle.MAX_BATCH_SIZE);
      assertThat(firstTs).isGreaterThan(previousTs);
      previousTs = firstTs;
    }
  }

  @Test
  void issuesNothingAboveTheStoredBound() {
    TimestampOracle oracle = startTerm();
    wallMillis += LEASE_MILLIS;

    // The skipped successor of the last timestamp must not exceed the bound either.
    assertThatThrownBy(() -> oracle.allocateTimestamps(1)).hasMessageContaining("not renewed");
    wallMillis--;
    assertThat(oracle.allocateTimestamps(1)).isEqualTo(storedBoundTs - fromMillis(1));
  }

  @Test
  void successorWaitsOutTheBoundInsteadOfJumpingAhead() {
    startTerm();
    startTerm();
    TimestampOracle successor = startTerm();
    wallMillis += LEASE_MILLIS;
    successor.renewLease(this::storeBound);

    assertThatThrownBy(() -> successor.allocateTimestamps(1)).hasMessageContaining("waiting");
    wallMillis++;
    assertThat(successor.allocateTimestamps(1)).isEqualTo(fromMillis(wallMillis));
  }

  @Test
  void deposedLeaderWithAStoppedClockStopsAtTheEndOfItsLease() {
    TimestampOracle oracle = startTerm();
    monotonicMillis += LEASE_MILLIS;
    oracle.renewLease(_ -> false);

    assertThatThrownBy(() -> oracle.allocateTimestamps(1)).hasMessageContaining("not renewed");
  }

  @Test
  void leaseStartsBeforeTheWriteSoThatAPauseCannotExtendIt() {
    TimestampOracle oracle = startTerm();
    oracle.renewLease(
        boundTs -> {
          monotonicMillis += LEASE_MILLIS;
          return storeBound(boundTs);
        });

    assertThatThrownBy(() -> oracle.allocateTimestamps(1)).hasMessageContaining("not renewed");
  }

  @Test
  void successorWithAFastClockWaitsForTheLeaseOfADeposedLeader() {
    startTerm();
    predecessorLeaseEndMillis = LEASE_MILLIS;
    wallMillis += 60_000;
    monotonicMillis = LEASE_MILLIS - 1;
    TimestampOracle successor = startTerm();
    assertThatThrownBy(() -> successor.allocateTimestamps(1)).hasMessageContaining("lease to end");
    monotonicMillis++;
    assertThat(successor.allocateTimestamps(1)).isEqualTo(fromMillis(wallMillis));
  }

  @Test
  void stoppedOracleNamesATimestampThatItNeverExceeds() {
    TimestampOracle oracle = startTerm();
    long firstTs = oracle.allocateTimestamps(10);
    assertThat(oracle.stopAllocation()).hasValue(firstTs + 9 + Limits.MAX_SHARED_LOCKS);
    oracle.renewLease(this::storeBound);
    assertThatThrownBy(() -> oracle.allocateTimestamps(1)).hasMessageContaining("has ended");
  }

  @Test
  void oracleThatStopsDuringItsPredecessorsLeaseNamesNoTimestamp() {
    predecessorLeaseEndMillis = 1;
    assertThat(startTerm().stopAllocation()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, TimestampOracle.MAX_BATCH_SIZE + 1})
  void refusesAnInvalidCount(int count) {
    assertThatThrownBy(() -> startTerm().allocateTimestamps(count))
        .isInstanceOf(InvalidInputException.class);
  }

  private TimestampOracle startTerm() {
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return Duration.ofMillis(monotonicMillis).toNanos();
          }
        };
    var oracle =
        new TimestampOracle(
            () -> Instant.ofEpochMilli(wallMillis),
            ticker,
            Duration.ofMillis(LEASE_MILLIS),
            storedBoundTs,
            Duration.ofMillis(predecessorLeaseEndMillis).toNanos());
    oracle.renewLease(this::storeBound);
    return oracle;
  }

  private boolean storeBound(long boundTs) {
    storedBoundTs = Math.max(storedBoundTs, boundTs);
    return true;
  }
}
