package io.tidemark.node.ingest;

import io.tidemark.api.GroupId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.FileIdentity;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.replication.staging.FileTransfers;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends a file that this node has built straight to the replicas of any group, so that the group's
 * leader has only its name to replicate. Thread-safe.
 *
 * @param replicaResolver returns the presumed replicas of a group. The leader completes the
 *     transfer for the actual ones.
 */
public record FileStager(
    String localNode,
    FileTransfers transfers,
    FileReplicator replicator,
    Function<GroupId, List<String>> replicaResolver,
    Supplier<ProtocolVersion> activeVersion) {
  /** If false, the cluster may have nodes of release 0.6.0, and a file must be inside its entry. */
  public boolean isEnabled() {
    return activeVersion.get().isAtLeast(ProtocolVersion.V4);
  }

  /**
   * Stages {@code contents} on the replicas of {@code group}, and keeps a copy on this node while
   * {@code proposer} runs.
   *
   * @throws io.tidemark.api.TidemarkException if a replica lacks the disk space
   */
  public void stageFile(
      GroupId group, InputStream contents, long sizeBytes, Consumer<FileLocation> proposer) {
    List<String> replicas = replicaResolver.apply(group);
    List<String> answeringNodes =
        ConcurrentCalls.mapAll(
                replicas,
                Math.max(1, replicas.size()),
                node -> Optional.of(node).filter(_ -> replicator.leaseDiskSpace(node, sizeBytes)))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    FileIdentity file = transfers.getStagingArea().createFile(contents);
    try {
      FileLocation source = FileLocation.newBuilder().setFile(file).setNode(localNode).build();
      int quorumSize = replicas.size() / 2 + 1;
      // On a saturated link leases time out, and the leader could not copy the file within one
      // call.
      transfers.offerFile(
          source, answeringNodes.size() >= quorumSize ? answeringNodes : replicas, quorumSize);
      proposer.accept(source);
    } finally {
      transfers.getStagingArea().releaseFile(file);
    }
  }
}
