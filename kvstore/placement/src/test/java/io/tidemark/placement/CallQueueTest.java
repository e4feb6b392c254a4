package io.tidemark.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CallQueueTest {
  @AutoClose
  final RpcServer server =
      RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", "placement"));

  @AutoClose
  final ChannelPool channels =
      new ChannelPool(ClusterConfig.create("test", List.of(), List.of(), List.of()));

  private final CallQueue queue = new CallQueue("test", 1, 2);
  private final CountDownLatch handlerRelease = new CountDownLatch(1);
  private final List<Integer> handledIds = new CopyOnWriteArrayList<>();

  @Test
  void rejectsBeyondItsCapacityAndDropsCancelledCalls() throws Exception {
    server.addDirectService(new BlockingService(), Role.READER);
    Future<?> running = startCall(1);
    waitUntilCallCount(1);
    Future<?> queued = startCall(2);
    waitUntilCallCount(2);

    assertThatThrownBy(startCall(3)::get).hasMessageContaining("RESOURCE_EXHAUSTED");

    queued.cancel(true);
    waitUntilCallCount(1);
    handlerRelease.countDown();
    running.get();
    startCall(4).get();
    waitUntilCallCount(0);
    assertThat(handledIds).containsExactly(1, 4);
  }

  private Future<?> startCall(int id) {
    return PlacementGrpc.newFutureStub(channels.getChannel("127.0.0.1:" + server.getPort()))
        .listRoutes(ListRoutesRequest.newBuilder().setLimit(id).build());
  }

  private void waitUntilCallCount(int expectedCount) {
    await().atMost(Duration.ofSeconds(60)).until(() -> queue.getCallCount() == expectedCount);
  }

  private final class BlockingService extends PlacementGrpc.PlacementImplBase {
    @Override
    public void listRoutes(ListRoutesRequest request, StreamObserver<ListRoutesResponse> observer) {
      queue.submitCall(
          observer,
          () -> {
            handlerRelease.await();
            handledIds.add(request.getLimit());
            return ListRoutesResponse.getDefaultInstance();
          });
    }
  }
}
