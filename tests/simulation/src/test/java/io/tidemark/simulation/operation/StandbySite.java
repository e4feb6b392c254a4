package io.tidemark.simulation.operation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.ParentStorages;
import io.tidemark.restore.driver.Continuation;
import io.tidemark.restore.driver.Parents;
import io.tidemark.restore.standby.PromotionRunner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A standby of two groups with the production {@link StandbyRecord}, its reader and its commands.
 */
final class StandbySite {
  private static final int MAX_STEP_COUNT = 60;

  private final String name;
  private final SourceSite source;
  private final long[] writtenTimestamps = {SourceSite.SEED_TS, SourceSite.SEED_TS};
  private int attemptCount;

  StandbyRecord record;
  long childBaseTs;
  final SourceSite.Destination own;
  final SourceSite.Destination other;

  StandbySite(String name, SourceSite source, SourceSite.Destination own) {
    this.own = own;
    other = own == source.first ? source.second : source.first;
    this.name = name;
    this.source = source;
    var spec =
        new StandbySpec(
            name,
            own.url,
            new TaskName("task"),
            null,
            KeyRanges.ALL,
            /* hasAllRanges= */ true,
            Duration.ZERO,
            own.getIncarnation(),
            SourceSite.SEED_TS,
            null);
    record = StandbyRecord.createInitial(spec).recordApplied(SourceSite.SEED_TS);
  }

  boolean isCommitting() {
    return record.phase() == StandbyRecord.Phase.COMMITTING;
  }

  List<Long> listWrittenTimestamps() {
    return Longs.asList(writtenTimestamps);
  }

  /** The steps of a reader, which can be deposed and go on. */
  void applyPeriod(Runnable beginCall) {
    beginCall.run();
    StandbyRecord observed = record;
    beginCall.run();
    long untilTs = observed.selectLimitTs(own.checkpointTs, Long.MAX_VALUE);
    beginCall.run();
    record = record.assignPeriod(untilTs);
    if (record.assignedTs() >= untilTs) {
      for (int index = 0; index < writtenTimestamps.length; index++) {
        beginCall.run();
        writtenTimestamps[index] = Math.max(writtenTimestamps[index], untilTs);
      }
      beginCall.run();
      record = record.recordApplied(untilTs);
    }
  }

  /** Runs a promotion up to its commit, unless it is refused. {@code awaitServers} ends a wait. */
  void runPromotion(
      Promotion.Mode mode, long requestedTs, Runnable beginCall, Runnable awaitServers) {
    var storages =
        new ParentStorages(
            List.of(source.first.url, source.second.url),
            Map.of(other.url, other.getIncarnation()));
    var request = new Promotion.Request(mode, requestedTs, null, storages, null);
    var runner = new PromotionRunner(new Effects(beginCall));
    try {
      beginCall.run();
      record = record.beginPromotion(name + ++attemptCount, request);
      String id = requireNonNull(record.promotion()).id();
      for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
        beginCall.run();
        StandbyRecord observed = record.updatePromotion(id, UnaryOperator.identity());
        if (isCommitting()) {
          return;
        }
        if (!runner.tryRunStep(observed)) {
          awaitServers.run();
        }
      }
    } catch (DamagedBackupException e) {
      throw new AssertionError(e);
    } catch (TidemarkException _) {
      // The command exits with an error.
    }
  }

  /** Returns the ID of the promotion that the command reports as aborted. */
  Optional<String> runAbort(Runnable beginCall) {
    beginCall.run();
    StandbyRecord observed = record;
    if (observed.promotion() == null) {
      return Optional.empty();
    }
    try {
      new PromotionRunner(new Effects(beginCall)).abortPromotion(observed);
      return Optional.of(observed.promotion().id());
    } catch (InvalidInputException _) {
      return Optional.empty();
    }
  }

  private final class Effects implements PromotionRunner.Effects {
    private final Runnable beginCall;

    Effects(Runnable beginCall) {
      this.beginCall = beginCall;
    }

    private <T> T call(Supplier<T> action) {
      beginCall.run();
      return action.get();
    }

    @Override
    public StandbyRecord updateRecord(UnaryOperator<StandbyRecord> transition) {
      beginCall.run();
      record = transition.apply(record);
      return record;
    }

    @Override
    public boolean tryPinHistory(StandbyRecord observed) {
      return call(() -> true);
    }

    @Override
    public boolean isCaughtUp(StandbyRecord observed) {
      return call(() -> true);
    }

    @Override
    public OptionalLong drainSource(Promotion promotion) {
      return broadcastFence(promotion, Phase.FENCED).contains(Phase.UNFENCED)
          ? OptionalLong.empty()
          : OptionalLong.of(call(() -> ++source.clockTs));
    }

    @CanIgnoreReturnValue
    private List<Phase> broadcastFence(Promotion promotion, Phase phase) {
      return source.groups.reversed().stream()
          .map(group -> call(() -> SourceSite.mergeFence(group, promotion.id(), phase)))
          .toList();
    }

    private boolean tryEndFence(Promotion promotion, Phase proposed) {
      Phase decided =
          call(() -> SourceSite.mergeFence(source.groups.getFirst(), promotion.id(), proposed));
      broadcastFence(promotion, decided);
      return decided == proposed;
    }

    @Override
    public long readCheckpointTs(String storageUrl, Promotion promotion) {
      return call(() -> source.getDestination(storageUrl).checkpointTs);
    }

    @Override
    public boolean tryFinalizeFence(Promotion promotion) {
      return tryEndFence(promotion, Phase.SUPERSEDED);
    }

    @Override
    public boolean tryRemoveFence(Promotion promotion) {
      return tryEndFence(promotion, Phase.UNFENCED);
    }

    @Override
    public OptionalLong recordSuccessor(String storageUrl, Promotion promotion) {
      beginCall.run();
      SourceSite.Destination ended = source.getDestination(storageUrl);
      ended.successor = requireNonNullElse(ended.successor, name);
      return name.equals(ended.successor)
          ? OptionalLong.of(ended.checkpointTs)
          : OptionalLong.empty();
    }

    @Override
    public Continuation createChildren(StandbyRecord observed, Promotion promotion) {
      beginCall.run();
      childBaseTs = childBaseTs == 0 ? promotion.promotedTs() : childBaseTs;
      Optional<Long> otherBaseTs =
          Parents.selectBaseTs(
              own.toCheckpoint(),
              other.toCheckpoint(),
              SourceSite.SEED_TS,
              promotion.promotedTs(),
              promotion.isDrained());
      return new Continuation(
          observed.spec().deriveChildId(),
          own.url,
          observed.spec().task(),
          null,
          null,
          List.of(new OtherChild(other.url, other.getIncarnation(), otherBaseTs.orElse(null))));
    }

    @Override
    public boolean isApplied(Promotion promotion) {
      return call(() -> Longs.min(writtenTimestamps) >= promotion.promotedTs());
    }
  }
}
