package io.tidemark.testkit.workload;

import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;

/**
 * The parameters of one process's share of a ledger run.
 *
 * @param seed selects the arrival times, accounts and amounts; each process needs its own
 * @param processCount how many processes run {@code load} together, which sizes the account set
 */
public record LedgerOptions(LoadProfile load, long seed, int processCount, StressOptions stress) {
  public LedgerOptions {
    InputChecks.checkPositive("process count", processCount);
  }

  /** Returns the options for a single process with a constant rate and only ordinary payments. */
  public static LedgerOptions of(int writesPerSecond, Duration duration, long seed) {
    return new LedgerOptions(
        new LoadProfile(writesPerSecond, Duration.ZERO, duration, 1), seed, 1, StressOptions.NONE);
  }

  public LedgerOptions withStress(StressOptions newStress) {
    return new LedgerOptions(load, seed, processCount, newStress);
  }
}
