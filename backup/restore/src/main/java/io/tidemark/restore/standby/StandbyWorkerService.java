package io.tidemark.restore.standby;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.restore.proto.PeriodShare;
import io.tidemark.restore.proto.ReadPeriodRequest;
import io.tidemark.restore.proto.ReadPeriodResponse;
import io.tidemark.restore.proto.ScanObjectsRequest;
import io.tidemark.restore.proto.ScanObjectsResponse;
import io.tidemark.restore.proto.SealPeriodRequest;
import io.tidemark.restore.proto.SealPeriodResponse;
import io.tidemark.restore.proto.StandbySessionRequest;
import io.tidemark.restore.proto.StandbyWorkerGrpc;
import io.tidemark.restore.proto.StandbyWorkerResponse;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the elected reader of a standby on one node. It has one session at a time, which bounds
 * its memory whatever happens to the readers.
 */
final class StandbyWorkerService extends StandbyWorkerGrpc.StandbyWorkerImplBase {
  private final String nodeName;
  private final Function<NodeAddress, Channel> getChannel;
  private final BiFunction<StandbySpec, IncarnationId, StandbyBackup> backupOpener;
  private final Supplier<StandbyStore> targetOpener;
  private final SortResources resources;
  private final long bufferBytes;

  /** It outlives a session, with its routes. */
  private @Nullable StandbyStore target;

  private @Nullable StandbyWorkerSession session;
  private String sessionId = "";

  StandbyWorkerService(
      String nodeName,
      Function<NodeAddress, Channel> getChannel,
      BiFunction<StandbySpec, IncarnationId, StandbyBackup> backupOpener,
      Supplier<StandbyStore> targetOpener,
      SortResources resources,
      long bufferBytes) {
    this.nodeName = nodeName;
    this.getChannel = getChannel;
    this.backupOpener = backupOpener;
    this.targetOpener = targetOpener;
    this.resources = resources;
    this.bufferBytes = bufferBytes;
  }

  @Override
  public void openSession(
      StandbySessionRequest request, StreamObserver<StandbyWorkerResponse> observer) {
    sendEmptyResponse(observer, () -> replaceSession(request));
  }

  /** Storage can be slow, and a request that has waited for it must not displace a later one. */
  private void replaceSession(StandbySessionRequest request) {
    StandbySpec spec = StandbySpec.decodeSettings(request.getStandbySettings().toByteArray());
    var incarnation = new IncarnationId(request.getIncarnation());
    StandbyStore sessionTarget = reserveSession(request.getSessionId());
    StandbyBackup backup = backupOpener.apply(spec, incarnation);
    StandbyWorkerSession opened;
    try {
      opened =
          new StandbyWorkerSession(backup, sessionTarget, spec.toStandby(), resources, bufferBytes);
    } catch (RuntimeException e) {
      backup.close();
      throw e;
    }
    synchronized (this) {
      if (session != null || !sessionId.equals(request.getSessionId())) {
        opened.close();
        throw new UnavailableException("another request has replaced the standby session");
      }
      session = opened;
    }
  }

  private synchronized StandbyStore reserveSession(String id) {
    endSession(sessionId);
    sessionId = id;
    if (target == null) {
      target = targetOpener.get();
    }
    return target;
  }

  private synchronized void endSession(String id) {
    if (sessionId.equals(id)) {
      sessionId = "";
      if (session != null) {
        session.close();
        session = null;
      }
    }
  }

  private synchronized StandbyWorkerSession getSession(String id) {
    if (session == null || !sessionId.equals(id)) {
      throw new UnavailableException("standby session %s has ended".formatted(id));
    }
    return session;
  }

  @Override
  public void scanObjects(
      ScanObjectsRequest request, StreamObserver<ScanObjectsResponse> observer) {
    RpcErrors.sendResponse(
        observer, () -> getSession(request.getSessionId()).scanObjects(request.getScan()));
  }

  @Override
  public void sealPeriod(SealPeriodRequest request, StreamObserver<SealPeriodResponse> observer) {
    RpcErrors.sendResponse(observer, () -> getSession(request.getSessionId()).sealPeriod(request));
  }

  @Override
  public void readPeriod(ReadPeriodRequest request, StreamObserver<ReadPeriodResponse> observer) {
    RpcErrors.sendResponse(observer, () -> getSession(request.getSessionId()).readPeriod(request));
  }

  @Override
  public void scanShare(PeriodShare share, StreamObserver<StandbyWorkerResponse> observer) {
    sendEmptyResponse(observer, () -> getSession(share.getSessionId()).scanShare(share));
  }

  @Override
  public void applyShare(PeriodShare share, StreamObserver<StandbyWorkerResponse> observer) {
    sendEmptyResponse(
        observer, () -> getSession(share.getSessionId()).applyShare(share, this::readPage));
  }

  private ReadPeriodResponse readPage(NodeAddress source, ReadPeriodRequest request) {
    return source.getName().equals(nodeName)
        ? getSession(request.getSessionId()).readPeriod(request)
        : StandbyWorkers.callNode(source, getChannel, stub -> stub.readPeriod(request));
  }

  @Override
  public void closeSession(
      StandbySessionRequest request, StreamObserver<StandbyWorkerResponse> observer) {
    sendEmptyResponse(observer, () -> endSession(request.getSessionId()));
  }

  private static void sendEmptyResponse(
      StreamObserver<StandbyWorkerResponse> observer, Runnable handler) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          handler.run();
          return StandbyWorkerResponse.getDefaultInstance();
        });
  }

  /** Frees everything until the next session. */
  synchronized void releaseResources() {
    endSession(sessionId);
    if (target != null) {
      target.close();
      target = null;
    }
  }
}
