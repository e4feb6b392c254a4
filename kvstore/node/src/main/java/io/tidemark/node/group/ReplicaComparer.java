package io.tidemark.node.group;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.ComputeDigest;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.proto.ListDigestsRequest;
import io.tidemark.node.proto.ListDigestsResponse;
import io.tidemark.node.proto.ReplicaDigestsGrpc;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ScrubSchedule;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds replicas whose state differs although their files are intact. Each leader periodically logs
 * a request for the digest of the next slice of rows. Each replica compares its digests with those
 * of its peers, and reports itself as damaged if they outvote it.
 */
public final class ReplicaComparer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaComparer.class);

  /** Loading a Raft snapshot waits for a digest in progress. */
  private static final long MAX_SLICE_BYTES = 64 << 20;

  private static final Counter COMPARISONS =
      Counter.builder()
          .name("tidemark_node_replica_comparisons_total")
          .help("Comparisons of a replica's digest with those of its peers.")
          .labelNames("verdict")
          .register();

  private final ReplicaSupervisor supervisor;
  private final HostedGroups groups;
  private final PeerProbe probe;
  private final ScrubSchedule schedule;
  private final PeriodicTask task;

  public ReplicaComparer(ReplicaSupervisor supervisor, PeerProbe probe, ScrubSchedule schedule) {
    this.supervisor = supervisor;
    this.groups = supervisor.getGroups();
    this.probe = probe;
    this.schedule = schedule;
    task = PeriodicTask.start("replica-comparer", schedule.getStepInterval(), this::runStep);
  }

  /** Returns the service through which peers read this node's digests. */
  public BindableService getService() {
    return new ReplicaDigestsGrpc.ReplicaDigestsImplBase() {
      @Override
      public void listDigests(
          ListDigestsRequest request, StreamObserver<ListDigestsResponse> observer) {
        RpcErrors.sendResponse(
            observer,
            () -> {
              RecentDigests digests = groups.getGroup(new GroupId(request.getGroup())).getDigests();
              return ListDigestsResponse.newBuilder()
                  .putAllHashes(digests.getHashesByIndex())
                  .build();
            });
      }
    };
  }

  @Override
  public void close() {
    task.close();
  }

  private void runStep() {
    groups.listGroups().forEach(this::compareDigests);
    groups.forEachLedGroup(this::requestDigest);
  }

  private void requestDigest(HostedGroup group) {
    long stepBytes = schedule.computeStepBytes(group.getStore().estimateBytes(KeyRange.ALL));
    ComputeDigest.Builder command =
        ComputeDigest.newBuilder()
            .setStart(group.getDigests().getNextPosition())
            .setMaxBytes(Math.min(stepBytes, MAX_SLICE_BYTES));
    group.executeCommand(Command.newBuilder().setComputeDigest(command), ProposalPriority.PACED);
  }

  private void compareDigests(HostedGroup group) {
    Map<Long, Long> localHashes = group.getDigests().getHashesByIndex();
    if (localHashes.isEmpty()) {
      return;
    }
    List<String> members = group.getReplica().getMembers();
    List<Map<Long, Long>> peerDigests =
        members.stream()
            .filter(member -> !member.equals(probe.nodeName()))
            .map(peer -> probe.listDigests(peer, group.getId()))
            .toList();
    localHashes.forEach(
        (index, hash) -> {
          List<Long> peerHashes =
              peerDigests.stream().flatMap(hashes -> Stream.ofNullable(hashes.get(index))).toList();
          if (!peerHashes.isEmpty()) {
            reportComparison(
                group.getId(),
                index,
                DigestComparison.compareHashes(hash, peerHashes, members.size()));
          }
        });
  }

  private void reportComparison(GroupId id, long index, DigestComparison verdict) {
    COMPARISONS.labelValues(verdict.name().toLowerCase(Locale.ROOT)).inc();
    switch (verdict) {
      case MATCHING -> {}
      case DISPUTED -> logger.warn("The replicas of group {} differ after entry {}", id, index);
      case OUTVOTED ->
          supervisor.reportDamage(
              id,
              new DamagedFileException(
                  "its state after entry %d differs from that of the others".formatted(index)));
    }
  }
}
