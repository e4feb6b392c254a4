package io.tidemark.testkit.workload;

import io.tidemark.runtime.text.InputChecks;

/**
 * Accounts that all client processes read and write, such as those of large merchants.
 *
 * @param keyCount the number of shared balances
 * @param paymentsPerKeyPerSecond the payments that all processes together offer to each of them
 */
public record SharedKeys(int keyCount, int paymentsPerKeyPerSecond) {
  public static final SharedKeys NONE = new SharedKeys(0, 1);

  private static final int MAX_KEY_COUNT = 100_000;

  public SharedKeys {
    InputChecks.checkRange("shared key count", keyCount, 0, MAX_KEY_COUNT);
    InputChecks.checkPositive("shared key rate", paymentsPerKeyPerSecond);
  }
}
