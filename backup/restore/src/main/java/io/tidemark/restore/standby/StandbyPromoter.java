package io.tidemark.restore.standby;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.window.Succession;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.Promotion.Mode;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRecord.Phase;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.driver.Continuation;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks, decides and runs the promotion of a standby. */
record StandbyPromoter(
    StandbyCluster target, StandbyDriver.Coordinators coordinators, Consumer<String> progress) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  /** Returns the record after the promotion, or as the decision would leave it in a dry run. */
  StandbyRecord promoteStandby(StandbyDriver.PromotionOptions options, boolean isDryRun) {
    StandbyRecord observed = target.getRegistry().readRecord();
    Path sourceConfig = needsSource(observed) ? options.sourceConfig() : null;
    try (PromotionEffects effects = openEffects(observed, sourceConfig)) {
      UnaryOperator<StandbyRecord> decision = planDecision(observed, options, effects);
      if (isDryRun) {
        return decision.apply(observed);
      }
      StandbyRecord record = effects.updateRecord(decision);
      record = runSteps(requireNonNull(record.promotion()).id(), effects, options.timeout());
      if (record.phase() != Phase.PROMOTED) {
        new OperationRunner(target.metadata())
            .commitOperation(new StandbyOperation(target, record));
      }
      return record;
    }
  }

  private static boolean needsSource(StandbyRecord record) {
    Promotion promotion = record.promotion();
    return promotion == null
        || promotion.selectStep().compareTo(Promotion.Step.FINALIZE_FENCE) <= 0;
  }

  private PromotionEffects openEffects(StandbyRecord record, @Nullable Path sourceConfig) {
    return new PromotionEffects(
        target,
        sourceConfig == null ? null : StandbyCluster.connect(ClusterConfig.load(sourceConfig)),
        record,
        coordinators);
  }

  /** Makes every check that can refuse the promotion, before anything changes. */
  private UnaryOperator<StandbyRecord> planDecision(
      StandbyRecord observed, StandbyDriver.PromotionOptions options, PromotionEffects effects) {
    String id = UUID.randomUUID().toString();
    Promotion pending = observed.promotion();
    if (options.mode() == Mode.DETACH
        && pending != null
        && observed.phase() == Phase.FOLLOWING
        && isBackupLost(observed, effects, options.isStorageLost())) {
      if (pending.request().mode() == Mode.PLANNED) {
        progress.accept(
            "warning: the replaced switchover may have left the source read-only; run 'tidemark standby promote --abort' with the source's file as --cluster.");
      }
      Promotion.Request request = createRequest(options, List.of());
      return stored -> stored.cancelPromotion(pending).beginPromotion(id, request);
    }
    List<String> ownUrl = List.of(observed.spec().storageUrl());
    var _ = observed.beginPromotion(id, createRequest(options, ownUrl));
    List<String> storageUrls = ownUrl;
    if (options.mode() != Mode.DETACH && observed.phase() == Phase.FOLLOWING) {
      checkSourceCluster(effects.getBackup().readCheckpoint().task(), options);
    }
    if (pending == null) {
      if (options.requestedTs() != 0) {
        effects.getBackup().openBackup().checkTimestamp(options.requestedTs());
      }
      if (options.mode() == Mode.PLANNED) {
        storageUrls = listStorageUrls(observed, effects.getSource());
      }
      if (options.mode() != Mode.DETACH) {
        checkContinuation(observed, options, storageUrls, effects);
      }
    }
    Promotion.Request request = createRequest(options, storageUrls);
    // The metadata can have lost an assignment, and the groups cannot.
    long writtenTs = target.store().readWrittenTimes(observed.spec().toStandby()).maxTs();
    return stored -> {
      if (!stored.incarnation().equals(observed.incarnation())) {
        throw new InvalidInputException(
            "the standby has begun to follow incarnation " + stored.incarnation());
      }
      return stored.assignPeriod(writtenTs).beginPromotion(id, request);
    };
  }

  /**
   * A promotion whose backup is gone cannot finish, so {@code --detach} may replace it. An error
   * other than damage can be transient, so only the operator can state that it is a loss.
   */
  private boolean isBackupLost(
      StandbyRecord record, PromotionEffects effects, boolean isStorageLost) {
    if (record.blocker() != null
        && record.blocker().reason() == StandbyRecord.Reason.BACKUP_DAMAGED) {
      return true;
    }
    try {
      return effects.getBackup().openBackup().getCheckpointTs() < record.assignedTs();
    } catch (DamagedBackupException _) {
      return true;
    } catch (TidemarkException e) {
      if (!isStorageLost) {
        progress.accept(
            "warning: cannot read the backup: %s. If it is lost permanently, add --lost-storage to replace the promotion in progress."
                .formatted(e.getMessage()));
      }
      return isStorageLost;
    }
  }

  private static Promotion.Request createRequest(
      StandbyDriver.PromotionOptions options, List<String> storageUrls) {
    Path sourceConfig = options.sourceConfig();
    return new Promotion.Request(
        options.mode(),
        options.requestedTs(),
        sourceConfig == null ? null : sourceConfig.toAbsolutePath().toString(),
        storageUrls,
        options.replacedSuccessor());
  }

  private static void checkSourceCluster(
      TaskDescriptor task, StandbyDriver.PromotionOptions options) {
    Path sourceConfig = options.sourceConfig();
    if (sourceConfig == null) {
      Succession.checkLostCluster(task, requireNonNull(options.lostClusterId()));
      return;
    }
    String clusterId = ClusterConfig.load(sourceConfig).clusterId();
    if (!clusterId.equals(task.clusterId())) {
      throw new InvalidInputException(
          "--source-cluster names cluster '%s', but incarnation %s belongs to cluster '%s'"
              .formatted(clusterId, task.incarnation(), task.clusterId()));
    }
  }

  /** Returns the source's storage, and then the standby's if that may be a copy. */
  private static List<String> listStorageUrls(StandbyRecord record, StandbyCluster source) {
    source
        .metadata()
        .getClusterVersion()
        .requireVersion(ProtocolVersion.V4, "a planned switchover");
    TaskRecord task =
        source
            .getTasks()
            .readState()
            .findTask(record.incarnation())
            .filter(found -> found.isLive() && found.intent() == TaskIntent.RUN)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "cluster '%s' does not run incarnation %s, so its last writes would not reach the standby; resume the task, or give them up with --lost-cluster"
                            .formatted(source.config().clusterId(), record.incarnation())));
    return Stream.of(task.spec().storageUrl(), record.spec().storageUrl()).distinct().toList();
  }

  private void checkContinuation(
      StandbyRecord record,
      StandbyDriver.PromotionOptions options,
      List<String> storageUrls,
      PromotionEffects effects) {
    StandbySpec spec = record.spec();
    for (String url : storageUrls) {
      effects
          .getBackup(url)
          .getSuccession()
          .checkSuccessor(
              target.config().clusterId(), Optional.ofNullable(options.replacedSuccessor()));
    }
    StandbyBackup backup = effects.getBackup();
    for (Checkpoint later : backup.getSuccession().listLaterIncarnations()) {
      if (options.requestedTs() == 0
          && later.getBaselineTs() > backup.readCheckpoint().getBaselineTs()
          && later.publication().isPresent()) {
        throw new InvalidInputException(
            "the source has started incarnation %s, whose writes up to %s the standby lacks; restore that incarnation, or give them up with --to %d"
                .formatted(
                    later.getIncarnation(),
                    Timestamps.format(later.getBaselineTs()),
                    backup.readCheckpoint().getBaselineTs()));
      }
    }
    var continuation =
        Continuation.planChild(spec.deriveChildId(), backup.openBackup(), backup.location());
    TaskSpec child =
        continuation.createSpec(
            spec.ranges(), target.store().fetchTimestamp(), target.countNodes());
    var _ = target.getTasks().readState().registerContinuation(spec.id(), child);
    coordinators.checkAdmission(target.config(), child);
    continuation.checkStorage(backup.store());
    if (options.mode() == Mode.LOST_CLUSTER
        && backup.store().containsObject(backup.location().layout().getCopyMarkerName())) {
      progress.accept(
          "warning: the standby reads a copy, which the source does not. If the source returns, it takes writes.");
    }
  }

  private StandbyRecord runSteps(String promotionId, PromotionEffects effects, Duration timeout) {
    var runner = new PromotionRunner(effects);
    Stopwatch sinceStep = Stopwatch.createStarted();
    Stopwatch sinceReport = Stopwatch.createStarted();
    while (true) {
      StandbyRecord record =
          OperationRunner.RETRY_POLICY
              .callWithRetries(target.getRegistry()::readRecord)
              .updatePromotion(promotionId, UnaryOperator.identity());
      Promotion.Step step = requireNonNull(record.promotion()).selectStep();
      if (step == Promotion.Step.COMMIT) {
        return record;
      }
      if (OperationRunner.RETRY_POLICY.callWithRetries(() -> runner.tryRunStep(record))) {
        sinceStep.reset().start();
        continue;
      }
      if (sinceStep.elapsed().compareTo(timeout) > 0) {
        throw new UnavailableException(
            "timed out waiting for %s; run the command again to resume the promotion%s"
                .formatted(
                    describeWait(record, step),
                    needsSource(record) ? ", or with --abort to end it" : ""));
      }
      if (sinceReport.elapsed().compareTo(REPORT_INTERVAL) > 0) {
        progress.accept("Waiting for " + describeWait(record, step));
        sinceReport.reset().start();
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static String describeWait(StandbyRecord record, Promotion.Step step) {
    if (step == Promotion.Step.AWAIT_CHECKPOINTS) {
      return "the backup to pass the source's last commit, while the source refuses writes";
    }
    return "the standby, which has applied %s%s"
        .formatted(
            Timestamps.format(record.appliedTs()),
            record.blocker() == null ? "" : ": " + record.blocker().detail());
  }

  /** Returns false if no promotion is in progress. */
  boolean abortPromotion(@Nullable Path sourceConfig) {
    StandbyRecord record = target.getRegistry().readRecord();
    Promotion promotion = record.promotion();
    if (promotion == null) {
      return false;
    }
    String storedPath = promotion.request().sourceConfigPath();
    Path configFile =
        storedPath == null ? null : requireNonNullElse(sourceConfig, Path.of(storedPath));
    try (PromotionEffects effects = openEffects(record, configFile)) {
      if (configFile != null && sourceConfig != null) {
        checkSourceCluster(
            effects.getBackup().readCheckpoint().task(),
            new StandbyDriver.PromotionOptions(
                configFile, null, 0, null, /* isStorageLost= */ false, Duration.ZERO));
      }
      new PromotionRunner(effects).abortPromotion(record);
      return true;
    }
  }
}
