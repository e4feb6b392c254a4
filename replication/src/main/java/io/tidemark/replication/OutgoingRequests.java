package io.tidemark.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.replication.transport.PeerResponse;
import io.tidemark.replication.transport.PeerStreams;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends the requests of one Raft node that the rejoin gate allows, and observes the responses. */
final class OutgoingRequests implements PeerCaller {
  private final GroupId group;
  private final PeerStreams streams;
  private final RejoinGate gate;
  private final FollowerTracker followers;
  private final Map<String, CompletableFuture<PeerResponse>> lastInstalls =
      new ConcurrentHashMap<>();

  OutgoingRequests(GroupId group, PeerStreams streams, RejoinGate gate, FollowerTracker followers) {
    this.group = group;
    this.streams = streams;
    this.gate = gate;
    this.followers = followers;
  }

  @Override
  public CompletableFuture<Message> callPeer(String node, Message request, Duration timeout) {
    // A candidate votes for itself. Stopping its pre-vote also keeps it from raising the term.
    if (request instanceof RequestVoteRequest vote && !gate.allowsVote(vote)) {
      return CompletableFuture.failedFuture(new UnavailableException("this replica is rejoining"));
    }
    CompletableFuture<PeerResponse> earlierInstall = lastInstalls.get(node);
    CompletableFuture<PeerResponse> call = streams.sendRequest(node, group, request, timeout);
    if (request instanceof InstallSnapshotRequest) {
      lastInstalls.put(node, call);
    }
    return call.thenApply(
        response -> {
          // An installation may take hours, so its own timeout cannot detect that it was lost.
          if (earlierInstall != null
              && !earlierInstall.isDone()
              && !response.isInstallingSnapshot()) {
            earlierInstall.completeExceptionally(
                new UnavailableException(node + " is not installing the snapshot"));
          }
          followers.recordResponse(node, response);
          return response.message();
        });
  }
}
