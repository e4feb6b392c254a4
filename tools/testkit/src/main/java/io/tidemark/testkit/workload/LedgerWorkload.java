package io.tidemark.testkit.workload;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Durations;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.Posting;
import io.tidemark.testkit.history.TransactionRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One run of open-loop payments: they arrive as a Poisson process, whether or not earlier ones have
 * finished. A payment reads two balances and makes four writes. Thread-safe.
 */
public final class LedgerWorkload {
  private static final int WRITES_PER_PAYMENT = 2 * Posting.WRITE_COUNT;

  /** The payments in flight are limited to the arrivals of this many seconds, within bounds. */
  private static final int IN_FLIGHT_SECONDS = 3;

  private static final int MIN_IN_FLIGHT_LIMIT = 1000;
  private static final int MAX_IN_FLIGHT_LIMIT = 50_000;

  private static final int MIN_IN_FLIGHT_LIMIT_PER_SHARED_KEY = 16;

  /** Stands for all payments without a shared key. */
  private static final long NO_SHARED_KEY = Long.MAX_VALUE;

  private final ClusterConfig config;
  private final LedgerOptions options;
  private final Consumer<TransactionRecord> history;
  private final LedgerStatistics statistics;
  private final AccountDistribution accounts;
  private final double sharedProbability;

  /** Each shared key has its own limit, so that its queue displaces no other payment. */
  private final Map<Long, Semaphore> permitsBySharedKey = new HashMap<>();

  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /** {@code history} receives every commit attempt, from many threads at once. */
  public LedgerWorkload(
      ClusterConfig config, LedgerOptions options, Consumer<TransactionRecord> history) {
    this.config = config;
    this.options = options;
    this.history = history;
    SharedKeys sharedKeys = options.stress().sharedKeys();
    this.statistics = new LedgerStatistics(options.load(), sharedKeys.keyCount());
    double totalRate = (double) options.load().writesPerSecond() * options.processCount();
    this.accounts = new AccountDistribution(totalRate / Posting.WRITE_COUNT);
    this.sharedProbability =
        (double) sharedKeys.keyCount()
            * sharedKeys.paymentsPerKeyPerSecond()
            * WRITES_PER_PAYMENT
            / totalRate;
  }

  /** Runs the load profile, and returns once every started payment has an outcome. */
  public LedgerResult runPayments() throws InterruptedException {
    LoadProfile load = options.load();
    var random = new SplittableRandom(options.seed());
    long inFlightLimit = Math.round(IN_FLIGHT_SECONDS * load.getPeakRate() / WRITES_PER_PAYMENT);
    Duration burst = requireNonNullElse(options.stress().burst(), Duration.ZERO);
    int burstCount =
        (int) (Durations.toSeconds(burst) * load.writesPerSecond() / WRITES_PER_PAYMENT);
    int maxConcurrency =
        Math.clamp(inFlightLimit, MIN_IN_FLIGHT_LIMIT, MAX_IN_FLIGHT_LIMIT) + burstCount;
    try (var client = TidemarkClient.connect(config);
        var executor = new OpenLoopExecutor(Integer.MAX_VALUE, this::requestStop)) {
      var schedule = new Schedule(load.getTotalDuration(), stopSignal);
      new StressTransactions(
              config,
              client,
              schedule,
              history.andThen(statistics::recordStressTransaction),
              statistics::recordStressFailure)
          .startLoops(options.stress(), executor, random.split());
      long burstNanos = load.rampUp().plus(load.duration().dividedBy(4)).toNanos();
      for (long nanos = drawNextArrival(0, random);
          schedule.sleepUntil(nanos);
          nanos = drawNextArrival(nanos, random)) {
        int paymentCount = 1;
        if (nanos >= burstNanos) {
          paymentCount += burstCount;
          burstCount = 0;
        }
        for (int index = 0; index < paymentCount; index++) {
          boolean isShared = sharedProbability > 0 && random.nextDouble() < sharedProbability;
          startPayment(client, executor, maxConcurrency, isShared, schedule, nanos, random);
        }
      }
      long endNanos = schedule.getElapsedNanos();
      executor.awaitTasks();
      return statistics.buildResult(endNanos);
    }
  }

  /** Describes the commits since the previous call. */
  public String describeProgress() {
    return statistics.describeProgress();
  }

  /** Ends the arrivals early. */
  public void requestStop() {
    stopSignal.countDown();
  }

  /** Returns the number of payments that have committed so far. */
  public long getCommittedCount() {
    return statistics.getCommittedCount();
  }

  /** Draws arrivals at the peak rate, and thins them to the rate of their moment. */
  private long drawNextArrival(long previousNanos, RandomGenerator random) {
    LoadProfile load = options.load();
    double meanGapNanos = 1e9 * WRITES_PER_PAYMENT / load.getPeakRate();
    long nanos = previousNanos;
    do {
      nanos += Math.round(random.nextExponential() * meanGapNanos);
    } while (random.nextDouble(load.getPeakRate()) >= load.getRate(nanos));
    return nanos;
  }

  private void startPayment(
      TidemarkClient client,
      OpenLoopExecutor executor,
      int maxConcurrency,
      boolean isShared,
      Schedule schedule,
      long arrivalNanos,
      RandomGenerator random) {
    Payment payment =
        Payment.createRandom(
            isShared
                ? accounts.chooseSharedAccounts(random, options.stress().sharedKeys().keyCount())
                : accounts.chooseAccounts(random),
            random);
    statistics.recordArrival(payment, arrivalNanos);
    int sharedKeyCount = options.stress().sharedKeys().keyCount();
    Semaphore permits =
        permitsBySharedKey.computeIfAbsent(
            isShared ? payment.accounts()[0] : NO_SHARED_KEY,
            _ ->
                new Semaphore(
                    isShared
                        ? Math.max(
                            MIN_IN_FLIGHT_LIMIT_PER_SHARED_KEY, maxConcurrency / sharedKeyCount)
                        : maxConcurrency));
    if (!permits.tryAcquire()) {
      statistics.recordDrop();
      return;
    }
    executor.tryStartTask(
        () -> {
          try {
            CommitResult result =
                payment.commitWithRetries(client, history, statistics::recordRetry);
            statistics.recordOutcome(
                payment, isShared, Outcome.of(result), arrivalNanos, schedule.getElapsedNanos());
          } finally {
            permits.release();
          }
        });
  }
}
