package io.tidemark.restore.standby;

import com.google.common.base.Stopwatch;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Term;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRecord.Blocker;
import io.tidemark.registry.standby.StandbyRecord.Phase;
import io.tidemark.registry.standby.StandbyRecord.Reason;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the node that is elected to read a standby's backup: the seed, periods and pin. */
final class StandbyTerm implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(StandbyTerm.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration PIN_INTERVAL = Duration.ofSeconds(30);

  /** After failures for this long, another node tries, whose link or configuration may work. */
  private static final Duration MAX_FAILURE_DURATION = Duration.ofSeconds(5);

  private final ServerContext context;
  private final StandbyStore target;
  private final StandbyRegistry registry;
  private final Term term;
  private final Function<StandbyRecord, StandbyWorkers> workersOpener;
  private final Stopwatch sinceSuccess = Stopwatch.createStarted();
  private final PeriodicTask followTask;
  private final PeriodicTask pinTask;
  private @Nullable StandbyFollower follower;

  StandbyTerm(
      ServerContext context,
      MetadataClient metadata,
      StandbyStore target,
      Term term,
      Function<StandbyRecord, StandbyWorkers> workersOpener) {
    this.context = context;
    this.target = target;
    this.term = term;
    registry = StandbyRegistry.of(metadata);
    this.workersOpener = workersOpener;
    followTask =
        PeriodicTask.start(
            Thread.ofPlatform().name("standby-follow").daemon(), POLL_INTERVAL, this::advance);
    pinTask = PeriodicTask.start("standby-pin", PIN_INTERVAL, this::renewPin);
  }

  private void advance() throws InterruptedException {
    Optional<StandbyRecord> record = findActiveRecord();
    if (record.isEmpty()) {
      return;
    }
    try {
      while (findActiveRecord().filter(this::runStep).isPresent()) {
        sinceSuccess.reset().start();
      }
      sinceSuccess.reset().start();
      setBlocker(record.get(), null);
    } catch (RuntimeException e) {
      handleFailure(record.get(), e);
    }
  }

  private Optional<StandbyRecord> findActiveRecord() {
    return registry
        .findCachedRecord()
        .filter(record -> record.phase() == Phase.SEEDING || record.phase() == Phase.FOLLOWING);
  }

  /** Returns whether more work is ready. */
  private boolean runStep(StandbyRecord record) {
    if (follower != null && (record.phase() == Phase.SEEDING || !follower.isReading(record))) {
      closeFollower();
    }
    if (follower == null) {
      if (record.phase() == Phase.SEEDING) {
        new StandbySeed(context.getConfig(), target, registry).loadRanges(record);
      }
      follower = new StandbyFollower(target, registry, record, () -> workersOpener.apply(record));
    }
    return follower.applyNextPeriod(record);
  }

  private void handleFailure(StandbyRecord record, RuntimeException failure)
      throws InterruptedException {
    Reason reason = StandbyBlockedException.classifyFailure(failure);
    if (reason == Reason.SOURCE_STALLED) {
      sinceSuccess.reset().start();
    } else if (reason == Reason.UNAVAILABLE && follower != null && follower.tryRestart()) {
      sinceSuccess.reset().start(); // A worker may have failed, which is no reason to resign.
    } else {
      closeFollower();
    }
    if (Deadlines.isInterrupt(failure) || Thread.currentThread().isInterrupted()) {
      return;
    }
    if (sinceSuccess.elapsed().compareTo(MAX_FAILURE_DURATION) > 0) {
      term.resignLeadership();
    }
    var blocker = new Blocker(reason, context.getName(), String.valueOf(failure.getMessage()));
    if (!blocker.equals(record.blocker())) {
      logger
          .atWarn()
          .setCause(failure instanceof TidemarkException ? null : failure)
          .log("The standby cannot advance: {}", blocker.detail());
    }
    setBlocker(record, blocker);
    if (reason != Reason.SOURCE_STALLED) {
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void setBlocker(StandbyRecord record, @Nullable Blocker blocker) {
    if (findActiveRecord().filter(it -> !Objects.equals(it.blocker(), blocker)).isPresent()) {
      registry.updateRecord(record.spec().id(), stored -> stored.withBlocker(blocker));
    }
  }

  private void renewPin() {
    Optional<StandbyRecord> record = registry.findRecord();
    if (record.isPresent() && findActiveRecord().isPresent()) {
      try (StandbyBackup backup = StandbyBackup.open(record.get())) {
        long currentTs = target.fetchTimestamp();
        backup.renewPin(record.get(), currentTs);
        backup.renewSuccessorPins(record.get(), currentTs);
      }
    }
  }

  private void closeFollower() {
    if (follower != null) {
      follower.close();
      follower = null;
    }
  }

  @Override
  public void close() {
    followTask.close();
    pinTask.close();
    closeFollower();
  }
}
