package io.tidemark.coordinator.subscription;

import com.google.common.collect.Comparators;
import io.grpc.Channel;
import io.prometheus.metrics.core.datapoints.Timer;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.coordinator.context.ResponseStream;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one node's reports for one incarnation, and reconnects until its thread is interrupted.
 *
 * <p>It reads the next update only after merging the previous one. gRPC flow control carries that
 * backpressure to the agent, which then skips to its newest report.
 */
final class NodeSubscription implements Runnable {
  /**
   * Agents send an update about every second, so a longer silence means that the stream is dead.
   */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(25);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(400);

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
          .help("Running subscription threads, connected or not")
          .register();
  private static final Histogram MERGE_SECONDS =
      Histogram.builder()
          .name("tidemark_coordinator_merge_seconds")
          .help("Time to validate and merge one flush report")
          .classicOnly()
          .classicExponentialUpperBounds(0.00005, 4, 9)
          .register();

  private final String node;
  private final Channel channel;
  private final SubscribeRequest request;
  private final Consumer<FlushReport> reportConsumer;
  private volatile NodeCondition condition = NodeCondition.ofError("not connected yet");
  private Duration reconnectDelay = MIN_RECONNECT_DELAY;

  NodeSubscription(
      String node,
      Channel channel,
      IncarnationId incarnation,
      Consumer<FlushReport> reportConsumer) {
    this.node = node;
    this.channel = channel;
    this.request = SubscribeRequest.newBuilder().setIncarnation(incarnation.value()).build();
    this.reportConsumer = reportConsumer;
  }

  NodeCondition getCondition() {
    return condition;
  }

  @Override
  public void run() {
    SUBSCRIPTIONS.inc();
    try {
      while (true) {
        try {
          readStream();
        } catch (RuntimeException e) {
          recordFailure(e);
        }
        Thread.sleep(reconnectDelay);
        reconnectDelay = Comparators.min(reconnectDelay.multipliedBy(2), MAX_RECONNECT_DELAY);
      }
    } catch (InterruptedException _) {
      // The term or the task has ended, or the node has left the cluster.
    } finally {
      SUBSCRIPTIONS.dec();
    }
  }

  /** Reads until the stream fails. A new stream opens with a full state, which repairs any gap. */
  private void readStream() throws InterruptedException {
    try (var updates =
        new ResponseStream<>(
            AgentGrpc.newBlockingV2Stub(channel).subscribe(request), IDLE_TIMEOUT)) {
      FlushReport report = null;
      while (true) {
        report = readNextReport(updates, report);
        try (Timer _ = MERGE_SECONDS.startTimer()) {
          reportConsumer.accept(report);
        }
        reconnectDelay = MIN_RECONNECT_DELAY;
      }
    } catch (InvalidInputException e) {
      REJECTED_REPORTS.inc();
      throw e;
    }
  }

  /** Returns only the decoded report, so that its larger message is garbage during the merge. */
  private FlushReport readNextReport(
      ResponseStream<AgentUpdate> updates, @Nullable FlushReport parent)
      throws InterruptedException {
    while (true) {
      AgentUpdate update =
          updates
              .readResponse()
              .orElseThrow(() -> new UnavailableException("the agent has ended the stream"));
      condition = NodeCondition.ofStatus(update.getStatus());
      if (update.hasReport()) {
        REPORT_BYTES.inc(update.getReport().getSerializedSize());
        return ReportCodec.decodeReport(update.getReport(), parent);
      }
    }
  }

  private void recordFailure(Exception failure) {
    String error = String.valueOf(RpcErrors.fromThrowable(failure).getMessage());
    if (condition.subscriptionError() == null) {
      DISCONNECTS.inc();
      logger.info(
          "Subscription to {} for incarnation {} failed: {}",
          node,
          request.getIncarnation(),
          error);
    }
    condition = NodeCondition.ofError(error);
  }
}
