package io.tidemark.node.maintenance;

import com.google.common.collect.Lists;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.store.proto.Command;
import java.time.Duration;
import java.util.List;

/**
 * Forgets the transactions whose client died after committing. A commit record is needed while any
 * group has a lock of its transaction, so one node first resolves the locks of the whole key space.
 * That scan goes by key range, and so cannot miss a lock that moves between groups.
 */
final class CommitRecordCollector {
  private static final Duration MIN_SCAN_INTERVAL = Duration.ofMinutes(10);
  private static final int MAX_RECORDS_PER_RUN = 1024;

  /**
   * The cluster's lock scans, as stored in ZooKeeper.
   *
   * @param startedTs the timestamp of the latest scan
   * @param resolvedTs no transaction that committed at or before it has a lock
   */
  private record LockScan(long startedTs, long resolvedTs) {
    LockScan startIfDue(long timestamp) {
      return timestamp >= Timestamps.plus(startedTs, MIN_SCAN_INTERVAL)
          ? new LockScan(timestamp, resolvedTs)
          : this;
    }

    LockScan raiseResolvedTs(long timestamp) {
      return new LockScan(startedTs, Math.max(resolvedTs, timestamp));
    }
  }

  private final TidemarkClient client;
  private final Document<LockScan> lockScan;

  CommitRecordCollector(TidemarkClient client, MetadataClient metadata) {
    this.client = client;
    lockScan = metadata.openDocument("lock-scan", LockScan.class, new LockScan(0, 0));
  }

  void collectRecords(HostedGroup group) {
    if (group.getStore().listStoredPins(Long.MAX_VALUE, /* limit= */ 1).isEmpty()) {
      return;
    }
    List<ForgetTransactionRequest> requests =
        group.getStore().listStoredPins(scanLocksIfDue().resolvedTs(), MAX_RECORDS_PER_RUN);
    group.executeCommands(
        Lists.transform(requests, CommitRecordCollector::toCommand), ProposalPriority.PACED);
  }

  private LockScan scanLocksIfDue() {
    Snapshot snapshot = client.openSnapshot();
    long timestamp = snapshot.getTimestamp();
    LockScan scan = lockScan.updateValue(current -> current.startIfDue(timestamp));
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
