package io.tidemark.simulation.operation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.Promotion.Mode;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the production steps of a promotion up to its commit, beside a source that takes writes.
 * {@link OperationSimulationTest} covers the commit.
 */
class PromotionSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.operationSeedCount", 5000);
  private static final int UNLIMITED_CALLS = Integer.MAX_VALUE;

  /** More than a command makes without interference. */
  private static final int MAX_CALL_COUNT = 50;

  @ParameterizedTest
  @EnumSource
  void promotionResumesAfterACrashAtAnyTwoCalls(Mode mode) {
    for (int firstCallCount = 0; firstCallCount < MAX_CALL_COUNT; firstCallCount++) {
      for (int secondCallCount = 0; secondCallCount < MAX_CALL_COUNT; secondCallCount++) {
        var run = new Run(firstCallCount * MAX_CALL_COUNT + secondCallCount);
        long decidedTs = 0;
        for (int callCount : List.of(firstCallCount, secondCallCount, UNLIMITED_CALLS)) {
          run.addServers();
          run.addPromotion(run.first, mode, 0, callCount);
          run.scheduler.runProcesses();
          Promotion promotion = run.first.record.promotion();
          long promotedTs = promotion == null ? 0 : promotion.promotedTs();
          assertThat(decidedTs).isIn(0L, promotedTs);
          decidedTs = promotedTs;
        }
        assertThat(run.first.isCommitting()).isTrue();
        run.checkProperties();
      }
    }
  }

  @Test
  void concurrentCommandsOfTwoStandbysLeaveOneSuccessorAndLoseNoWrite() {
    Multiset<String> outcomes = HashMultiset.create();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new Run(seed);
      try {
        for (int round = 0; round < 3; round++) {
          run.addServers();
          run.addRandomCommands();
          run.scheduler.runProcesses();
          run.checkProperties();
        }
        run.endPromotions();
        run.checkProperties();
      } catch (AssertionError e) {
        throw new AssertionError("seed %d: %s".formatted(seed, e.getMessage()), e);
      }
      outcomes.add("successor " + run.source.first.successor);
      Stream.of(run.first, run.second)
          .flatMap(site -> Stream.ofNullable(site.record.promotion()))
          .flatMap(promotion -> promotion.otherChildren().stream())
          .forEach(child -> outcomes.add(child.baseTs() == null ? "base snapshot" : "continued"));
      outcomes.add("aborts " + Math.min(1, run.abortedIds.size()));
    }
    assertThat(outcomes)
        .contains("successor first", "successor second", "aborts 1", "base snapshot", "continued");
  }

  private static final class Run {
    final Random random;
    final Scheduler scheduler;
    final SourceSite source = new SourceSite();
    final StandbySite first = new StandbySite("first", source, source.first);
    final StandbySite second = new StandbySite("second", source, source.second);
    final Set<String> abortedIds = new HashSet<>();

    Run(long seed) {
      random = new Random(seed);
      scheduler = new Scheduler(random);
    }

    void addServers() {
      scheduler.addProcess(
          UNLIMITED_CALLS,
          beginCall -> {
            for (int count = 0; count < 20; count++) {
              beginCall.run();
              if (random.nextInt(3) > 0) {
                source.commitWrite();
              } else {
                (random.nextBoolean() ? source.first : source.second).publishCheckpoint();
              }
            }
          });
      for (StandbySite site : List.of(first, first, second)) {
        scheduler.addProcess(random.nextInt(12), site::applyPeriod);
      }
    }

    void addRandomCommands() {
      for (int count = random.nextInt(4); count >= 0; count--) {
        StandbySite site = random.nextInt(4) == 0 ? second : first;
        int callCount = random.nextInt(MAX_CALL_COUNT);
        long requestedTs = random.nextInt(8) == 0 ? site.own.checkpointTs : 0;
        switch (random.nextInt(10)) {
          case 0 -> addPromotion(site, Mode.DETACH, requestedTs, callCount);
          case 1 -> addPromotion(site, Mode.LOST_CLUSTER, requestedTs, callCount);
          case 2, 3, 4 -> addAbort(site, callCount);
          default -> addPromotion(site, Mode.PLANNED, requestedTs, callCount);
        }
      }
    }

    void addPromotion(StandbySite site, Mode mode, long requestedTs, int callCount) {
      scheduler.addProcess(
          callCount,
          beginCall ->
              site.runPromotion(
                  mode,
                  requestedTs,
                  beginCall,
                  () -> {
                    site.own.publishCheckpoint();
                    site.other.publishCheckpoint();
                    site.applyPeriod(() -> {});
                  }));
    }

    void addAbort(StandbySite site, int callCount) {
      scheduler.addProcess(
          callCount, beginCall -> site.runAbort(beginCall).ifPresent(abortedIds::add));
    }

    /** The operator aborts what can be aborted, and resumes the rest. */
    void endPromotions() {
      for (StandbySite site : List.of(first, second)) {
        addAbort(site, UNLIMITED_CALLS);
        scheduler.runProcesses();
        Promotion pending = site.record.promotion();
        if (pending != null) {
          addPromotion(site, pending.request().mode(), 0, UNLIMITED_CALLS);
          scheduler.runProcesses();
        }
        assertThat(site.isCommitting() || site.record.promotion() == null).isTrue();
      }
      if (source.first.successor == null) {
        assertThat(source.groups)
            .as("a source without a successor")
            .allMatch(SourceSite::isWritable);
      } else {
        assertThat((source.first.successor.equals("first") ? first : second).isCommitting())
            .isTrue();
      }
    }

    void checkProperties() {
      for (StandbySite site : List.of(first, second)) {
        if (site.isCommitting()) {
          checkPromotion(site, requireNonNull(site.record.promotion()));
        }
      }
    }

    /** The other destination's child must begin with the state that the standby has. */
    private void checkOtherBase(StandbySite site, Promotion promotion) {
      Long baseTs = Iterables.getOnlyElement(promotion.otherChildren()).baseTs();
      if (baseTs == null) {
        assertThat(promotion.isDrained()).isFalse();
      } else {
        assertThat(baseTs).isLessThanOrEqualTo(site.other.checkpointTs);
        assertThat(Math.min(baseTs, source.lastCommitTs))
            .isEqualTo(Math.min(promotion.promotedTs(), source.lastCommitTs));
      }
    }

    private void checkPromotion(StandbySite site, Promotion promotion) {
      assertThat(site.listWrittenTimestamps()).containsOnly(promotion.promotedTs());
      if (promotion.continuesBackup()) {
        assertThat(List.of(site.own, site.other))
            .allMatch(ended -> site.record.spec().id().equals(ended.successor));
        assertThat(site.childBaseTs).isEqualTo(promotion.promotedTs());
        assertThat(promotion.finalTs())
            .isEqualTo(Math.max(site.own.checkpointTs, site.other.checkpointTs));
        checkOtherBase(site, promotion);
      }
      if (promotion.request().mode() == Mode.PLANNED) {
        assertThat(abortedIds).doesNotContain(promotion.id());
        assertThat(source.groups).noneMatch(SourceSite::isWritable);
        if (promotion.request().requestedTs() == 0) {
          assertThat(promotion.promotedTs()).isGreaterThanOrEqualTo(source.lastCommitTs);
        }
      }
    }
  }
}
