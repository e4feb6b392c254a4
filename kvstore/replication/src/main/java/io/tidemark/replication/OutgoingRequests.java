package io.tidemark.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.replication.transport.PeerResponse;
import io.tidemark.replication.transport.PeerStreams;
import io.tidemark.replication.transport.StreamType;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends the requests of one Raft node that the rejoin gate allows, and observes the responses. */
final class OutgoingRequests implements PeerCaller {
  /** Time for the followers to detect the loss of their leader and to elect one of themselves. */
  private static final int CAMPAIGN_DELAY_ELECTION_TIMEOUTS = 3;

  private final GroupId group;
  private final PeerStreams streams;
  private final RejoinGate gate;
  private final FollowerTracker followers;
  private final Duration campaignDelay;
  private final Map<String, CompletableFuture<PeerResponse>> lastInstalls =
      new ConcurrentHashMap<>();
  private volatile long earliestCampaignNanos = System.nanoTime();

  OutgoingRequests(
      GroupId group,
      PeerStreams streams,
      RejoinGate gate,
      FollowerTracker followers,
      Duration electionTimeout) {
    this.group = group;
    this.streams = streams;
    this.gate = gate;
    this.followers = followers;
    campaignDelay = electionTimeout.multipliedBy(CAMPAIGN_DELAY_ELECTION_TIMEOUTS);
  }

  @Override
  public CompletableFuture<Message> callPeer(String node, Message request, Duration timeout) {
    // A candidate votes for itself. Stopping its pre-vote also keeps it from raising the term.
    if (request instanceof RequestVoteRequest vote && !gate.allowsVote(vote)) {
      return CompletableFuture.failedFuture(new UnavailableException("this replica is rejoining"));
    }
    // A slow leader steps down before its followers time out, so it would win the next election.
    if (request instanceof AppendEntriesRequest) {
      earliestCampaignNanos = System.nanoTime() + campaignDelay.toNanos();
    } else if (request instanceof RequestVoteRequest vote
        && vote.getPreVote()
        && System.nanoTime() - earliestCampaignNanos < 0) {
      return CompletableFuture.failedFuture(
          new UnavailableException("this replica has just stepped down"));
    }
    // Only a request on the same stream is certain to arrive after the installation request.
    CompletableFuture<PeerResponse> earlierInstall =
        StreamType.forRequest(request) == StreamType.CONTROL ? lastInstalls.get(node) : null;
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
          if (response.rejoinTerm() > 0) {
            gate.raiseRejoinTerm(response.rejoinTerm());
          }
          followers.recordResponse(node, response);
          return response.message();
        });
  }
}
