package io.tidemark.node.move;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.node.proto.ImportPageRequest;
import io.tidemark.node.proto.MoveTargetGrpc;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Calls {@link MoveTargetService} on a group's leader, retrying through an election. */
public final class MoveTargetClient {
  /** A file waits for the budget of its target. Its region still serves meanwhile. */
  private static final Duration FILE_TIMEOUT = Duration.ofSeconds(20);

  /** Enough for a page of rows at about 40 kbit/s. */
  private static final Duration MAX_PAGE_TIMEOUT = Duration.ofMinutes(2);

  private final PeerLeaderCaller caller;
  private final Duration attemptTimeout;

  /** Creates a client that times out on a silent leader once its group can have elected another. */
  public MoveTargetClient(PeerLeaderCaller caller, Duration electionTimeout) {
    this.caller = caller;
    attemptTimeout = electionTimeout.plusSeconds(1);
  }

  /** Throws unless {@code target} exists and this node can reach its leader. */
  void checkReachable(GroupId target) {
    checkReachable(target, attemptTimeout);
  }

  private void checkReachable(GroupId target, Duration timeout) {
    sendRequest(ImportPageRequest.newBuilder().setGroup(target.value()).build(), timeout, () -> {});
  }

  /**
   * Returns once {@code target} has applied {@code page}. A page that times out although the leader
   * answers an empty request is too large for the link, and gets twice the time.
   */
  void importPage(GroupId target, MovePage page) {
    ImportPageRequest request = PageCodec.encodeRequest(target, page);
    Duration timeout = page.getFile().isEmpty() ? attemptTimeout : FILE_TIMEOUT;
    while (true) {
      var hasTimedOut = new AtomicBoolean();
      try {
        sendRequest(request, timeout, () -> hasTimedOut.set(true));
        return;
      } catch (UnavailableException e) {
        if (!hasTimedOut.get() || timeout.compareTo(MAX_PAGE_TIMEOUT) >= 0) {
          throw e;
        }
      }
      timeout = timeout.multipliedBy(2);
      checkReachable(target, timeout); // The canceled page can still occupy the link.
    }
  }

  private void sendRequest(ImportPageRequest request, Duration timeout, Runnable timeoutListener) {
    caller.callLeader(
        new GroupId(request.getGroup()),
        timeout.multipliedBy(2),
        channel -> {
          try {
            return MoveTargetGrpc.newBlockingStub(channel)
                .withDeadlineAfter(timeout)
                .importPage(request);
          } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
              timeoutListener.run();
            }
            throw e;
          }
        });
  }
}
