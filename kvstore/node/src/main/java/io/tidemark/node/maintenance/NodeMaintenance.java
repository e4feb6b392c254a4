package io.tidemark.node.maintenance;

import com.google.common.base.Stopwatch;
import io.grpc.Channel;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.SplitRegions;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.feed.LockPusher;
import io.tidemark.node.feed.TimestampCloser;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import io.tidemark.node.move.RegionRepairer;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.List;

/** Schedules a node's periodic work. Each job has its own thread, so one cannot delay another. */
public final class NodeMaintenance implements AutoCloseable {

  private static final Duration SHORT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration LONG_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MIN_LOCK_SCAN_INTERVAL = Duration.ofMinutes(10);

  /**
   * Limits garbage collection to a tenth of a core. Nodes that started together collect together,
   * and at full speed each would take a core and its groups' locks. See journal/write-path-cost.md.
   */
  private static final int GARBAGE_PAUSE_FACTOR = 9;

  private final HostedGroups groups;
  private final MetadataClient metadata;
  private final long maxRegionBytes;
  private final List<PeriodicTask> tasks;

  /** Starts the jobs. */
  public NodeMaintenance(
      ServerContext context,
      MetadataClient metadata,
      HostedGroups groups,
      TimestampCloser closer,
      TidemarkClient client,
      PeerProbe probe) {
    this.groups = groups;
    this.metadata = metadata;
    maxRegionBytes = context.getConfig().store().maxRegionBytes();
    var reclaimer = new SpaceReclaimer(context.getDiskReserve());
    var pusher = new LockPusher(client);
    var commitRecords = new CommitRecordCollector(client, metadata, MIN_LOCK_SCAN_INTERVAL);
    var abortedImports = new AbortedImportCollector(client.getAdmin());
    StoreMetadata storeMetadata = StoreMetadata.of(metadata);
    var caller =
        new PeerLeaderCaller(storeMetadata.getGroupTable(), node -> getChannel(context, node));
    var repairer = new RegionRepairer(groups, metadata, caller, probe, client::fetchTimestamp);
    PeriodicTask repairTask =
        PeriodicTask.start("region-repair", SHORT_INTERVAL, repairer::repairNextGroup);
    storeMetadata.getLossyOverrides().addListener(repairTask::requestRun);
    tasks =
        List.of(
            repairTask,
            PeriodicTask.start(
                "split-by-size",
                SHORT_INTERVAL,
                () -> groups.forEachLedGroup(this::splitLargeRegions)),
            PeriodicTask.start(
                "close-timestamps",
                closer.getRefreshInterval(),
                () -> closer.refreshTimestamps(groups.listLedGroups())),
            PeriodicTask.start(
                "abandoned-locks",
                SHORT_INTERVAL,
                () -> groups.forEachLedGroup(pusher::resolveAbandonedLocks)),
            PeriodicTask.start(
                Thread.ofPlatform().name("reclaim-space").daemon(),
                SHORT_INTERVAL,
                () -> reclaimer.reclaimSpace(groups.listGroups())),
            PeriodicTask.start(
                "group-gauges", SHORT_INTERVAL, () -> GroupGauges.updateGauges(groups)),
            PeriodicTask.start(
                "commit-records",
                LONG_INTERVAL,
                () -> groups.forEachLedGroup(commitRecords::collectRecords)),
            PeriodicTask.start(
                "aborted-imports",
                LONG_INTERVAL,
                () -> groups.forEachLedGroup(abortedImports::collectImports)),
            PeriodicTask.start("garbage-collection", LONG_INTERVAL, this::collectGarbage),
            PeriodicTask.start("metadata-refresh", LONG_INTERVAL, this::refreshMetadata));
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private Channel getChannel(ServerContext context, String node) {
    return metadata
        .getMembership()
        .findChannel(node, context.getChannelPool())
        .orElseThrow(() -> new UnavailableException(node + " has no registered address"));
  }

  private void splitLargeRegions(HostedGroup group) {
    List<Key> splitKeys = group.getStore().findSplitKeys(maxRegionBytes);
    if (!splitKeys.isEmpty()) {
      SplitRegions.Builder split = SplitRegions.newBuilder();
      splitKeys.forEach(key -> split.addSplitKeys(key.toByteString()));
      group.executeCommand(Command.newBuilder().setSplitRegions(split), ProposalPriority.PACED);
    }
  }

  private void collectGarbage() {
    Stopwatch pageTime = Stopwatch.createStarted();
    for (HostedGroup group : groups.listGroups()) {
      group.getStore().collectGarbage(() -> pauseAfterPage(pageTime));
    }
  }

  private static void pauseAfterPage(Stopwatch pageTime) {
    try {
      Thread.sleep(pageTime.elapsed().multipliedBy(GARBAGE_PAUSE_FACTOR));
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
    pageTime.reset().start();
  }

  /** Watches are hints. A read also updates the cached value, in case a notification was lost. */
  private void refreshMetadata() {
    StoreMetadata.of(metadata).getGroupTable().readValue();
    StoreMetadata.of(metadata).getLossyOverrides().readValue();
  }
}
