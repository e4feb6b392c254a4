package io.tidemark.node.move;

import io.tidemark.api.GroupId;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.node.proto.ImportPageRequest;
import io.tidemark.node.proto.MoveTargetGrpc;
import io.tidemark.store.proto.MovePage;
import java.time.Duration;

/** Calls {@link MoveTargetService} on a group's leader, retrying through an election. */
public final class MoveTargetClient {
  /** A file waits for the budget of its target. Its region still serves meanwhile. */
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(20);

  private final PeerLeaderCaller caller;
  private final Duration attemptTimeout;

  /** Creates a client that times out on a silent leader once its group can have elected another. */
  public MoveTargetClient(PeerLeaderCaller caller, Duration electionTimeout) {
    this.caller = caller;
    attemptTimeout = electionTimeout.plusSeconds(1);
  }

  /** Throws unless {@code target} exists and this node can reach its leader. */
  void checkReachable(GroupId target) {
    sendRequest(ImportPageRequest.newBuilder().setGroup(target.value()).build(), attemptTimeout);
  }

  /** Returns once {@code target} has applied {@code page}. */
  void importPage(GroupId target, MovePage page) {
    sendRequest(
        PageCodec.encodeRequest(target, page),
        page.getFile().isEmpty() ? attemptTimeout : FILE_TIMEOUT);
  }

  private void sendRequest(ImportPageRequest request, Duration timeout) {
    caller.callLeader(
        new GroupId(request.getGroup()),
        timeout.multipliedBy(2),
        channel ->
            MoveTargetGrpc.newBlockingStub(channel).withDeadlineAfter(timeout).importPage(request));
  }
}
