package io.tidemark.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.GetTimestampsResponse;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TimestampStreamTest {
  /** The server answers this count only together with the next request. */
  private static final int DELAYED_COUNT = 7;

  @AutoClose
  private final RpcServer server =
      RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", "placement"));

  private final ClusterConfig config =
      ClusterConfig.create("test", List.of(), List.of("127.0.0.1:" + server.getPort()), List.of());
  @AutoClose private final ChannelPool channels = new ChannelPool(config);
  private final PlacementClient placement = new PlacementClient(config, channels);

  @Test
  void serverWithoutTheMethodGivesNoTimestamp() {
    try (TimestampStream stream = placement.openTimestampStream()) {
      assertThat(stream.requestTimestamps(1).join()).isEmpty();
    }
  }

  @Test
  void lateResponseNeverAnswersLaterRequest() {
    server.addDirectService(new EchoService(), Role.READER);

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              try (TimestampStream stream = placement.openTimestampStream()) {
                assertThat(stream.requestTimestamps(1).join()).hasValue(1);
                assertThat(stream.requestTimestamps(2).join()).hasValue(2);
                assertThat(stream.requestTimestamps(DELAYED_COUNT).join()).isEmpty();
                assertThat(stream.requestTimestamps(3).join()).isEqualTo(OptionalLong.empty());
              }
            });
  }

  /** Answers each request with its count. */
  private static final class EchoService extends PlacementGrpc.PlacementImplBase {
    @Override
    public StreamObserver<GetTimestampsRequest> streamTimestamps(
        StreamObserver<GetTimestampsResponse> responses) {
      return new StreamObserver<>() {
        private int pendingCount;

        @Override
        public void onNext(GetTimestampsRequest request) {
          if (pendingCount != 0) {
            responses.onNext(GetTimestampsResponse.newBuilder().setFirstTs(pendingCount).build());
          }
          pendingCount = request.getCount() == DELAYED_COUNT ? DELAYED_COUNT : 0;
          if (pendingCount == 0) {
            responses.onNext(
                GetTimestampsResponse.newBuilder().setFirstTs(request.getCount()).build());
          }
        }

        @Override
        public void onError(Throwable cause) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
