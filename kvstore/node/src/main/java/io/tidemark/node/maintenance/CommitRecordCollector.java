package io.tidemark.node.maintenance;

import com.google.common.collect.Lists;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.engine.proto.Command;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.placement.metadata.RejoinMarker;
import io.tidemark.placement.metadata.StoreMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Forgets the transactions whose client died after committing. A commit record is needed while any
 * group has a lock of its transaction, so one node first resolves the locks of the whole key space.
 * That scan goes by key range, and so cannot miss a lock that moves between groups.
 *
 * <p>A group that loses its last entries regains the locks that they resolved. So a record stays
 * until a later scan has confirmed the first, with no leaderless rejoin since before the first. Not
 * thread-safe.
 */
final class CommitRecordCollector {
  private static final int MAX_RECORDS_PER_RUN = 1024;

  /**
   * The cluster's lock scans, as stored in ZooKeeper.
   *
   * @param startedTs the timestamp of the latest scan
   * @param resolvedTs no transaction that committed at or before it has a lock
   */
  private record LockScan(long startedTs, long resolvedTs) {
    LockScan startIfDue(long timestamp, Duration minScanInterval) {
      return timestamp >= Timestamps.plus(startedTs, minScanInterval)
          ? new LockScan(timestamp, resolvedTs)
          : this;
    }

    LockScan raiseResolvedTs(long timestamp) {
      return new LockScan(startedTs, Math.max(resolvedTs, timestamp));
    }
  }

  /**
   * The scans that this node has observed since it first read {@code rejoinVersion}.
   *
   * @param confirmedTs the {@code resolvedTs} of the counted scan before the last one, or 0
   * @param resolvedTs that of the last counted scan, or 0
   * @param nextScanTs only a scan that starts after this timestamp counts
   */
  private record ScanHistory(
      Optional<RejoinMarker.Version> rejoinVersion,
      long confirmedTs,
      long resolvedTs,
      long nextScanTs) {}

  private final TidemarkClient client;
  private final Duration minScanInterval;
  private final RejoinMarker rejoinMarker;
  private final Document<LockScan> lockScan;
  private @Nullable ScanHistory history;

  CommitRecordCollector(TidemarkClient client, MetadataClient metadata, Duration minScanInterval) {
    this.client = client;
    this.minScanInterval = minScanInterval;
    rejoinMarker = StoreMetadata.of(metadata).getRejoinMarker();
    lockScan = metadata.openDocument("lock-scan", LockScan.class, new LockScan(0, 0));
  }

  void collectRecords(HostedGroup group) {
    if (group.getStore().listStoredPins(Long.MAX_VALUE, /* limit= */ 1).isEmpty()) {
      return;
    }
    history = extendHistory(scanLocksIfDue());
    List<ForgetTransactionRequest> requests =
        group.getStore().listStoredPins(history.confirmedTs(), MAX_RECORDS_PER_RUN);
    group.executeCommands(
        Lists.transform(requests, CommitRecordCollector::toCommand), ProposalPriority.PACED);
  }

  /**
   * Reads the marker after {@code scan}, so that it includes every rejoin before the scan's end.
   */
  private ScanHistory extendHistory(LockScan scan) {
    Optional<RejoinMarker.Version> rejoinVersion = rejoinMarker.readVersion();
    long currentTs = client.fetchTimestamp();
    if (history == null || !history.rejoinVersion().equals(rejoinVersion)) {
      return new ScanHistory(rejoinVersion, /* confirmedTs= */ 0, /* resolvedTs= */ 0, currentTs);
    }
    if (scan.resolvedTs() <= history.nextScanTs()) {
      return history;
    }
    // A slow scan can end just before the next one starts.
    long nextScanTs = Timestamps.plus(currentTs, minScanInterval.dividedBy(2));
    return new ScanHistory(rejoinVersion, history.resolvedTs(), scan.resolvedTs(), nextScanTs);
  }

  private LockScan scanLocksIfDue() {
    Snapshot snapshot = client.openSnapshot();
    long timestamp = snapshot.getTimestamp();
    LockScan scan = lockScan.updateValue(current -> current.startIfDue(timestamp, minScanInterval));
    if (scan.startedTs() != timestamp) {
      return scan;
    }
    snapshot.resolveLocks(KeyRanges.ALL);
    return lockScan.updateValue(current -> current.raiseResolvedTs(timestamp));
  }

  private static Command toCommand(ForgetTransactionRequest request) {
    return Command.newBuilder()
        .setKv(KvOperation.newBuilder().setForgetTransaction(request))
        .build();
  }
}
