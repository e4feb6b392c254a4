package io.tidemark.node.restore;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.client.ClusterRestoreTarget;
import io.tidemark.node.batch.Urgency;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.runtime.concurrent.Poller;
import io.tidemark.store.IngestFileWriter;
import io.tidemark.store.proto.Command;
import io.tidemark.store.proto.IngestFile;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds each SST file once, on this node, for all replicas of its group. */
public final class StoreRestoreSink implements RestoreSink {
  private static final Logger logger = LoggerFactory.getLogger(StoreRestoreSink.class);

  /** Half of a group's queue, so that the clients of its other ranges are not refused. */
  private static final int MAX_REPLICATING_BYTES = (int) (HostedGroup.MAX_OUTSTANDING_BYTES / 2);

  /** Polls until the followers have caught up, but lets a very slow one only delay each file. */
  private static final Poller FOLLOWER_POLLER =
      new Poller(Duration.ofSeconds(2), Duration.ofMillis(10));

  private final HostedGroups groups;
  private final ClusterRestoreTarget cluster;
  private final Semaphore replicatingBytes = new Semaphore(MAX_REPLICATING_BYTES, /* fair= */ true);

  public StoreRestoreSink(HostedGroups groups, ClusterRestoreTarget cluster) {
    this.groups = groups;
    this.cluster = cluster;
  }

  @Override
  public void ingestVersions(String restoreId, GroupId group, Consumer<VersionWriter> producer) {
    ByteString contents = buildFile(producer);
    try {
      replicateFile(restoreId, group, contents);
    } catch (UnavailableException e) {
      logger.debug("Forwarding a file to the leader of group {}: {}", group, e.getMessage());
      cluster.ingestFile(restoreId, group, contents);
    }
  }

  /** Replicates a file in a group that this node leads, no faster than its followers apply them. */
  void replicateFile(String restoreId, GroupId group, ByteString contents) {
    HostedGroup ledGroup = groups.getLedGroup(group);
    int permits = Math.min(contents.size(), MAX_REPLICATING_BYTES);
    replicatingBytes.acquireUninterruptibly(permits); // Every holder has a timeout.
    try {
      waitForFollowers(ledGroup, contents.size());
      var ingest = IngestFile.newBuilder().setRestoreId(restoreId).setContents(contents);
      ledGroup.executeCommand(Command.newBuilder().setIngestFile(ingest), Urgency.IMMEDIATE);
    } finally {
      replicatingBytes.release(permits);
    }
  }

  /**
   * A commit waits only for a quorum's logs. Without this wait, unapplied files would fill a slow
   * follower's heap, or the follower would have to download the whole group as a snapshot.
   */
  private static void waitForFollowers(HostedGroup group, int fileBytes) {
    var _ =
        FOLLOWER_POLLER.waitUntil(
            () ->
                group.getReplica().getFollowerLagEntries() * fileBytes
                    <= HostedGroup.MAX_OUTSTANDING_BYTES);
  }

  private static ByteString buildFile(Consumer<VersionWriter> producer) {
    try (var writer = new IngestFileWriter()) {
      producer.accept(
          (data, keyOffset, keyLength, valueLength, commitTs) ->
              writer.addVersion(
                  data, keyOffset, keyLength, data, keyOffset + keyLength, valueLength, commitTs));
      return writer.finishFile();
    }
  }
}
