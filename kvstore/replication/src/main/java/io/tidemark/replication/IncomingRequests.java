package io.tidemark.replication;

import static com.google.common.util.concurrent.MoreExecutors.newSequentialExecutor;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.transport.PeerResponse;
import io.tidemark.replication.transport.RequestHandler;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests that the rejoin gate admits to one Raft node. The network thread handles only
 * the small appends that cannot block it.
 */
final class IncomingRequests implements RequestHandler {
  private static final int MAX_DIRECT_APPEND_BYTES = 256 << 10;

  private final RaftNode node;
  private final RejoinGate gate;
  private final TrialElection trialElection;
  private final LongSupplier appliedIndex;
  private final Executor executor;
  private final AttachmentGate attachmentGate;
  private final CatchUpBudget catchUpBudget;
  private final AtomicReference<@Nullable Message> unansweredInstall = new AtomicReference<>();

  /** Keeps pipelined appends in order. Other requests can block for long and run beside it. */
  private final Executor appendExecutor;

  private final AtomicInteger queuedAppendCount = new AtomicInteger();

  IncomingRequests(
      RaftNode node,
      RejoinGate gate,
      TrialElection trialElection,
      LongSupplier appliedIndex,
      AttachmentGate attachmentGate,
      CatchUpBudget catchUpBudget,
      Executor executor) {
    this.attachmentGate = attachmentGate;
    this.catchUpBudget = catchUpBudget;
    this.node = node;
    this.gate = gate;
    this.trialElection = trialElection;
    this.appliedIndex = appliedIndex;
    this.executor = executor;
    this.appendExecutor = newSequentialExecutor(executor);
  }

  @Override
  public void handleRequest(Message request, Consumer<PeerResponse> responder) {
    if (!isAdmitted(request)) {
      responder.accept(createRefusal(request));
      return;
    }
    if (request instanceof InstallSnapshotRequest) {
      unansweredInstall.set(request);
    }
    Runnable handler = () -> processRequest(request, responder);
    if (!(request instanceof AppendEntriesRequest append)) {
      executor.execute(handler);
    } else if (!isDirectAppend(append) || !node.tryRunWithoutBlocking(append, handler)) {
      queuedAppendCount.incrementAndGet();
      appendExecutor.execute(
          () -> {
            try {
              handler.run();
            } finally {
              queuedAppendCount.decrementAndGet();
            }
          });
    }
  }

  private boolean isDirectAppend(AppendEntriesRequest append) {
    return queuedAppendCount.get() == 0
        && append.getData().size() <= MAX_DIRECT_APPEND_BYTES
        && !AttachmentGate.hasFileEntry(append);
  }

  /** A candidate must learn the term, or it would never campaign in one that the gate admits. */
  private PeerResponse createRefusal(Message request) {
    if (request instanceof RequestVoteRequest) {
      var refusal =
          RequestVoteResponse.newBuilder().setTerm(gate.getPolledTerm()).setGranted(false);
      return new PeerResponse(refusal.build(), findAppliedIndex(), false);
    }
    return PeerResponse.ofError(RaftError.EBUSY, "the replica is rejoining");
  }

  private boolean isAdmitted(Message request) {
    return switch (request) {
      case GetMemberStateRequest _ -> true;
      case RequestVoteRequest vote -> gate.allowsVote(vote);
      case TimeoutNowRequest _ -> gate.hasRejoined();
      default -> gate.hasPolled();
    };
  }

  private void processRequest(Message request, Consumer<PeerResponse> responder) {
    var closure =
        new ResponseClosure(
            response -> {
              responder.accept(
                  gate.isClosed()
                      ? PeerResponse.ofError(RaftError.ESHUTDOWN, "the replica is closed")
                      : new PeerResponse(
                          response,
                          findAppliedIndex(),
                          unansweredInstall.get() != null,
                          request instanceof RequestVoteRequest ? gate.getRejoinTerm() : 0));
              unansweredInstall.compareAndSet(request, null);
            });
    try {
      Message response = dispatchRequest(request, closure);
      if (response != null) {
        closure.sendResponse(response);
      }
    } catch (RuntimeException e) {
      closure.sendResponse(PeerResponse.ofError(RaftError.EINTERNAL, e.toString()).message());
    }
  }

  /** Returns the response, or null if the handler sends it through {@code closure}. */
  private @Nullable Message dispatchRequest(Message request, ResponseClosure closure) {
    return switch (request) {
      case AppendEntriesRequest append when !attachmentGate.tryAdmitEntries(append) ->
          PeerResponse.ofError(RaftError.EBUSY, "the replica is downloading a file").message();
      case AppendEntriesRequest append when CatchUpBudget.isCatchUp(append) ->
          appendCommittedEntries(append, closure);
      case AppendEntriesRequest append -> node.handleAppendEntriesRequest(append, closure);
      case RequestVoteRequest vote when vote.getPreVote() -> node.handlePreVoteRequest(vote);
      case RequestVoteRequest vote -> node.handleRequestVoteRequest(vote);
      case TimeoutNowRequest timeout -> node.handleTimeoutNowRequest(timeout, closure);
      case InstallSnapshotRequest install -> node.handleInstallSnapshot(install, closure);
      case GetFileRequest file -> FileService.getInstance().handleGetFile(file, closure);
      case GetMemberStateRequest query when query.getIsTrialVote() -> trialElection.castVote();
      case GetMemberStateRequest _ -> node.getMemberState();
      default -> throw new IllegalArgumentException("unexpected request: " + request.getClass());
    };
  }

  private @Nullable Message appendCommittedEntries(
      AppendEntriesRequest request, ResponseClosure closure) {
    if (catchUpBudget.isExhausted(node.getLastAppliedLogIndex())) {
      return PeerResponse.ofError(RaftError.EBUSY, "the replica is applying earlier entries")
          .message();
    }
    Message rejection = node.handleAppendEntriesRequest(request, closure);
    if (rejection == null) {
      catchUpBudget.recordAppend(request);
    }
    return rejection;
  }

  private OptionalLong findAppliedIndex() {
    return gate.hasRejoined() ? OptionalLong.of(appliedIndex.getAsLong()) : OptionalLong.empty();
  }
}
