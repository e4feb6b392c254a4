package io.tidemark.replication.rejoin;

import com.alipay.sofa.jraft.entity.LogId;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.transport.PeerCaller;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Requests and interprets the states of a group's members. */
public final class MemberStates {
  private MemberStates() {}

  /** Completes within {@code timeout} with the state of each of {@code nodes} that answered. */
  public static CompletableFuture<Map<String, MemberState>> requestStates(
      PeerCaller caller, Collection<String> nodes, Duration timeout) {
    Map<String, MemberState> answers = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        nodes.stream()
            .map(
                node ->
                    caller
                        .callPeer(node, GetMemberStateRequest.getDefaultInstance(), timeout)
                        .handle(
                            (response, _) ->
                                response instanceof MemberState state
                                    ? answers.put(node, state)
                                    : null))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).thenApply(_ -> answers);
  }

  public static LogId getLastLogId(MemberState state) {
    return new LogId(state.getLastLogIndex(), state.getLastLogTerm());
  }

  /** A member without a term counts, because a majority stored one before the first entry. */
  static boolean showsLoss(MemberState state, MemberState newest) {
    return state.getHasLostEntries() || (state.getTerm() == 0 && newest.getLastLogIndex() > 0);
  }
}
