package io.tidemark.node.ingest;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Channel;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupRestoreGrpc;
import io.tidemark.api.proto.LeaseDiskSpaceRequest;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates commands that contain bulk data, in the groups that this node leads: the writes of a
 * rollback, and SST files until {@link FileStager} is enabled. Thread-safe.
 */
public final class FileReplicator {
  private static final Logger logger = LoggerFactory.getLogger(FileReplicator.class);

  /** Half of a group's queue, so that the clients of its other ranges are not refused. */
  private static final int MAX_REPLICATING_BYTES = (int) (HostedGroup.MAX_OUTSTANDING_BYTES / 2);

  /** Polls until the followers have caught up, but lets a very slow one only delay each file. */
  private static final RetryPolicy FOLLOWER_POLLING =
      RetryPolicy.forPolling(Duration.ofSeconds(2), Duration.ofMillis(10));

  private static final Duration LEASE_CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final RetryPolicy LEASE_POLLING =
      RetryPolicy.forPolling(
          DiskSpaceLeases.LEASE_DURATION.multipliedBy(5), Duration.ofMillis(100));

  private final Function<String, Optional<Channel>> findChannel;
  private final FileWindow window = new FileWindow(MAX_REPLICATING_BYTES);

  public FileReplicator(Function<String, Optional<Channel>> findChannel) {
    this.findChannel = findChannel;
  }

  /** Replicates {@code command} no faster than the followers apply files, and if all have space. */
  @CanIgnoreReturnValue
  public CommandResult replicateCommand(
      HostedGroup ledGroup, Command.Builder command, int fileBytes) {
    return replicateCommand(ledGroup, command, fileBytes, () -> {});
  }

  /** Also runs {@code beforeProposal} once the waits for followers and disk space have ended. */
  public CommandResult replicateCommand(
      HostedGroup ledGroup, Command.Builder command, int fileBytes, Runnable beforeProposal) {
    var entryTime = Stopwatch.createUnstarted();
    window.acquireBytes(fileBytes); // Every holder has a timeout.
    try {
      waitForFollowers(ledGroup, fileBytes);
      ledGroup.getReplica().listCaughtUpMembers().forEach(node -> leaseDiskSpace(node, fileBytes));
      beforeProposal.run();
      entryTime.start();
      return ledGroup.executeCommand(command, ProposalPriority.IMMEDIATE);
    } finally {
      window.releaseBytes(fileBytes, entryTime.elapsed());
    }
  }

  /**
   * A commit waits only for a quorum's logs. Without this wait, unapplied files would fill a slow
   * follower's heap, or the follower would have to download the whole group as a snapshot.
   */
  private static void waitForFollowers(HostedGroup group, int fileBytes) {
    var _ =
        FOLLOWER_POLLING.waitUntil(
            () ->
                group.getReplica().getFollowerLagEntries() * fileBytes
                    <= HostedGroup.MAX_OUTSTANDING_BYTES);
  }

  /** Waits for a lease, and returns false if {@code node} does not answer. */
  @CanIgnoreReturnValue
  boolean leaseDiskSpace(String node, long fileBytes) {
    var hasAnswered = new AtomicBoolean();
    if (!LEASE_POLLING.waitUntil(
        () -> {
          Optional<Boolean> isGranted = requestLease(node, fileBytes);
          hasAnswered.set(isGranted.isPresent());
          return isGranted.orElse(true);
        })) {
      throw new UnavailableException("other files keep leasing the disk space of node " + node);
    }
    return hasAnswered.get();
  }

  /** A node that does not answer cannot object: the group goes on without it. */
  public boolean requestDiskSpace(String node, long fileBytes) {
    return requestLease(node, fileBytes).orElse(true);
  }

  /** Returns whether the lease is granted, or empty if {@code node} does not answer. */
  private Optional<Boolean> requestLease(String node, long fileBytes) {
    var request = LeaseDiskSpaceRequest.newBuilder().setByteCount(fileBytes).build();
    try {
      return findChannel
          .apply(node)
          .map(GroupRestoreGrpc::newBlockingStub)
          .map(stub -> stub.withDeadlineAfter(LEASE_CALL_TIMEOUT))
          .map(stub -> RpcErrors.call(() -> stub.leaseDiskSpace(request)).getGranted());
    } catch (UnavailableException e) {
      logger.debug("Cannot lease disk space on {}: {}", node, e.getMessage());
      return Optional.empty();
    } catch (TidemarkException e) {
      throw new TidemarkException(
          "cannot store the data on node %s: %s".formatted(node, e.getMessage()), e);
    }
  }
}
