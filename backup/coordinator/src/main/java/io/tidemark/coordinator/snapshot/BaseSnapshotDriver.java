package io.tidemark.coordinator.snapshot;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.manifest.InheritedManifests;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.statemachine.TaskCoverage;
import io.tidemark.coverage.Advancer;
import io.tidemark.coverage.GroupReport;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes an incarnation's base snapshot.
 *
 * <p>Each round asks the node that last reported a group for that group's uncovered regions.
 * Progress is tracked by key range, so a region that splits, moves or loses its node is just
 * uncovered in the next round. The manifest is written once the files cover the task.
 */
public final class BaseSnapshotDriver implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_ROUND_DELAY = Duration.ofSeconds(2);
  private static final Logger logger = LoggerFactory.getLogger(BaseSnapshotDriver.class);

  private final CoordinatorContext context;
  private final TaskStorage storage;
  private final TaskSpec spec;
  private final TaskCoverage coverage;
  private final Consumer<String> manifestListener;
  private final Map<GroupId, GroupScan> scans = new ConcurrentHashMap<>();
  private final PeriodicTask roundTask;
  private volatile SnapshotProgress progress = SnapshotProgress.NONE;
  private volatile boolean complete;
  private volatile boolean hasWrongKeyset;

  /** Written only by the thread of {@code roundTask}. */
  private volatile @Nullable SnapshotFileSet files;

  /**
   * Starts the driver. {@code manifestListener} receives the manifest's relative name once it is
   * stored. Every file of the manifest has been found through {@code storage}.
   */
  public BaseSnapshotDriver(
      CoordinatorContext context,
      TaskStorage storage,
      TaskCoverage coverage,
      Consumer<String> manifestListener) {
    this.context = context;
    this.storage = storage;
    this.spec = storage.spec();
    this.coverage = coverage;
    this.manifestListener = manifestListener;
    this.roundTask = PeriodicTask.start("snapshot-" + spec.name(), ROUND_INTERVAL, this::runRound);
  }

  /** Returns the progress, or empty if the snapshot is complete. */
  public Optional<SnapshotProgress> findProgress() {
    if (complete) {
      return Optional.empty();
    }
    // The size also grows while a new owner loads the files of its predecessors.
    SnapshotFileSet fileSet = files;
    return Optional.of(
        fileSet == null ? progress : progress.withStoredBytes(fileSet.getStoredBytes()));
  }

  /** Returns whether the snapshot waits for this coordinator to get a permitted keyset. */
  public boolean hasWrongKeyset() {
    return hasWrongKeyset;
  }

  @Override
  public void close() {
    roundTask.close();
    scans.values().forEach(GroupScan::abortScan);
  }

  private void runRound() throws InterruptedException {
    if (complete) {
      return;
    }
    try {
      advanceSnapshot();
    } catch (RuntimeException e) {
      if (e instanceof DamagedBackupException) {
        scans.values().forEach(GroupScan::abortScan);
        files = null;
      }
      progress = progress.withError(e.getMessage());
      throw e;
    }
  }

  private void advanceSnapshot() throws InterruptedException {
    if (files == null) {
      checkKeyset();
      Optional<ParentLink> parent = storage.readCheckpoint().task().parent();
      if (parent.isPresent()) {
        finishSnapshot(writeInheritedManifest(parent.get()));
        return;
      }
      files = new SnapshotFileSet(storage, FileCatalog.Limits.DEFAULT);
    }
    files.loadFiles();
    if (files.isComplete()) {
      String manifestName = files.writeManifest();
      logger.info(
          "Base snapshot of task {} is complete: {} bytes", spec.name(), files.getStoredBytes());
      finishSnapshot(manifestName);
    } else {
      var stopwatch = Stopwatch.createStarted();
      dispatchScans(files);
      // A round visits every region, so rounds are spaced further apart in a larger cluster.
      Thread.sleep(Comparators.min(stopwatch.elapsed().multipliedBy(9), MAX_ROUND_DELAY));
      files.storeFullParts();
    }
  }

  /** Runs before any scan, because an owner with another keyset could read none of its files. */
  private void checkKeyset() {
    try {
      storage.createKeySelector().checkKey();
      hasWrongKeyset = false;
    } catch (KeysetException e) {
      hasWrongKeyset = true;
      throw new KeysetException("on %s, %s".formatted(context.name(), e.getMessage()));
    }
  }

  /** The base of a continued incarnation is in its parent, so its manifest has no files. */
  private String writeInheritedManifest(ParentLink parent) {
    return SnapshotFileSet.storeManifest(
        storage.store(),
        storage.getLayout(),
        spec.startTs(),
        InheritedManifests.sealManifest(
            new KeyRecordStore(storage.store(), storage.getLayout()),
            storage.loadEncryption(),
            parent,
            spec.startTs(),
            spec.ranges(),
            link -> isRegisteredParent(context.getRegistry().readState(), spec, link)));
  }

  /**
   * Returns whether {@code link} names the restore that has registered {@code child}. The registry
   * keeps that restore until the child first publishes, with only the span of its ranges. No other
   * restore with that span can end after the start of a live task.
   */
  static boolean isRegisteredParent(RegistryState registry, TaskSpec child, ParentLink link) {
    return registry.restores().stream()
        .filter(restore -> restore.ranges().getSpan().equals(child.ranges().getSpan()))
        .filter(restore -> requireNonNullElse(restore.endTs(), Long.MAX_VALUE) > child.startTs())
        .anyMatch(
            restore ->
                restore.source().equals(link.incarnation())
                    && restore.restoredTs() == link.restoredTs());
  }

  private void finishSnapshot(String manifestName) {
    // The retention may have changed during the snapshot.
    context
        .getRegistry()
        .getCachedState()
        .findTask(spec.incarnation())
        .ifPresent(
            task -> new TaskStorage(task.spec(), storage.store()).createWindow(manifestName));
    complete = true;
    manifestListener.accept(storage.getLayout().toRelativeName(manifestName));
  }

  private void dispatchScans(SnapshotFileSet fileSet) {
    // Determined first, so that the coverage below includes every file of the other scans.
    Map<GroupId, GroupScan> unfinishedScans =
        Map.copyOf(Maps.filterValues(scans, scan -> !scan.isFinished()));
    KeyRanges uncovered = fileSet.listUncoveredRanges();
    List<SnapshotProgress.PendingRange> pendingRanges = new ArrayList<>();
    long regionCount = 0;
    long pendingRegionCount = 0;
    for (GroupReport report : coverage.queryAdvancer(Advancer::listLatestReports)) {
      var plan = GroupScanPlan.planScan(report.getWatermark().regions(), spec.ranges(), uncovered);
      regionCount += plan.regionCount();
      pendingRegionCount += plan.pendingRegionCount();
      List<KeyRange> ranges = plan.nextRanges();
      if (ranges.isEmpty()) {
        continue;
      }
      GroupId group = report.stream().getGroup();
      Optional<String> error = Optional.ofNullable(scans.get(group)).flatMap(GroupScan::findError);
      pendingRanges.add(new SnapshotProgress.PendingRange(ranges.getFirst(), report.node(), error));
      GroupScan unfinished = unfinishedScans.get(group);
      if (unfinished == null) {
        startScan(report.node(), group, ranges, fileSet);
      } else if (!unfinished.getNode().equals(report.node())) {
        unfinished.cancelCall();
      }
    }
    progress =
        new SnapshotProgress(
            regionCount - pendingRegionCount,
            regionCount,
            fileSet.getStoredBytes(),
            pendingRanges,
            null);
  }

  private void startScan(
      String node, GroupId group, List<KeyRange> ranges, SnapshotFileSet fileSet) {
    SnapshotRangesRequest request =
        SnapshotRangesRequest.newBuilder()
            .setIncarnation(spec.incarnation().value())
            .setGroup(group.value())
            .addAllRanges(Lists.transform(ranges, KeyRange::toMessage))
            .build();
    String rootDirectory = storage.getLayout().getRootDirectory();
    Consumer<SnapshotRangesResponse> fileConsumer =
        file -> fileSet.addFile(rootDirectory + file.getObjectName(), file.getObjectBytes());
    context
        .metadata()
        .getMembership()
        .findCachedMember(node)
        .map(member -> context.channels().getChannel(member.name(), member.address()))
        .ifPresent(
            channel -> scans.put(group, GroupScan.startScan(node, channel, request, fileConsumer)));
  }
}
