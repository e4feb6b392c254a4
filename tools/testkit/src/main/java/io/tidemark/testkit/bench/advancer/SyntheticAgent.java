package io.tidemark.testkit.bench.advancer;

import com.google.common.base.Stopwatch;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.AcknowledgeUploadsResponse;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.coverage.RunUploads;
import io.tidemark.coverage.UploadCodec;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Serves the agent protocol for one task from given watermarks. Thread-safe. */
final class SyntheticAgent extends AgentGrpc.AgentImplBase {
  /** The mean number of segments that a real report relies on, at the default interval. */
  private static final int LISTED_SEGMENT_COUNT = 60;

  private static final long BACKLOG_BYTES = 300_000;
  private static final long BACKLOG_LIMIT_BYTES = 8L << 30;

  private final Deque<SegmentReference> segments = new ArrayDeque<>();
  private final Stopwatch silence = Stopwatch.createStarted();
  private final String name;
  private final IncarnationId incarnation;
  private final boolean deltaReports;
  private final SnapshotRangesResponse snapshotFile;
  private @Nullable ServerCallStreamObserver<AgentUpdate> subscriber;
  private @Nullable RunUploads latestUploads;
  private @Nullable RunUploads sentUploads;
  private long sequence;
  private volatile long listingTs = Long.MAX_VALUE;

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

  /** Reports a segment that ends at {@code watermark} and is in the stored {@code objectName}. */
  synchronized void reportFlush(
      Watermark watermark, TransactionHistory transactions, String objectName) {
    var segment = SegmentReference.newBuilder().setSequence(++sequence).setObjectName(objectName);
    segment
        .addIntervalsBuilder()
        .setGroup(watermark.group().value())
        .setLastOffset(watermark.offset());
    segments.add(segment.build());
    if (segments.size() > LISTED_SEGMENT_COUNT) {
      segments.remove();
    }
    var stream =
        new StreamFlush(
            0, transactions.addDependencies(watermark.foldRecentLocks(KeyRanges.ALL), listingTs));
    var report = new FlushReport(incarnation, name, /* runId= */ 1, sequence, List.of(stream));
    latestUploads =
        new RunUploads(name, report.runId(), List.copyOf(segments), Optional.of(report));
    sendUpdate();
  }

  /** Like a real agent, sends nothing after a recent report. */
  synchronized void sendHeartbeat() {
    if (silence.elapsed().compareTo(UploadCodec.HEARTBEAT_INTERVAL) >= 0) {
      sendUpdate();
    }
  }

  /** Sends the latest report, or a heartbeat if the subscriber has it. */
  private void sendUpdate() {
    if (subscriber == null) {
      return;
    }
    var update = AgentUpdate.newBuilder();
    if (latestUploads != null) {
      update = UploadCodec.encodeUploads(latestUploads, sentUploads, deltaReports);
      update
          .getStatusBuilder()
          .addStreamsBuilder()
          .setGroup(segments.getLast().getIntervals(0).getGroup())
          .setBacklogBytes(BACKLOG_BYTES)
          .setBacklogLimitBytes(BACKLOG_LIMIT_BYTES);
    }
    sentUploads = latestUploads;
    silence.reset().start();
    subscriber.onNext(update.build());
  }

  @Override
  public void acknowledgeUploads(
      UploadFeedback feedback, StreamObserver<AcknowledgeUploadsResponse> observer) {
    listingTs =
        feedback.hasDependencyListingTs() ? feedback.getDependencyListingTs() : Long.MAX_VALUE;
    RpcErrors.sendResponse(observer, AcknowledgeUploadsResponse::getDefaultInstance);
  }

  /** Replaces the previous subscriber, which is a deposed owner or a failed stream. */
  @Override
  public synchronized void subscribe(
      SubscribeRequest request, StreamObserver<AgentUpdate> observer) {
    subscriber = (ServerCallStreamObserver<AgentUpdate>) observer;
    // With a handler, a send to a canceled call is ignored instead of throwing.
    subscriber.setOnCancelHandler(() -> {});
    sentUploads = null;
    sendUpdate();
  }

  @Override
  public void snapshotRanges(
      SnapshotRangesRequest request, StreamObserver<SnapshotRangesResponse> observer) {
    RpcErrors.sendResponse(observer, () -> snapshotFile);
  }
}
