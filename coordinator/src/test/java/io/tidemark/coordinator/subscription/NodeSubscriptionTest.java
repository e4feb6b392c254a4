package io.tidemark.coordinator.subscription;

import static io.tidemark.coordinator.Fixtures.createReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NodeSubscriptionTest {
  private final BlockingQueue<ServerCallStreamObserver<AgentUpdate>> streams =
      new LinkedBlockingQueue<>();
  private final BlockingQueue<FlushReport> mergedReports = new LinkedBlockingQueue<>();
  private final AtomicReference<Metadata> trailers = new AtomicReference<>();
  private ServerContext server;
  private Thread thread;

  @BeforeEach
  void startSubscription(@TempDir Path directory) {
    List<String> unusedAddresses = List.of("127.0.0.1:1");
    var config = ClusterConfig.create("test", unusedAddresses, unusedAddresses, unusedAddresses);
    server = ServerContext.open(ServerSettings.onLoopback("node-1", config, directory));
    server
        .getRpcServer()
        .addService(
            new AgentGrpc.AgentImplBase() {
              @Override
              public void subscribe(
                  SubscribeRequest request, StreamObserver<AgentUpdate> observer) {
                streams.add((ServerCallStreamObserver<AgentUpdate>) observer);
              }
            },
            Role.NODE);
    Channel channel =
        ClientInterceptors.intercept(
            server.getChannelPool().getChannel(server.getAdvertisedAddress()),
            MetadataUtils.newCaptureMetadataInterceptor(new AtomicReference<>(), trailers));
    thread =
        Thread.startVirtualThread(
            new NodeSubscription("node-1", channel, Fixtures.INCARNATION, mergedReports::add));
  }

  @AfterEach
  void stopSubscription() {
    thread.interrupt();
    server.close();
  }

  @Test
  void reconnectsInsteadOfMergingDeltaAfterGap() throws InterruptedException {
    var stream = streams.take();
    stream.onNext(encodeUpdate(createReport(1, 10), null));
    stream.onNext(encodeUpdate(createReport(2, 20), createReport(1, 10)));
    stream.onNext(encodeUpdate(createReport(4, 40), createReport(3, 30)));
    streams.take().onNext(encodeUpdate(createReport(5, 50), null));

    assertThat(List.of(mergedReports.take(), mergedReports.take(), mergedReports.take()))
        .containsExactly(createReport(1, 10), createReport(2, 20), createReport(5, 50));
  }

  @Test
  void replacesSilentStream() throws InterruptedException {
    var silentStream = streams.take();
    streams.take().onNext(encodeUpdate(createReport(1, 10), null));

    assertThat(mergedReports.take()).isEqualTo(createReport(1, 10));
    await().until(silentStream::isCancelled);
  }

  @Test
  void reconnectsAfterErrorAndAfterCompletion() throws InterruptedException {
    streams.take().onError(Status.CANCELLED.asException());
    streams.take().onCompleted();
    streams.take().onNext(encodeUpdate(createReport(1, 10), null));

    assertThat(mergedReports.take()).isEqualTo(createReport(1, 10));
  }

  @Test
  void interruptionCancelsAndDrainsTheStream() throws InterruptedException {
    var stream = streams.take();
    thread.interrupt();
    thread.join();

    assertThat(trailers.get())
        .as("the last callback, which follows the release of all buffers")
        .isNotNull();

    await().until(stream::isCancelled);
  }

  private static AgentUpdate encodeUpdate(FlushReport report, @Nullable FlushReport parent) {
    return AgentUpdate.newBuilder().setReport(ReportCodec.encodeReport(report, parent)).build();
  }
}
