package io.tidemark.node.move;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileLocation;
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
    importPage(
        PageCodec.encodeRequest(target, page),
        page.getFile().isEmpty() ? attemptTimeout : FILE_TIMEOUT);
  }

  /** As {@link #importPage(GroupId, MovePage)}, with the page's file staged at {@code source}. */
  void importStagedPage(GroupId target, MovePage page, FileLocation source) {
    MovePage stagedPage =
        page.toBuilder().clearFile().setAttachmentChecksum(source.getFile().getChecksum()).build();
    importPage(
        PageCodec.encodeRequest(target, stagedPage).toBuilder().setStagedFile(source).build(),
        FILE_TIMEOUT);
  }

  private void importPage(ImportPageRequest request, Duration firstTimeout) {
    var target = new GroupId(request.getGroup());
    Duration timeout = firstTimeout;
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
