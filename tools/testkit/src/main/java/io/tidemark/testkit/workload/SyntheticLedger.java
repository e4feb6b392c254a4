package io.tidemark.testkit.workload;

import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.Posting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The postings of the ledger workload, computed in memory without a cluster. Not thread-safe. */
public final class SyntheticLedger {
  private final AccountDistribution distribution;
  private final SplittableRandom random;
  private final Map<Integer, AccountState> states = new HashMap<>();

  public SyntheticLedger(int writesPerSecond, long seed) {
    distribution = new AccountDistribution((double) writesPerSecond / Posting.WRITE_COUNT);
    random = new SplittableRandom(seed);
  }

  /** Applies a random payment that starts at {@code startTs}, and returns its two postings. */
  public List<Posting> applyPayment(long startTs) {
    Payment payment = Payment.createRandom(distribution.chooseAccounts(random), random);
    return List.of(
        applyPosting(payment.accounts()[0], -payment.amount(), startTs),
        applyPosting(payment.accounts()[1], payment.amount(), startTs));
  }

  private Posting applyPosting(int account, long amount, long startTs) {
    var posting = new Posting(account, amount, states.getOrDefault(account, AccountState.INITIAL));
    states.put(account, posting.computeState(startTs));
    return posting;
  }
}
