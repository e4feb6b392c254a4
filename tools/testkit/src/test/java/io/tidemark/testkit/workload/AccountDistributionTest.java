package io.tidemark.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AccountDistributionTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void skewsRangesButKeepsEveryAccountBelowTwoPostingsPerSecond() {
    int seconds = 50;
    var distribution = new AccountDistribution(10_000);
    Map<Integer, Integer> countsByAccount = new HashMap<>();
    Map<Integer, Integer> countsByRange = new HashMap<>();
    for (int index = 0; index < 5000 * seconds; index++) {
      for (int account : distribution.chooseAccounts(random)) {
        countsByAccount.merge(account, 1, Integer::sum);
        countsByRange.merge(account >>> 14, 1, Integer::sum);
      }
    }

    // With exponent 0.8, the first of 2^18 ranges has 1.78% of the 500,000 postings.
    assertThat(Collections.max(countsByRange.values())).isBetween(8500, 9400);
    assertThat(Collections.max(countsByAccount.values())).isBetween(seconds, 2 * seconds);
    assertThat(Arrays.stream(AccountDistribution.chooseReservedAccounts(random, 5000)))
        .doesNotHaveDuplicates()
        .noneMatch(countsByAccount::containsKey);
  }
}
