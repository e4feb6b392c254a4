package io.tidemark.testkit.workload;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.config.ClusterConfig;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of open-loop region churn: splits, merges and moves in equal shares, half of each on
 * recently written regions, and a leader transfer for a fifth of the groups each minute.
 * Thread-safe.
 */
public final class ChurnWorkload {
  private static final Logger logger = LoggerFactory.getLogger(ChurnWorkload.class);
  private static final int MAX_CONCURRENT_OPERATIONS = 256;
  private static final Duration TRANSFER_INTERVAL_PER_GROUP = Duration.ofMinutes(5);
  private static final Duration FIRST_TRANSFER_DELAY = Duration.ofSeconds(5);

  /** An operation that changes nothing, such as a merge of the only region, chooses again. */
  private static final int MAX_CHOICE_COUNT = 4;

  private enum Kind {
    SPLIT,
    MOVE,
    MERGE,
    LEADER_TRANSFER
  }

  private static final List<Kind> REGION_KINDS = List.of(Kind.SPLIT, Kind.MOVE, Kind.MERGE);

  private final ClusterConfig config;
  private final ChurnOptions options;
  private final Multiset<Kind> completions = ConcurrentHashMultiset.create();
  private final LongAdder scheduledCount = new LongAdder();
  private final RateLimiter failureLogLimiter = RateLimiter.create(1);
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  public ChurnWorkload(ClusterConfig config, ChurnOptions options) {
    this.config = config;
    this.options = options;
  }

  /** Runs for the duration of the options, and returns once every started operation has ended. */
  public ChurnResult runChurn() throws InterruptedException {
    try (var client = TidemarkClient.connect(config);
        var executor = new OpenLoopExecutor(MAX_CONCURRENT_OPERATIONS, this::requestStop)) {
      var churner = new RegionChurner(client.getAdmin());
      var schedule = new Schedule(options.duration(), stopSignal);
      var random = new SplittableRandom(options.seed());
      SplittableRandom transferRandom = random.split();
      executor.tryStartTask(() -> transferLeaders(churner, schedule, transferRandom));
      long gapNanos = Duration.ofMinutes(1).toNanos() / options.operationsPerMinute();
      for (long index = 0; schedule.sleepUntil(index * gapNanos); index++) {
        Kind kind = REGION_KINDS.get(Math.floorMod(index, REGION_KINDS.size()));
        Function<RandomGenerator, Key> keyChooser =
            index % 2 == 0 ? churner::chooseWrittenKey : churner::chooseAnyKey;
        SplittableRandom operationRandom = random.split();
        scheduledCount.increment();
        executor.tryStartTask(() -> runOperation(churner, kind, keyChooser, operationRandom));
      }
      executor.awaitTasks();
    }
    return new ChurnResult(
        completions.count(Kind.SPLIT),
        completions.count(Kind.MERGE),
        completions.count(Kind.MOVE),
        completions.count(Kind.LEADER_TRANSFER),
        scheduledCount.sum() - completions.size());
  }

  /** Ends the run early. */
  public void requestStop() {
    stopSignal.countDown();
  }

  /** A run that is shorter than the interval between transfers still makes one. */
  private void transferLeaders(RegionChurner churner, Schedule schedule, RandomGenerator random)
      throws InterruptedException {
    long gapNanos = TRANSFER_INTERVAL_PER_GROUP.toNanos() / churner.getGroupCount();
    long firstNanos = Math.min(FIRST_TRANSFER_DELAY.toNanos(), options.duration().toNanos() / 2);
    for (long nanos = firstNanos; schedule.sleepUntil(nanos); nanos += gapNanos) {
      scheduledCount.increment();
      runOperation(churner, Kind.LEADER_TRANSFER, churner::chooseAnyKey, random);
    }
  }

  private void runOperation(
      RegionChurner churner,
      Kind kind,
      Function<RandomGenerator, Key> keyChooser,
      RandomGenerator random) {
    try {
      for (int choiceCount = 0; choiceCount < MAX_CHOICE_COUNT; choiceCount++) {
        boolean changed =
            switch (kind) {
              case SPLIT -> churner.splitRegion(keyChooser.apply(random), random);
              case MOVE -> churner.moveRegion(keyChooser.apply(random), random);
              case MERGE -> churner.mergeRegion(keyChooser.apply(random), random);
              case LEADER_TRANSFER -> churner.transferLeader(random);
            };
        if (changed) {
          completions.add(kind);
          return;
        }
      }
    } catch (TidemarkException e) {
      if (failureLogLimiter.tryAcquire()) {
        logger.warn("{} failed: {}", kind, e.getMessage());
      }
    }
  }
}
