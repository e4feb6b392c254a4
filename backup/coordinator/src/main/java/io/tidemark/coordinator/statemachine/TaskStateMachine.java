package io.tidemark.coordinator.statemachine;

import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.coordinator.statemachine.TaskEffect.FailTask;
import io.tidemark.coordinator.statemachine.TaskEffect.RegistryUpdate;
import io.tidemark.coordinator.statemachine.TaskEffect.WriteCheckpoint;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Every decision of one owner epoch for one incarnation in one storage location: events in, effects
 * out. It starts empty and is replaced, never reset. Not thread-safe.
 *
 * <p>It claims the checkpoint object, and then makes it follow the registry's intent. While the
 * task runs, it publishes the minimum of the reports whose objects it has found, provided that the
 * base snapshot is complete, no changelog has forked, and the rejoin barrier admits that minimum.
 * At most one write of the checkpoint object is pending.
 */
public final class TaskStateMachine {
  /** The longest time between two calls of {@link #handleEvents} that delays no decision. */
  public static final Duration TICK_INTERVAL = PublishPacer.MAX_THRESHOLD;

  private static final Duration STORAGE_STALL_TIMEOUT = Duration.ofMillis(1500);

  /** How often offsets are recorded without a publish. */
  private static final Duration OFFSET_RECORD_INTERVAL = Duration.ofSeconds(1);

  private final TaskSpec spec;
  private final String clusterId;
  private final boolean isSuspended;
  private final TaskCoverage coverage;
  private final ObjectChecks objectChecks = new ObjectChecks();
  private final LogScans logScans = new LogScans();
  private final UploadVerifier verifier;
  private final WriteActivity activity = new WriteActivity();
  private final ReferencedGroups referencedGroups;
  private final DependencyRequest dependencyRequest;
  private final PublishPacer pacer;
  private final FeedbackSchedule feedbackSchedule;
  private final SerialOperation write = new SerialOperation();
  private final SerialOperation recovery = new SerialOperation();
  private final SerialOperation registryUpdate = new SerialOperation();

  /** The newest state of each node. The claim reveals which of its segments need no check. */
  private final Map<String, RunUploads> uploadsBeforeClaim = new LinkedHashMap<>();

  /** The claim raises the epoch if storage holds a higher one than the election has produced. */
  private Owner owner;

  private TaskRecord task;

  /** The last version known to be in storage; null until the claim has landed. */
  private @Nullable Checkpoint stored;

  /** Null until the lineages in storage have been recovered. */
  private @Nullable RejoinBarrier barrier;

  private @Nullable String manifestName;
  private boolean followsRejoin;
  private boolean isSnapshotRunning;
  private boolean areNodesIdle;
  private int rejectionCountAtLastWrite;
  private long lastWriteNanos;

  /** The minimum is read only after this wait, so that the published one is current. */
  private long nextPublishNanos;

  /** A suspended machine follows task commands, but publishes nothing. */
  public TaskStateMachine(
      TaskRecord task, Owner owner, String clusterId, boolean isSuspended, long nowNanos) {
    this.task = task;
    this.owner = owner;
    this.clusterId = clusterId;
    this.isSuspended = isSuspended;
    spec = task.spec();
    verifier = new UploadVerifier(objectChecks, logScans);
    coverage = new TaskCoverage(spec);
    referencedGroups = new ReferencedGroups(spec.ranges());
    dependencyRequest = new DependencyRequest(coverage, spec.ranges());
    pacer = new PublishPacer(spec.flushInterval());
    lastWriteNanos = nowNanos;
    nextPublishNanos = nowNanos;
    feedbackSchedule = new FeedbackSchedule(nowNanos);
  }

  /** Applies {@code events}, which may be empty, at the monotonic time {@code nowNanos}. */
  public List<TaskEffect> handleEvents(List<TaskEvent> events, long nowNanos) {
    List<TaskEffect> effects = new ArrayList<>();
    events.forEach(event -> applyEvent(event, nowNanos, effects));
    Checkpoint checkpoint = stored;
    if (checkpoint != null) {
      coverage.mergeReports(
          verifier.releaseReports(checkpoint.getBaselineTs(), coverage::recordTruncatedStream));
      if (logScans.startScan(nowNanos)) {
        effects.add(new TaskEffect.ScanLog(checkpoint.getBaselineTs()));
      }
      decideRegistryUpdate(checkpoint, nowNanos, effects);
      decideSnapshot(checkpoint, effects);
      decideRecovery(checkpoint, nowNanos, effects);
      decideFeedback(checkpoint, nowNanos, effects);
    }
    if (write.canStart(nowNanos)) {
      selectWrite(nowNanos)
          .ifPresentOrElse(
              effect -> {
                write.recordStart(nowNanos);
                lastWriteNanos = nowNanos;
                rejectionCountAtLastWrite = verifier.getRejectionCount();
                effects.add(effect);
              },
              write::recordCompletion);
    }
    objectChecks.startChecks(nowNanos, effects);
    return effects;
  }

  /** Returns the coverage, which other threads may query. */
  public TaskCoverage getCoverage() {
    return coverage;
  }

  /** Returns the last version known to be in storage, or empty before the claim has landed. */
  public Optional<Checkpoint> findStoredCheckpoint() {
    return Optional.ofNullable(stored);
  }

  /** Returns why the owner's own storage requests make no progress, if they do not. */
  public Optional<String> findStorageError(long nowNanos) {
    return write
        .findError()
        .or(recovery::findError)
        .or(logScans::findError)
        .or(() -> objectChecks.findStall(STORAGE_STALL_TIMEOUT, nowNanos));
  }

  /** Returns whether a storage request has been failing or pending for too long. */
  public boolean isStorageStalled(long nowNanos) {
    return write.getAge(nowNanos).compareTo(STORAGE_STALL_TIMEOUT) > 0
        || recovery.getAge(nowNanos).compareTo(STORAGE_STALL_TIMEOUT) > 0
        || objectChecks.isStalled(STORAGE_STALL_TIMEOUT, nowNanos);
  }

  /** Returns the barrier that a publish must pass, once it has been read. */
  public Optional<RejoinBarrier> findBarrier() {
    return Optional.ofNullable(barrier);
  }

  /** Returns the group whose next report a publish awaits, although it may hold no task range. */
  public Optional<GroupId> findAwaitedGroup() {
    long minimumTs = coverage.findMinimumTs().orElse(0);
    return findDependencyLimit()
        .filter(limit -> limit.closedTs() < minimumTs)
        .map(ReferencedGroups.Limit::group)
        .or(this::findIncompleteGroup);
  }

  private Optional<GroupId> findIncompleteGroup() {
    return stored == null
        ? Optional.empty()
        : dependencyRequest.findIncompleteGroup(barrier, stored.getBaselineTs());
  }

  /** Returns, by node, an object that it has reported and that the owner's location lacks. */
  public Map<String, String> listMissingObjects() {
    return verifier.listMissingObjects();
  }

  private void applyEvent(TaskEvent event, long nowNanos, List<TaskEffect> effects) {
    switch (event) {
      case TaskEvent.TaskUpdated updated -> {
        task = updated.task();
        feedbackSchedule.setNodes(updated.nodes());
        verifier.retainNodes(updated.nodes());
      }
      case TaskEvent.UploadsReported(RunUploads uploads) -> addUploads(uploads);
      case TaskEvent.ObjectChecked(String objectName, boolean isFound) ->
          objectChecks.recordResult(objectName, isFound, nowNanos);
      case TaskEvent.ObjectCheckFailed(String objectName, String error) ->
          objectChecks.recordFailure(objectName, error, nowNanos);
      case TaskEvent.LogScanned scanned -> {
        logScans.recordCompletion();
        verifier.addScannedFooters(scanned.footers());
      }
      case TaskEvent.LogScanFailed(String error) -> logScans.recordFailure(error, nowNanos);
      case TaskEvent.WriteCompleted(Checkpoint checkpoint) -> recordStoredCheckpoint(checkpoint);
      case TaskEvent.WritesLimited(Duration duration) ->
          nextPublishNanos = nowNanos + duration.toNanos();
      case TaskEvent.WriteFailed(String error) -> write.recordFailure(error, nowNanos);
      case TaskEvent.HigherEpochFound(Owner storedOwner) -> {
        write.recordFailure(
            "the checkpoint is claimed by %s, which supersedes %s".formatted(storedOwner, owner),
            nowNanos);
        if (stored == null) {
          owner = owner.succeedOwner(storedOwner);
        } else {
          effects.add(new TaskEffect.Resign());
        }
      }
      case TaskEvent.BarrierOutdated _ -> {
        write.recordCompletion();
        barrier = null;
        followsRejoin = true;
      }
      case TaskEvent.LineagesRecovered recovered -> {
        recovery.recordCompletion();
        recovered.lineages().forEach(coverage::inheritLineages);
        barrier = recovered.barrier();
      }
      case TaskEvent.LateLineagesFound found -> coverage.inheritLateLineages(found.lineages());
      case TaskEvent.RecoveryFailed(String error) -> recovery.recordFailure(error, nowNanos);
      case TaskEvent.SnapshotCompleted(String name) -> manifestName = name;
      // The delay lets the changed record arrive.
      case TaskEvent.RegistryUpdateEnded _ -> registryUpdate.delayNextAttempt(nowNanos);
    }
  }

  private void addUploads(RunUploads uploads) {
    if (uploads
        .report()
        .filter(report -> !report.incarnation().equals(spec.incarnation()))
        .isPresent()) {
      return;
    }
    // A lineage reveals a fork even if the owner never finds the report's objects.
    uploads.report().ifPresent(coverage::recordLineages);
    uploads.report().ifPresent(activity::recordReport);
    uploads.report().stream()
        .flatMap(report -> report.streams().stream())
        .forEach(stream -> referencedGroups.recordWatermark(stream.watermark()));
    if (stored == null) {
      uploadsBeforeClaim.put(uploads.node(), uploads);
    } else {
      verifier.addUploads(uploads);
    }
  }

  private void recordStoredCheckpoint(Checkpoint checkpoint) {
    write.recordCompletion();
    if (stored == null) {
      checkpoint.publication().map(Publication::lineages).ifPresent(coverage::inheritLineages);
      checkpoint
          .publication()
          .map(Publication::foundSegments)
          .ifPresent(verifier::inheritFoundSegments);
    }
    stored = checkpoint;
    verifier.addRecordedStreams(checkpoint.streams());
    coverage.raiseBaseline(checkpoint.getBaselineTs());
    uploadsBeforeClaim.values().forEach(verifier::addUploads);
    uploadsBeforeClaim.clear();
  }

  /** Returns whether the registry and storage agree that the task runs, and it is not suspended. */
  private boolean isAdvancing(Checkpoint checkpoint) {
    return !isSuspended
        && checkpoint.getState() == CheckpointState.RUNNING
        && checkpoint.lifecycle().satisfiesRequest(TaskLifecycles.getIntendedLifecycle(task));
  }

  private void decideRegistryUpdate(
      Checkpoint checkpoint, long nowNanos, List<TaskEffect> effects) {
    if (registryUpdate.canStart(nowNanos)) {
      TaskLifecycles.selectRegistryUpdate(task, checkpoint.lifecycle())
          .or(this::selectForkFailure)
          .ifPresent(
              update -> {
                registryUpdate.recordStart(nowNanos);
                effects.add(update);
              });
    }
  }

  /** Waits for the lineages in storage, because they can move the fork to an earlier time. */
  private Optional<RegistryUpdate> selectForkFailure() {
    return coverage
        .findFork()
        .filter(_ -> task.isLive() && barrier != null)
        .map(fork -> new FailTask(fork.describeCause() + "; start a new task"));
  }

  private void decideSnapshot(Checkpoint checkpoint, List<TaskEffect> effects) {
    boolean isNeeded = isAdvancing(checkpoint) && findManifestName(checkpoint).isEmpty();
    if (isNeeded != isSnapshotRunning) {
      isSnapshotRunning = isNeeded;
      effects.add(isNeeded ? new TaskEffect.StartSnapshot() : new TaskEffect.StopSnapshot());
    }
  }

  private Optional<String> findManifestName(Checkpoint checkpoint) {
    return checkpoint
        .publication()
        .map(Publication::snapshot)
        .or(() -> Optional.ofNullable(manifestName));
  }

  private void decideRecovery(Checkpoint checkpoint, long nowNanos, List<TaskEffect> effects) {
    if (barrier != null || !recovery.canStart(nowNanos)) {
      return;
    }
    if (isAdvancing(checkpoint)) {
      recovery.recordStart(nowNanos);
      effects.add(new TaskEffect.RecoverLineages(checkpoint.getBaselineTs(), followsRejoin));
    } else {
      recovery.recordCompletion();
    }
  }

  private void decideFeedback(Checkpoint checkpoint, long nowNanos, List<TaskEffect> effects) {
    if (!task.isLive() || isSuspended || checkpoint.getState() == CheckpointState.REMOVED) {
      return;
    }
    long baselineTs = checkpoint.getBaselineTs();
    boolean isIdle = spec.idleFlushInterval() != null && activity.isIdle(baselineTs);
    List<String> recipients =
        (areNodesIdle && !isIdle) || dependencyRequest.isRenewalDue(barrier, baselineTs)
            ? feedbackSchedule.takeAllNodes(nowNanos)
            : feedbackSchedule.takeDueNodes(nowNanos);
    if (recipients.isEmpty()) {
      return;
    }
    long previousListingTs = dependencyRequest.getRequestedTs();
    long listingTs = dependencyRequest.renewRequest(barrier, baselineTs);
    if (listingTs > previousListingTs) {
      recipients = feedbackSchedule.takeAllNodes(nowNanos); // The request counts as sent to all.
    }
    areNodesIdle = isIdle;
    for (String node : recipients) {
      effects.add(
          new TaskEffect.SendFeedback(
              node,
              verifier
                  .createFeedback(node, checkpoint)
                  .setIsIdle(isIdle)
                  .setDependencyListingTs(listingTs)
                  .build()));
    }
  }

  private Optional<WriteCheckpoint> selectWrite(long nowNanos) {
    Checkpoint checkpoint = stored;
    if (checkpoint == null) {
      var claim =
          new Transition.Claim(
              spec.incarnation(), owner, clusterId, OptionalLong.of(spec.startTs()));
      return Optional.of(new WriteCheckpoint(claim, Optional.empty()));
    }
    Lifecycle intended = TaskLifecycles.getIntendedLifecycle(task);
    if (!checkpoint.lifecycle().satisfiesRequest(intended)
        && checkpoint.getState() != CheckpointState.REMOVED) {
      var change = new Transition.ChangeLifecycle(spec.incarnation(), owner, intended);
      return Optional.of(new WriteCheckpoint(change, Optional.empty()));
    }
    RejoinBarrier currentBarrier = barrier;
    if (!isAdvancing(checkpoint)
        || currentBarrier == null
        || coverage.findFork().isPresent()
        || nowNanos - nextPublishNanos < 0) {
      return Optional.empty();
    }
    return selectPublish(checkpoint, currentBarrier, nowNanos)
        .or(() -> selectOffsetRecord(checkpoint, nowNanos))
        .map(transition -> new WriteCheckpoint(transition, Optional.of(currentBarrier)));
  }

  private Optional<Transition> selectPublish(
      Checkpoint checkpoint, RejoinBarrier currentBarrier, long nowNanos) {
    Optional<String> manifest = findManifestName(checkpoint);
    OptionalLong minimumTs = findPublishableTs();
    if (manifest.isEmpty()
        || minimumTs.isEmpty()
        || minimumTs.getAsLong() < spec.startTs()
        || !currentBarrier.admitsTimestamp(minimumTs.getAsLong())
        || !pacer.shouldPublish(checkpoint.findCheckpointTs(), minimumTs.getAsLong(), nowNanos)) {
      return Optional.empty();
    }
    if (minimumTs.getAsLong() < BackupLayout.parseRestorableTs(manifest.get())) {
      return Optional.empty(); // The log has not reached the last page of the snapshot.
    }
    if (findIncompleteGroup().isPresent()) {
      return Optional.empty();
    }
    var publication =
        new Publication(
            minimumTs.getAsLong(),
            manifest.get(),
            verifier.getFoundStreams(),
            exportLineages(checkpoint, currentBarrier),
            verifier.exportFoundSegments());
    return Optional.of(new Transition.Publish(spec.incarnation(), owner, publication));
  }

  private OptionalLong findPublishableTs() {
    long limitTs =
        findDependencyLimit().map(ReferencedGroups.Limit::closedTs).orElse(Long.MAX_VALUE);
    return coverage.findMinimumTs().stream()
        .map(minimumTs -> Math.min(minimumTs, limitTs))
        .findAny();
  }

  /**
   * Only a leaderless rejoin can lose entries, so at other times no task waits for other groups.
   */
  private Optional<ReferencedGroups.Limit> findDependencyLimit() {
    return stored != null && barrier != null && barrier.isRecentAt(stored.getBaselineTs())
        ? referencedGroups.findLimit(stored.getBaselineTs(), barrier)
        : Optional.empty();
  }

  /**
   * While storage can still apply an upload of lost entries, the lineages keep their earlier
   * epochs. A reader recognizes such a segment by them.
   */
  private Map<GroupId, Lineage> exportLineages(
      Checkpoint checkpoint, RejoinBarrier currentBarrier) {
    return currentBarrier.isRecentAt(checkpoint.getBaselineTs())
        ? coverage.extendLineages(
            checkpoint.publication().map(Publication::lineages).orElse(Map.of()))
        : coverage.exportLineages();
  }

  /**
   * Records found offsets while the checkpoint stalls, so that cursors can follow them. A rejected
   * run also causes a write: its node can then tell a copy of the object from the owner's.
   */
  private Optional<Transition> selectOffsetRecord(Checkpoint checkpoint, long nowNanos) {
    // Healthy publishes are a flush interval apart, and a write just before one would delay it.
    Duration delay = OFFSET_RECORD_INTERVAL.plus(spec.flushInterval());
    boolean isDue =
        verifier.getRejectionCount() != rejectionCountAtLastWrite
            || (nowNanos - lastWriteNanos >= delay.toNanos()
                && !verifier.getFoundStreams().equals(checkpoint.streams()));
    return isDue
        ? Optional.of(
            new Transition.RecordOffsets(
                spec.incarnation(), owner, ImmutableSortedMap.copyOf(verifier.getFoundStreams())))
        : Optional.empty();
  }
}
