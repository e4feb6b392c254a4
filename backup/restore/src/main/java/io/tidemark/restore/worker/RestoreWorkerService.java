package io.tidemark.restore.worker;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.restore.ImageSink;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.restore.proto.FinishSortRequest;
import io.tidemark.restore.proto.FinishSortResponse;
import io.tidemark.restore.proto.GetCpuTimeRequest;
import io.tidemark.restore.proto.GetCpuTimeResponse;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.OpenSessionRequest;
import io.tidemark.restore.proto.OpenSessionResponse;
import io.tidemark.restore.proto.ReadPageRequest;
import io.tidemark.restore.proto.ReadPageResponse;
import io.tidemark.restore.proto.RestoreWorkerGrpc;
import io.tidemark.restore.proto.ScanFilesRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serves the sessions of restore commands on one node. */
public final class RestoreWorkerService extends RestoreWorkerGrpc.RestoreWorkerImplBase {
  /** A session may use a quarter of the heap, and the node must keep serving its other ranges. */
  private static final int MAX_SESSIONS = 2;

  private final Map<String, WorkerSession> sessions = new ConcurrentHashMap<>();
  private final ServerContext context;
  private final RestoreSink sink;
  private final SortResources resources;

  private RestoreWorkerService(ServerContext context, RestoreSink sink) {
    this.context = context;
    this.sink = sink;
    this.resources =
        SortResources.forProcess(context.getDataDirectory().resolve("restore"))
            .withDiskReserve(context.getDiskReserve());
  }

  /** Adds the service to the node's server. It holds no resources while it has no session. */
  public static void registerService(ServerContext context, RestoreSink sink) {
    context.getRpcServer().addService(new RestoreWorkerService(context, sink), Role.ADMIN);
  }

  @Override
  public void openSession(
      OpenSessionRequest request, StreamObserver<OpenSessionResponse> observer) {
    WorkerSession session;
    try {
      session = addSession(request);
    } catch (RuntimeException e) {
      observer.onError(RpcErrors.toStatusException(e));
      return;
    }
    // gRPC runs the handler after this method returns, even if the call is already canceled.
    ((ServerCallStreamObserver<OpenSessionResponse>) observer)
        .setOnCancelHandler(
            () -> {
              sessions.remove(request.getSessionId());
              session.close();
            });
    observer.onNext(
        OpenSessionResponse.newBuilder()
            .setConcurrency(session.getConcurrency())
            .setHasNumberedInputs(true)
            .setImageFormat(sink.findImageSink().map(ImageSink::getFormatName).orElse(""))
            .build());
  }

  private synchronized WorkerSession addSession(OpenSessionRequest request) {
    if (sessions.size() >= MAX_SESSIONS || sessions.containsKey(request.getSessionId())) {
      throw new UnavailableException(
          "already serves %d restores; the limit is %d".formatted(sessions.size(), MAX_SESSIONS));
    }
    WorkerSession session = WorkerSession.open(request, resources);
    sessions.put(request.getSessionId(), session);
    return session;
  }

  @Override
  public void scanFiles(ScanFilesRequest request, StreamObserver<ScanResponse> observer) {
    RpcErrors.sendResponse(observer, () -> getSession(request.getSessionId()).scanFiles(request));
  }

  @Override
  public void finishSort(FinishSortRequest request, StreamObserver<FinishSortResponse> observer) {
    RpcErrors.sendResponse(observer, () -> getSession(request.getSessionId()).finishSort(request));
  }

  @Override
  public void loadSlice(LoadSliceRequest request, StreamObserver<LoadSliceResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          WorkerSession session = getSession(request.getSessionId());
          List<PageSource> sources =
              request.getWorkersList().stream()
                  .map(worker -> createPageSource(session, worker))
                  .toList();
          return session.loadSlice(request, sources, sink);
        });
  }

  private PageSource createPageSource(WorkerSession session, NodeAddress worker) {
    if (worker.getName().equals(context.getName())) {
      return session::readBlocks;
    }
    return request -> new RemoteBlocks(context.getChannelPool().getChannel(worker), request);
  }

  @Override
  public void readPage(ReadPageRequest request, StreamObserver<ReadPageResponse> observer) {
    RpcErrors.sendResponse(observer, () -> getSession(request.getSessionId()).readPage(request));
  }

  @Override
  public void getCpuTime(GetCpuTimeRequest request, StreamObserver<GetCpuTimeResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () ->
            GetCpuTimeResponse.newBuilder()
                .setCpuNanos(
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos())
                .build());
  }

  private WorkerSession getSession(String sessionId) {
    WorkerSession session = sessions.get(sessionId);
    if (session == null) {
      throw new UnavailableException(
          "node %s has lost restore session %s".formatted(context.getName(), sessionId));
    }
    return session;
  }
}
