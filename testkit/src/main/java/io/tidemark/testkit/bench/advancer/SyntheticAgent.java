package io.tidemark.testkit.bench.advancer;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves the agent protocol for one task from given watermarks, and uploads no log. Thread-safe.
 */
final class SyntheticAgent extends AgentGrpc.AgentImplBase {
  private final String name;
  private final IncarnationId incarnation;
  private final boolean deltaReports;
  private final SnapshotRangesResponse snapshotFile;
  private @Nullable ServerCallStreamObserver<AgentUpdate> subscriber;
  private @Nullable FlushReport latestReport;
  private @Nullable FlushReport sentReport;
  private long sequence;

  /** Creates an agent that answers every snapshot request with the stored {@code snapshotFile}. */
  SyntheticAgent(
      String name,
      IncarnationId incarnation,
      boolean deltaReports,
      SnapshotRangesResponse snapshotFile) {
    this.name = name;
    this.incarnation = incarnation;
    this.deltaReports = deltaReports;
    this.snapshotFile = snapshotFile;
  }

  synchronized void reportFlush(Watermark watermark) {
    latestReport =
        new FlushReport(
            incarnation,
            name,
            /* runId= */ 1,
            ++sequence,
            List.of(new StreamFlush(0, watermark.foldRecentLocks(KeyRanges.ALL))));
    sendUpdate();
  }

  /** Sends the latest report, or a heartbeat if the subscriber has it. */
  synchronized void sendUpdate() {
    if (subscriber == null) {
      return;
    }
    var update = AgentUpdate.newBuilder();
    if (latestReport != null) {
      update
          .getStatusBuilder()
          .addStreamsBuilder()
          .setGroup(latestReport.streams().getFirst().getGroup().value());
      if (sentReport == null || sentReport.sequence() < sequence) {
        update.setReport(ReportCodec.encodeReport(latestReport, deltaReports ? sentReport : null));
        sentReport = latestReport;
      }
    }
    subscriber.onNext(update.build());
  }

  /** Replaces the previous subscriber, which is a deposed owner or a failed stream. */
  @Override
  public synchronized void subscribe(
      SubscribeRequest request, StreamObserver<AgentUpdate> observer) {
    subscriber = (ServerCallStreamObserver<AgentUpdate>) observer;
    // With a handler, a send to a canceled call is ignored instead of throwing.
    subscriber.setOnCancelHandler(() -> {});
    sentReport = null;
    sendUpdate();
  }

  @Override
  public void snapshotRanges(
      SnapshotRangesRequest request, StreamObserver<SnapshotRangesResponse> observer) {
    RpcErrors.respond(observer, () -> snapshotFile);
  }
}
