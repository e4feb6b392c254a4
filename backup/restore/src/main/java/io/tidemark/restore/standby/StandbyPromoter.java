package io.tidemark.restore.standby;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.window.Succession;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.Promotion.Mode;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRecord.Phase;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.ParentStorages;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.driver.Continuation;
import io.tidemark.restore.driver.ParentSearch;
import io.tidemark.restore.driver.Parents;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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
      if (options.mode() != Mode.DETACH) {
        renewPin(observed, effects);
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

  /** The pin of an interrupted promotion can have expired since its step {@code PIN}. */
  private static void renewPin(StandbyRecord record, PromotionEffects effects) {
    Promotion pending = record.promotion();
    if (pending != null
        && pending.selectStep() != Promotion.Step.PIN
        && pending.precedesChild()
        && !effects.tryPinHistory(record)) {
      throw new TidemarkException(
          "the standby is not promoted: the backup no longer has the writes that the standby lacks; use --detach once 'tidemark standby status' shows needs_seed");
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
      Promotion.Request request = createRequest(options, ParentStorages.NONE, null);
      return stored -> stored.cancelPromotion(pending).beginPromotion(id, request);
    }
    var storages = ParentStorages.of(observed.spec().storageUrl());
    String replacedId = options.replacedSuccessor();
    Promotion planned =
        requireNonNull(
            observed.beginPromotion(id, createRequest(options, storages, replacedId)).promotion());
    if (options.mode() != Mode.DETACH && observed.phase() == Phase.FOLLOWING) {
      checkSourceCluster(effects.getBackup().readCheckpoint().task(), options);
    }
    if (options.requestedTs() != 0
        && (pending == null || pending.request().requestedTs() != options.requestedTs())) {
      effects.getBackup().openBackup().checkTimestamp(options.requestedTs());
    }
    if (pending == null) {
      if (options.mode() != Mode.DETACH) {
        storages = findStorages(observed, options, effects);
        replacedId =
            effects
                .getParents(storages)
                .resolveReplacedId(Optional.ofNullable(replacedId))
                .orElse(null);
        checkContinuation(observed, createRequest(options, storages, replacedId), effects);
      }
    } else {
      storages = selectResumedStorages(observed, pending, options);
    }
    if (planned.precedesChild() && planned.request().requestedTs() == 0) {
      checkNoLaterWrites(effects.getBackup(), effects.getParents(storages));
    }
    Promotion.Request request = createRequest(options, storages, replacedId);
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
        && (record.blocker().reason() == StandbyRecord.Reason.BACKUP_DAMAGED
            || record.blocker().reason() == StandbyRecord.Reason.NEEDS_SEED)) {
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
      StandbyDriver.PromotionOptions options,
      ParentStorages storages,
      @Nullable String replacedId) {
    Path sourceConfig = options.sourceConfig();
    return new Promotion.Request(
        options.mode(),
        options.requestedTs(),
        sourceConfig == null ? null : sourceConfig.toAbsolutePath().toString(),
        storages,
        replacedId);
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

  /** Gives up the skipped destinations, and with a lost source also the original of a copy. */
  private static ParentStorages selectResumedStorages(
      StandbyRecord record, Promotion pending, StandbyDriver.PromotionOptions options) {
    ParentStorages storages = pending.request().storages();
    if (!storages.urls().containsAll(options.storageUrls())) {
      throw new InvalidInputException(
          "promotion %s has begun with the storage %s, and cannot take another; afterward run 'tidemark task update --add-storage'"
              .formatted(pending.id(), String.join(" and ", storages.urls())));
    }
    List<String> skipped = options.skippedStorages();
    return storages.retainUrls(
        url -> {
          IncarnationId parent = storages.otherParents().get(url);
          return parent == null
              ? url.equals(record.spec().storageUrl())
                  || options.storageUrls().contains(url)
                  || (options.mode() == pending.request().mode() && !skipped.contains(url))
              : !skipped.contains(url) && !skipped.contains(parent.value());
        });
  }

  private static ParentStorages findStorages(
      StandbyRecord record, StandbyDriver.PromotionOptions options, PromotionEffects effects) {
    StandbyBackup backup = effects.getBackup();
    var search =
        new ParentSearch(
            backup.store(),
            backup.location(),
            backup.readCheckpoint(),
            options.storageUrls(),
            options.skippedStorages());
    if (options.mode() != Mode.PLANNED) {
      return search.findParents();
    }
    List<Destination> destinations = new ArrayList<>();
    for (TaskRecord task : listSourceDestinations(record, effects.getSource())) {
      var destination = new Destination(task.getIncarnation().value(), task.spec().storageUrl());
      if (task.hasFailed() && !search.isSkipped(destination)) {
        throw new InvalidInputException(
            "destination %s has failed, so it cannot get the source's last writes; pass it with --skip-storage"
                .formatted(destination.storageUrl()));
      }
      destinations.add(destination);
    }
    return search.findParents(destinations);
  }

  private static List<TaskRecord> listSourceDestinations(
      StandbyRecord record, StandbyCluster source) {
    source
        .metadata()
        .getClusterVersion()
        .requireVersion(ProtocolVersion.V4, "a planned switchover");
    RegistryState registry = source.getTasks().readState();
    TaskRecord task =
        registry
            .findTask(record.incarnation())
            .filter(found -> found.isLive() && found.intent() == TaskIntent.RUN)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "cluster '%s' does not run incarnation %s, so its last writes would not reach the standby; resume the task, or give them up with --lost-cluster"
                            .formatted(source.config().clusterId(), record.incarnation())));
    return new TaskDestinations(registry).listCurrent(task.spec());
  }

  /** The source can have started its task again since an interrupted promotion, too. */
  private static void checkNoLaterWrites(StandbyBackup backup, Parents parents) {
    for (Checkpoint later : parents.listLaterIncarnations()) {
      if (later.getBaselineTs() > backup.readCheckpoint().getBaselineTs()
          && later.publication().isPresent()) {
        throw new InvalidInputException(
            "the source has started incarnation %s, whose writes up to %s the standby lacks; restore that incarnation, or give them up with --to %d"
                .formatted(
                    later.getIncarnation(),
                    Timestamps.format(later.getBaselineTs()),
                    backup.readCheckpoint().getBaselineTs()));
      }
    }
  }

  private void checkContinuation(
      StandbyRecord record, Promotion.Request request, PromotionEffects effects) {
    StandbySpec spec = record.spec();
    Parents parents = effects.getParents(request.storages());
    parents.checkTakeover(
        spec.deriveChildId(),
        target.config().clusterId(),
        Optional.ofNullable(request.replacedSuccessor()));
    StandbyBackup backup = effects.getBackup();
    var continuation =
        Continuation.planChild(spec.deriveChildId(), backup.openBackup(), backup.location());
    TaskSpec child =
        continuation.createSpec(
            spec.ranges(), target.store().fetchTimestamp(), target.countNodes());
    var _ =
        new TaskDestinations(target.getTasks().readState())
            .registerChildren(spec.id(), request.storages().createSpecs(child));
    coordinators.checkAdmission(target.config(), child);
    continuation.checkStorage(backup.store());
    if (request.mode() == Mode.LOST_CLUSTER && request.requestedTs() == 0) {
      warnAboutNewerDestinations(parents, backup.readCheckpoint().getBaselineTs());
    }
    if (request.storages().urls().size() == 1
        && request.mode() == Mode.LOST_CLUSTER
        && backup.store().containsObject(backup.location().layout().getCopyMarkerName())) {
      progress.accept(
          "warning: the standby reads a copy, which the source does not. If the source returns, it takes writes.");
    }
  }

  private void warnAboutNewerDestinations(Parents parents, long ownTs) {
    for (String url : parents.storages().listOtherUrls()) {
      long otherTs = parents.readCheckpoint(url).findCheckpointTs().orElse(0);
      if (otherTs > ownTs) {
        progress.accept(
            "warning: the standby's destination ends at %s, and %s at %s. The promotion gives up the writes between; a restore from that one keeps them."
                .formatted(Timestamps.format(ownTs), url, Timestamps.format(otherTs)));
      }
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
    List<String> urls = requireNonNull(record.promotion()).request().storages().urls();
    String backups = "the backup in " + String.join(" and in ", urls);
    if (step == Promotion.Step.AWAIT_CHECKPOINTS) {
      return backups + " to pass the source's last commit, while the source refuses writes";
    }
    if (step == Promotion.Step.CATCH_UP && urls.size() > 1 && record.blocker() == null) {
      return "the standby and %s to catch up".formatted(backups);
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
                configFile,
                null,
                0,
                null,
                /* isStorageLost= */ false,
                List.of(),
                List.of(),
                Duration.ZERO));
      }
      new PromotionRunner(effects).abortPromotion(record);
      return true;
    }
  }
}
