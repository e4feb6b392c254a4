package io.tidemark.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.replication.transport.PeerStreams;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of one Raft node that the rejoin gate allows, and observes the responses. */
record OutgoingRequests(
    GroupId group, PeerStreams streams, RejoinGate gate, FollowerTracker followers)
    implements PeerCaller {
  @Override
  public CompletableFuture<Message> callPeer(String node, Message request, Duration timeout) {
    // A candidate votes for itself. Stopping its pre-vote also keeps it from raising the term.
    if (request instanceof RequestVoteRequest vote && !gate.allowsVote(vote)) {
      return CompletableFuture.failedFuture(new UnavailableException("this replica is rejoining"));
    }
    return streams
        .sendRequest(node, group, request, timeout)
        .thenApply(
            response -> {
              followers.recordResponse(node, response);
              return response.message();
            });
  }
}
