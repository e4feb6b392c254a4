package io.tidemark.coordinator.snapshot;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * One request to a node to write the snapshot files of one group's uncovered regions. Thread-safe.
 *
 * <p>Every file that the node reports reaches the consumer, also if the call ends first. Otherwise
 * slow storage would get the same ranges again. The call has no timeout, because a file can take
 * any time; a keepalive ends it if the node is dead.
 */
final class GroupScan implements StreamObserver<SnapshotRangesResponse> {
  private final String node;
  private final Consumer<SnapshotRangesResponse> fileConsumer;
  private final Context.CancellableContext callContext = Context.ROOT.withCancellation();
  private final AtomicReference<String> firstError = new AtomicReference<>();

  /** Its queue holds at most the files of one group. */
  private final ExecutorService consumerExecutor;

  private GroupScan(String node, Consumer<SnapshotRangesResponse> fileConsumer) {
    this.node = node;
    this.fileConsumer = fileConsumer;
    consumerExecutor =
        Executors.newSingleThreadExecutor(Thread.ofVirtual().name("snapshot-" + node).factory());
  }

  /** Sends {@code request}. {@code fileConsumer} receives one file at a time, and may block. */
  static GroupScan startScan(
      String node,
      Channel channel,
      SnapshotRangesRequest request,
      Consumer<SnapshotRangesResponse> fileConsumer) {
    var scan = new GroupScan(node, fileConsumer);
    scan.callContext.run(() -> AgentGrpc.newStub(channel).snapshotRanges(request, scan));
    return scan;
  }

  String getNode() {
    return node;
  }

  /** Returns whether the call has ended, and the consumer has processed all its files. */
  boolean isFinished() {
    return consumerExecutor.isTerminated();
  }

  Optional<String> findError() {
    return Optional.ofNullable(firstError.get());
  }

  /** Stops the node's work. The files that it has reported still reach the consumer. */
  void cancelCall() {
    callContext.close();
  }

  /** Stops the node's work, and interrupts the consumer. */
  synchronized void abortScan() {
    consumerExecutor.shutdownNow();
    cancelCall();
  }

  @Override
  public synchronized void onNext(SnapshotRangesResponse file) {
    if (!consumerExecutor.isShutdown()) {
      consumerExecutor.execute(() -> consumeFile(file));
    }
  }

  @Override
  public void onError(Throwable failure) {
    if (!callContext.isCancelled()) {
      firstError.compareAndSet(null, RpcErrors.fromThrowable(failure).getMessage());
    }
    consumerExecutor.shutdown();
  }

  @Override
  public void onCompleted() {
    consumerExecutor.shutdown();
  }

  private void consumeFile(SnapshotRangesResponse file) {
    try {
      fileConsumer.accept(file);
    } catch (TidemarkException e) {
      firstError.compareAndSet(null, e.getMessage());
      cancelCall();
    }
  }
}
