package io.tidemark.replication.staging;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.api.proto.FileTransferGrpc;
import io.tidemark.api.proto.ReadChunkRequest;
import io.tidemark.api.proto.StageFileRequest;
import io.tidemark.api.proto.StageFileResponse;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Copies files to the {@linkplain StagingArea staging areas} of nodes. The recipient always
 * downloads, so a transfer ahead of an entry and the catch-up of a follower are one mechanism.
 * Thread-safe. See journal/files-outside-the-log.md.
 */
public final class FileTransfers implements AutoCloseable {
  private static final Duration POLL_WAIT = Duration.ofSeconds(1);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(20);

  /** The time that the last replica always gets after a quorum has a file. */
  private static final Duration MIN_GRACE_PERIOD = Duration.ofSeconds(2);

  /** Bounds the queue in front of other calls on a slow link. */
  private static final int MAX_CHUNKS_PER_SOURCE = 3;

  private final String localNode;
  private final Function<String, Optional<Channel>> channelResolver;
  private final Function<ReadChunkRequest, Optional<Path>> attachmentResolver;
  private final Executor executor;
  private final StagingArea area;
  private final PeriodicTask expiryTask;
  private final Map<String, Semaphore> chunkPermitsBySource = new ConcurrentHashMap<>();

  /**
   * Creates the transfers of one node.
   *
   * @param directory must be on the file system of the Raft logs
   * @param attachmentResolver finds a file that a local log has linked
   * @param executor runs tasks that wait for the disk
   */
  public FileTransfers(
      String localNode,
      Path directory,
      Function<String, Optional<Channel>> channelResolver,
      Function<ReadChunkRequest, Optional<Path>> attachmentResolver,
      Executor executor) {
    this.localNode = localNode;
    this.channelResolver = channelResolver;
    this.attachmentResolver = attachmentResolver;
    this.executor = executor;
    area = new StagingArea(directory, this::readChunk, executor, Ticker.systemTicker());
    expiryTask =
        PeriodicTask.start(
            Thread.ofPlatform().name("staged-file-expiry").daemon(),
            EXPIRY_INTERVAL,
            area::deleteExpiredFiles);
  }

  public StagingArea getStagingArea() {
    return area;
  }

  /** Returns the service for peers. It never blocks, so it can run on the direct executor. */
  public BindableService getService() {
    return () ->
        ServerServiceDefinition.builder(FileTransferGrpc.SERVICE_NAME)
            .addMethod(
                FileTransferGrpc.getStageFileMethod(), ServerCalls.asyncUnaryCall(this::stageFile))
            .addMethod(Chunks.METHOD, ServerCalls.asyncUnaryCall(this::sendChunk))
            .build();
  }

  /**
   * Returns once this node and a majority of {@code voters} have synced the file.
   *
   * @throws UnavailableException if the transfers to them fail
   */
  public void copyToQuorum(FileLocation source, List<String> voters) {
    copyFile(source, localNode, new AtomicBoolean());
    var isCanceled = new AtomicBoolean();
    try {
      Futures.awaitResult(
          combineCopies(startCopies(source, voters, isCanceled), voters.size() / 2 + 1));
    } finally {
      isCanceled.set(true);
    }
  }

  /**
   * Copies the file to {@code nodes}, and ignores failures. Once {@code requiredCount} nodes have
   * it, the others get as much time again, so that a very slow one only delays each file.
   */
  public void offerFile(FileLocation source, List<String> nodes, int requiredCount) {
    var isCanceled = new AtomicBoolean();
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<CompletableFuture<Void>> copies = startCopies(source, nodes, isCanceled);
    try {
      Futures.awaitResult(combineCopies(copies, requiredCount).exceptionally(_ -> null));
      Duration gracePeriod = Comparators.max(MIN_GRACE_PERIOD, stopwatch.elapsed());
      Futures.awaitResult(
          CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
              .orTimeout(gracePeriod.toNanos(), TimeUnit.NANOSECONDS)
              .exceptionally(_ -> null));
    } finally {
      isCanceled.set(true);
    }
  }

  private List<CompletableFuture<Void>> startCopies(
      FileLocation source, Collection<String> nodes, AtomicBoolean isCanceled) {
    return nodes.stream()
        .map(
            node ->
                CompletableFuture.runAsync(
                    () -> copyFile(source, node, isCanceled), Thread::startVirtualThread))
        .toList();
  }

  /** Completes when {@code requiredCount} copies have, and fails when that becomes impossible. */
  private static CompletableFuture<Void> combineCopies(
      List<CompletableFuture<Void>> copies, int requiredCount) {
    var result = new CompletableFuture<Void>();
    var missingCount = new AtomicInteger(requiredCount);
    var spareCount = new AtomicInteger(copies.size() - requiredCount);
    if (spareCount.get() < 0) {
      result.completeExceptionally(
          new UnavailableException("fewer than %d replicas answer".formatted(requiredCount)));
    }
    for (CompletableFuture<Void> copy : copies) {
      var _ =
          copy.whenComplete(
              (_, failure) -> {
                if (failure == null && missingCount.decrementAndGet() == 0) {
                  result.complete(null);
                } else if (failure != null && spareCount.decrementAndGet() < 0) {
                  result.completeExceptionally(failure);
                }
              });
    }
    return result;
  }

  /** Ends with the download, whose every chunk has a timeout, or with the calling RPC. */
  private void copyFile(FileLocation source, String node, AtomicBoolean isCanceled) {
    while (!pollNode(source, node).getIsSynced()) {
      if (isCanceled.get() || Context.current().isCancelled()) {
        throw new UnavailableException("the transfer to node " + node + " was canceled");
      }
    }
  }

  private StageFileResponse pollNode(FileLocation source, String node) {
    if (node.equals(localNode)) {
      return Futures.awaitResult(pollDownload(source));
    }
    var request = StageFileRequest.newBuilder().setSource(source).build();
    return RpcErrors.call(
        () ->
            FileTransferGrpc.newBlockingStub(getChannel(node))
                .withDeadlineAfter(POLL_TIMEOUT)
                .stageFile(request));
  }

  private CompletableFuture<StageFileResponse> pollDownload(FileLocation source) {
    return area.requestFile(source)
        .thenApply(_ -> StageFileResponse.newBuilder().setIsSynced(true).build())
        .completeOnTimeout(
            StageFileResponse.getDefaultInstance(), POLL_WAIT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void stageFile(StageFileRequest request, StreamObserver<StageFileResponse> observer) {
    CompletableFuture<StageFileResponse> response = pollDownload(request.getSource());
    var _ = response.whenComplete((_, _) -> RpcErrors.sendResponse(observer, response::get));
  }

  private void readChunk(FileLocation source, long offset, StagingArea.ChunkConsumer consumer)
      throws IOException {
    var request = ReadChunkRequest.newBuilder().setSource(source).setOffset(offset).build();
    Semaphore permits =
        chunkPermitsBySource.computeIfAbsent(
            source.getNode(), _ -> new Semaphore(MAX_CHUNKS_PER_SOURCE, /* fair= */ true));
    permits.acquireUninterruptibly(); // Every holder has a timeout.
    try {
      Chunks.readChunk(getChannel(source.getNode()), request, consumer);
    } finally {
      permits.release();
    }
  }

  private void sendChunk(ReadChunkRequest request, StreamObserver<InputStream> observer) {
    executor.execute(
        () -> {
          try (InputStream chunk = Chunks.openChunk(getPath(request), request.getOffset())) {
            observer.onNext(chunk);
            observer.onCompleted();
          } catch (IOException | RuntimeException e) {
            String name = request.getSource().getFile().getName();
            observer.onError(
                RpcErrors.toStatusException(
                    new UnavailableException(
                        "node %s cannot send file %s: %s".formatted(localNode, name, e), e)));
          }
        });
  }

  /** A log links a file before the area deletes it, so this order of lookups cannot miss it. */
  private Path getPath(ReadChunkRequest request) {
    return area.findFile(request.getSource().getFile())
        .or(() -> attachmentResolver.apply(request))
        .orElseThrow(() -> new TidemarkException("it has been deleted"));
  }

  private Channel getChannel(String node) {
    return channelResolver
        .apply(node)
        .orElseThrow(() -> new UnavailableException("the address of node " + node + " is unknown"));
  }

  @Override
  public void close() {
    expiryTask.close();
  }
}
