package io.tidemark.coordinator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.runtime.ServerContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ResponseStreamTest {
  @Test
  void readsTheCallToItsEndWhenClosedByInterruptedThread(@TempDir Path directory) {
    var trailers = new AtomicReference<Metadata>();
    try (ServerContext server = Fixtures.startAgent(directory, _ -> {})) {
      var call =
          AgentGrpc.newBlockingV2Stub(
                  server.getChannelPool().getChannel(server.getAdvertisedAddress()))
              .withInterceptors(
                  MetadataUtils.newCaptureMetadataInterceptor(new AtomicReference<>(), trailers))
              .subscribe(SubscribeRequest.getDefaultInstance());

      Thread.currentThread().interrupt();
      new ResponseStream<>(call, Duration.ofMinutes(1)).close();

      assertThat(Thread.interrupted()).isTrue();
      assertThat(trailers.get())
          .as("the last callback, which follows the release of all buffers")
          .isNotNull();
    }
  }
}
