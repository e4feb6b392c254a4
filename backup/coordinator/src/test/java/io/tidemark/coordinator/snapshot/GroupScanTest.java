package io.tidemark.coordinator.snapshot;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.RpcErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class GroupScanTest {
  private final CompletableFuture<StreamObserver<SnapshotRangesResponse>> agentCall =
      new CompletableFuture<>();
  private final CountDownLatch cancellation = new CountDownLatch(1);
  private final CountDownLatch storageRecovery = new CountDownLatch(1);
  private final List<String> addedNames = new CopyOnWriteArrayList<>();
  @AutoClose private ServerContext agent;

  @BeforeEach
  void startAgent(@TempDir Path directory) {
    agent =
        Fixtures.startAgent(
            directory,
            new AgentGrpc.AgentImplBase() {
              @Override
              public void snapshotRanges(
                  SnapshotRangesRequest request, StreamObserver<SnapshotRangesResponse> observer) {
                ((ServerCallStreamObserver<SnapshotRangesResponse>) observer)
                    .setOnCancelHandler(cancellation::countDown);
                agentCall.complete(observer);
              }
            });
  }

  @Test
  void addsReportedFilesAfterTheCallHasFailed() {
    GroupScan scan = startScan(this::addFileAfterRecovery);
    List.of("a", "b", "c").forEach(name -> agentCall.join().onNext(createFile(name)));
    agentCall.join().onError(RpcErrors.toStatusException(new UnavailableException("disk failed")));
    waitUntil(() -> scan.findError().isPresent());
    scan.cancelCall();
    assertThat(scan.isFinished()).isFalse();

    storageRecovery.countDown();

    waitUntil(scan::isFinished);
    assertThat(addedNames).containsExactly("a", "b", "c");
    assertThat(scan.findError().orElseThrow()).contains("disk failed");
  }

  @Test
  void canceledCallStopsTheNodeAndKeepsItsFile() throws InterruptedException {
    var received = new CountDownLatch(1);
    GroupScan scan =
        startScan(
            file -> {
              received.countDown();
              addFileAfterRecovery(file);
            });
    agentCall.join().onNext(createFile("a"));
    received.await();

    scan.cancelCall();
    cancellation.await();
    storageRecovery.countDown();

    waitUntil(scan::isFinished);
    assertThat(addedNames).containsExactly("a");
    assertThat(scan.findError()).isEmpty();
  }

  @Test
  void failureOfTheConsumerStopsTheNode() throws InterruptedException {
    GroupScan scan =
        startScan(
            _ -> {
              throw new TidemarkException("access denied");
            });

    agentCall.join().onNext(createFile("a"));

    cancellation.await();
    waitUntil(scan::isFinished);
    assertThat(scan.findError()).contains("access denied");
  }

  private GroupScan startScan(Consumer<SnapshotRangesResponse> fileConsumer) {
    return GroupScan.startScan(
        "node-1",
        agent.getChannelPool().getChannel(agent.getAdvertisedAddress()),
        SnapshotRangesRequest.getDefaultInstance(),
        fileConsumer);
  }

  private void addFileAfterRecovery(SnapshotRangesResponse file) {
    awaitUninterruptibly(storageRecovery);
    if (!Thread.currentThread().isInterrupted()) {
      addedNames.add(file.getObjectName());
    }
  }

  private static SnapshotRangesResponse createFile(String name) {
    return SnapshotRangesResponse.newBuilder().setObjectName(name).build();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(RetryPolicy.forPolling(Duration.ofSeconds(30)).waitUntil(condition)).isTrue();
  }
}
