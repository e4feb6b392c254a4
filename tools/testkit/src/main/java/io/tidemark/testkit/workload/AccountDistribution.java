package io.tidemark.testkit.workload;

import com.google.common.primitives.UnsignedInts;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Chooses the accounts of payments. Immutable.
 *
 * <p>The account space is divided into 2^18 ranges whose popularity follows a Zipf distribution,
 * with the popular ones scattered over the key space. A range has as many active accounts as keep
 * each near {@link #POSTINGS_PER_ACCOUNT_PER_SECOND}, so overwrites, deletes and conflicts occur at
 * any total rate. A few hot accounts are also written about as often as optimistic commits allow.
 */
final class AccountDistribution {
  private static final int OFFSET_BITS = 14;
  private static final int RANGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int RANGE_SIZE = 1 << OFFSET_BITS;
  private static final int RESERVED_OFFSET = RANGE_SIZE - 1;
  private static final double ZIPF_EXPONENT = 0.8;
  private static final double POSTINGS_PER_ACCOUNT_PER_SECOND = 0.2;
  private static final int HOT_ACCOUNT_COUNT = 8;
  private static final double POSTINGS_PER_HOT_ACCOUNT_PER_SECOND = 1;
  private static final double MAX_HOT_PROBABILITY = 0.1;

  /** Odd, so that multiplying by it permutes the ranges; near the golden ratio of their count. */
  private static final int RANGE_MULTIPLIER = 162_013;

  private final double[] cumulativeWeights = new double[RANGE_COUNT];
  private final double totalWeight;
  private final double accountsPerWeight;
  private final double hotProbability;

  /** {@code postingsPerSecond} is the rate of all processes together. */
  AccountDistribution(double postingsPerSecond) {
    Arrays.setAll(cumulativeWeights, AccountDistribution::computeWeight);
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    totalWeight = cumulativeWeights[RANGE_COUNT - 1];
    accountsPerWeight = postingsPerSecond / totalWeight / POSTINGS_PER_ACCOUNT_PER_SECOND;
    hotProbability =
        Math.min(
            MAX_HOT_PROBABILITY,
            HOT_ACCOUNT_COUNT * POSTINGS_PER_HOT_ACCOUNT_PER_SECOND / postingsPerSecond);
  }

  /** Returns the two distinct accounts of a payment. */
  int[] chooseAccounts(RandomGenerator random) {
    return IntStream.generate(() -> chooseAccount(random)).distinct().limit(2).toArray();
  }

  /**
   * Returns a shared account and another one. Shared accounts lie in the least popular ranges,
   * beside the only active account of each.
   */
  int[] chooseSharedAccounts(RandomGenerator random, int sharedCount) {
    int rank = RANGE_COUNT - 1 - random.nextInt(sharedCount);
    return new int[] {computeAccount(rank, /* offset= */ 1), chooseAccount(random)};
  }

  /** Returns every account that {@link #chooseAccounts} can return, in key order. */
  int[] listActiveAccounts() {
    int[] accounts =
        IntStream.range(0, RANGE_COUNT)
            .flatMap(
                rank ->
                    IntStream.range(0, countAccounts(rank))
                        .map(index -> getActiveAccount(rank, index)))
            .toArray();
    UnsignedInts.sort(accounts);
    return accounts;
  }

  /** Returns distinct accounts that {@link #chooseAccounts} never returns, spread uniformly. */
  static int[] chooseReservedAccounts(RandomGenerator random, int count) {
    return random
        .ints(0, RANGE_COUNT)
        .distinct()
        .limit(count)
        .map(rank -> computeAccount(rank, RESERVED_OFFSET))
        .toArray();
  }

  private int chooseAccount(RandomGenerator random) {
    if (random.nextDouble() < hotProbability) {
      return computeAccount(random.nextInt(HOT_ACCOUNT_COUNT), 0);
    }
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(totalWeight));
    int rank = index >= 0 ? index : -index - 1;
    return getActiveAccount(rank, random.nextInt(countAccounts(rank)));
  }

  private int countAccounts(int rank) {
    return Math.clamp(Math.round(accountsPerWeight * computeWeight(rank)), 1, RESERVED_OFFSET);
  }

  private int getActiveAccount(int rank, int index) {
    return computeAccount(rank, index * RANGE_SIZE / countAccounts(rank));
  }

  private static double computeWeight(int rank) {
    return Math.pow(rank + 1, -ZIPF_EXPONENT);
  }

  private static int computeAccount(int rank, int offset) {
    return (((rank + 1) * RANGE_MULTIPLIER) << OFFSET_BITS) | offset;
  }
}
