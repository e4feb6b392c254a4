package io.tidemark.coordinator.subscription;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.coverage.RunUploads;
import io.tidemark.coverage.UploadCodec;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One report stream from one node. It never reconnects: its replacement opens with a full state,
 * which repairs any gap. Thread-safe.
 *
 * <p>Updates are decoded on the connection's event loop, because waking another thread costs more
 * than decoding a delta or a heartbeat. Nothing here blocks.
 */
final class NodeSubscription implements StreamObserver<AgentUpdate> {
  /**
   * Agents send an update about every second, so a longer silence means that the stream is dead.
   */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

  /** A node that has sent nothing for this long is worth a probe from a standby. */
  private static final Duration SILENCE_THRESHOLD = Duration.ofSeconds(2);

  private static final Logger logger = LoggerFactory.getLogger(NodeSubscription.class);
  private static final Counter REPORT_BYTES =
      Counter.builder()
          .name("tidemark_coordinator_report_bytes_total")
          .help("Encoded size of the flush reports received")
          .register();
  private static final Counter REJECTED_REPORTS =
      Counter.builder()
          .name("tidemark_coordinator_rejected_reports_total")
          .help("Flush reports that were malformed or had an impossible timestamp")
          .register();
  private static final Counter DISCONNECTS =
      Counter.builder()
          .name("tidemark_coordinator_subscription_disconnects_total")
          .help("Established subscriptions that failed")
          .register();
  private static final Gauge SUBSCRIPTIONS =
      Gauge.builder()
          .name("tidemark_coordinator_subscriptions")
          .help("Report streams that are open or connecting")
          .register();

  private final Context.CancellableContext callContext = Context.ROOT.withCancellation();
  private final String node;
  private final BiConsumer<NodeSubscription, RunUploads> reportConsumer;
  private volatile NodeCondition condition = NodeCondition.ofError("not connected yet");
  private final long openNanos = System.nanoTime();

  /** A replacement inherits this time. */
  private volatile long lastUpdateNanos = openNanos;

  /** The parent of the next delta. Only gRPC's callbacks use it, and they never overlap. */
  private @Nullable RunUploads lastUploads;

  /** {@code reportConsumer} must not block. */
  NodeSubscription(String node, BiConsumer<NodeSubscription, RunUploads> reportConsumer) {
    this.node = node;
    this.reportConsumer = reportConsumer;
  }

  /** Returns an unopened subscription that has this one's condition until its first update. */
  NodeSubscription createReplacement() {
    var replacement = new NodeSubscription(node, reportConsumer);
    replacement.condition = condition;
    replacement.lastUpdateNanos = lastUpdateNanos;
    return replacement;
  }

  void openStream(Channel channel, IncarnationId incarnation) {
    var request = SubscribeRequest.newBuilder().setIncarnation(incarnation.value()).build();
    SUBSCRIPTIONS.inc();
    callContext.run(
        () ->
            AgentGrpc.newStub(channel)
                .withExecutor(MoreExecutors.directExecutor())
                .subscribe(request, this));
  }

  void closeStream() {
    callContext.close();
  }

  /** Closes the stream, and shows {@code cause} in its condition unless it was closed already. */
  synchronized void failStream(Throwable cause) {
    if (!callContext.cancel(cause)) {
      return;
    }
    String error = String.valueOf(RpcErrors.fromThrowable(cause).getMessage());
    if (cause instanceof InvalidInputException) {
      REJECTED_REPORTS.inc();
    }
    if (condition.subscriptionError() == null) {
      DISCONNECTS.inc();
      logger.info("Subscription to {} failed: {}", node, error);
    }
    condition = NodeCondition.ofError(error);
  }

  synchronized boolean isClosed() {
    return callContext.isCancelled();
  }

  boolean isIdle() {
    long nowNanos = System.nanoTime();
    return Math.min(nowNanos - openNanos, nowNanos - lastUpdateNanos) > IDLE_TIMEOUT.toNanos();
  }

  /** Returns whether the node has sent no recent update, on this stream or on an earlier one. */
  boolean isUnresponsive() {
    return System.nanoTime() - lastUpdateNanos > SILENCE_THRESHOLD.toNanos();
  }

  NodeCondition getCondition() {
    return condition;
  }

  @Override
  public void onNext(AgentUpdate update) {
    recordStatus(update.getStatus());
    REPORT_BYTES.inc(
        update.getReport().getSerializedSize() + update.getSegments().getSerializedSize());
    try {
      UploadCodec.decodeUploads(update, lastUploads)
          .ifPresent(
              uploads -> {
                lastUploads = uploads;
                reportConsumer.accept(this, uploads);
              });
    } catch (InvalidInputException e) {
      failStream(e);
    }
  }

  @Override
  public void onError(Throwable cause) {
    SUBSCRIPTIONS.dec();
    failStream(cause);
  }

  @Override
  public void onCompleted() {
    onError(new UnavailableException("the agent has ended the stream"));
  }

  private synchronized void recordStatus(AgentStatusMessage status) {
    if (!isClosed()) {
      lastUpdateNanos = System.nanoTime();
      condition = NodeCondition.ofStatus(status);
    }
  }
}
