package io.tidemark.coordinator.subscription;

import static io.tidemark.coordinator.Fixtures.createReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.runtime.ServerContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SubscriptionSetTest {
  private static final long BOUND_TS = 1000;

  private final BlockingQueue<ServerCallStreamObserver<AgentUpdate>> streams =
      new LinkedBlockingQueue<>();
  private final BlockingQueue<FlushReport> mergedReports = new LinkedBlockingQueue<>();
  private volatile LongSupplier boundReader = () -> BOUND_TS;
  private ServerContext server;
  private SubscriptionSet subscriptions;

  @BeforeEach
  void startSubscription(@TempDir Path directory) {
    server = Fixtures.startAgent(directory, streams::add);
    subscriptions =
        new SubscriptionSet(
            server.getChannelPool(),
            Fixtures.INCARNATION,
            () -> boundReader.getAsLong(),
            batch -> batch.forEach(uploads -> mergedReports.add(uploads.report().orElseThrow())));
    subscriptions.setNodes(
        Set.of(new Member("node-1", MemberRole.NODE, server.getAdvertisedAddress(), Map.of())));
  }

  @AfterEach
  void stopSubscription() {
    subscriptions.close();
    server.close();
  }

  @Test
  void reconnectsInsteadOfMergingDeltaAfterGap() throws InterruptedException {
    var stream = streams.take();
    stream.onNext(encodeUpdate(createReport(1, 10), null));
    assertThat(mergedReports.take()).isEqualTo(createReport(1, 10));
    stream.onNext(encodeUpdate(createReport(2, 20), createReport(1, 10)));
    assertThat(mergedReports.take()).isEqualTo(createReport(2, 20));

    stream.onNext(encodeUpdate(createReport(4, 40), createReport(3, 30)));
    streams.take().onNext(encodeUpdate(createReport(5, 50), null));

    assertThat(mergedReports.take()).isEqualTo(createReport(5, 50));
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
  void reconnectsInsteadOfMergingFutureTimestamp() throws InterruptedException {
    streams.take().onNext(encodeUpdate(createReport(1, BOUND_TS + 1), null));
    var stream = streams.take();

    assertThat(getCondition().subscriptionError()).contains("has been issued");
    stream.onNext(encodeUpdate(createReport(2, 20), null));
    assertThat(mergedReports.take()).isEqualTo(createReport(2, 20));
  }

  @Test
  void requestsReportAgainIfItCouldNotBeValidated() throws InterruptedException {
    boundReader =
        () -> {
          throw new UnavailableException("no quorum");
        };
    streams.take().onNext(encodeUpdate(createReport(1, 10), null));
    var stream = streams.take();

    boundReader = () -> BOUND_TS;
    stream.onNext(encodeUpdate(createReport(1, 10), null));

    assertThat(mergedReports.take()).isEqualTo(createReport(1, 10));
  }

  @Test
  void skipsToNewestReportWhileTheMergeIsBlocked() throws InterruptedException {
    var boundAvailable = new Semaphore(0);
    boundReader =
        () -> {
          boundAvailable.acquireUninterruptibly();
          return BOUND_TS;
        };
    var stream = streams.take();
    stream.onNext(encodeUpdate(createReport(1, 10), null));
    await().until(boundAvailable::hasQueuedThreads);

    stream.onNext(encodeUpdate(createReport(2, 20), createReport(1, 10)));
    stream.onNext(encodeUpdate(createReport(3, 30), createReport(2, 20)));
    stream.onNext(
        AgentUpdate.newBuilder()
            .setStatus(AgentStatusMessage.newBuilder().setUploadError("503"))
            .build());
    await().until(() -> getCondition().status().hasUploadError());
    boundAvailable.release();

    assertThat(List.of(mergedReports.take(), mergedReports.take()))
        .containsExactly(createReport(1, 10), createReport(3, 30));
  }

  @Test
  void cancelsTheStreamOfDepartedNode() throws InterruptedException {
    var stream = streams.take();

    subscriptions.setNodes(Set.of());

    await().until(stream::isCancelled);
  }

  private NodeCondition getCondition() {
    return Iterables.getOnlyElement(subscriptions.getConditions().values());
  }

  private static AgentUpdate encodeUpdate(FlushReport report, @Nullable FlushReport parent) {
    var update = AgentUpdate.newBuilder().setReport(ReportCodec.encodeReport(report, parent));
    update
        .getSegmentsBuilder()
        .setNode(report.node())
        .setRunId(report.runId())
        .setFirstSequence(report.sequence())
        .addAddedSegmentsBuilder()
        .setSequence(report.sequence());
    return update.build();
  }
}
