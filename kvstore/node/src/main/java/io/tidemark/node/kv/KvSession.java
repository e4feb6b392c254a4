package io.tidemark.node.kv;

import io.grpc.stub.ServerCallStreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.proto.KvResponseBatch;
import io.tidemark.api.proto.KvResult;
import io.tidemark.node.batch.EntrySchedule;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The flow control and response batching of one client stream. Thread-safe.
 *
 * <p>The session stops receiving while the client has too many unanswered operations or does not
 * read its responses, so one client can use only a bounded amount of the node's memory.
 */
final class KvSession {
  static final int MAX_UNANSWERED_OPERATIONS = 16_384;
  static final int TARGET_RESPONSE_BYTES = 1 << 20;
  static final long MAX_UNSENT_BYTES = Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 16);

  /** For all streams of a node. Beyond it, each stream keeps room for about one message. */
  static final long MAX_TOTAL_UNSENT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final Counter OPERATIONS =
      Counter.builder()
          .name("tidemark_node_kv_operations_total")
          .help("Key-value operations received from clients.")
          .register();
  private static final Counter ERRORS =
      Counter.builder()
          .name("tidemark_node_kv_errors_total")
          .help("Key-value operations that were answered with an error.")
          .labelNames("code")
          .register();

  private final ServerCallStreamObserver<KvResponseBatch> call;
  private final AtomicLong totalUnsentBytes;

  // The remaining fields are guarded by this.
  private KvResponseBatch.Builder response = KvResponseBatch.newBuilder();
  private int responseBytes;
  private long bytesSinceReady;
  private int unansweredCount;
  private boolean isReceiving;
  private boolean hasFinishedRequests;
  private boolean isClosed;
  private Optional<EntrySchedule> schedule = Optional.empty();

  /** The client's clock when it sent its last message, minus this node's when that arrived. */
  private long clockOffsetNanos;

  /** {@code totalUnsentBytes} is shared by the sessions of a node. */
  KvSession(ServerCallStreamObserver<KvResponseBatch> call, AtomicLong totalUnsentBytes) {
    this.totalUnsentBytes = totalUnsentBytes;
    this.call = call;
  }

  /** Takes over the flow control of the call. gRPC allows this only in the call's handler. */
  synchronized void startReceiving() {
    call.disableAutoRequest();
    call.setOnReadyHandler(this::updateCall);
    call.setOnCancelHandler(this::cancelSession);
    call.setOnCloseHandler(this::cancelSession);
    updateCall();
  }

  /** Records a received message, each of whose operations gets exactly one result. */
  synchronized void recordRequests(int operationCount) {
    OPERATIONS.inc(operationCount);
    unansweredCount += operationCount;
    isReceiving = false;
    updateCall();
  }

  /** Records the {@code send_nanos} of a message that has just arrived. */
  synchronized void recordSendTime(long sendNanos) {
    clockOffsetNanos = sendNanos - System.nanoTime();
  }

  /** Sets the schedule that later responses report. */
  synchronized void setSchedule(Optional<EntrySchedule> schedule) {
    this.schedule = schedule;
  }

  /** Buffers {@code results} until {@link #flushResults}, or until a message is full. */
  synchronized void addResults(List<KvResult> results) {
    results.forEach(this::addResult);
  }

  synchronized void addResult(KvResult result) {
    if (result.hasError()) {
      ERRORS.labelValues(result.getError().getCode().name()).inc();
    }
    response.addResults(result);
    responseBytes += result.getSerializedSize();
    if (responseBytes >= TARGET_RESPONSE_BYTES) {
      flushResults();
    }
  }

  synchronized void flushResults() {
    if (response.getResultsCount() == 0) {
      return;
    }
    if (!isClosed) {
      schedule.ifPresent(
          entries ->
              response
                  .setEntryIntervalNanos(entries.intervalNanos())
                  .setEntryNanos(entries.entryNanos() + clockOffsetNanos));
      call.onNext(response.build());
      setUnsentBytes(bytesSinceReady + responseBytes);
    }
    unansweredCount -= response.getResultsCount();
    response = KvResponseBatch.newBuilder();
    responseBytes = 0;
    updateCall();
  }

  /** Returns whether there is room for the result of a read, which a small request can inflate. */
  synchronized boolean canAcceptReadResult() {
    long limitBytes =
        totalUnsentBytes.get() < MAX_TOTAL_UNSENT_BYTES ? MAX_UNSENT_BYTES : TARGET_RESPONSE_BYTES;
    return !isClosed && bytesSinceReady < limitBytes;
  }

  /** Ends the call once every operation has been answered. */
  synchronized void finishRequests() {
    hasFinishedRequests = true;
    updateCall();
  }

  /** Discards all further results. Operations that were submitted still take effect. */
  synchronized void cancelSession() {
    isClosed = true;
    setUnsentBytes(0);
  }

  private synchronized void setUnsentBytes(long byteCount) {
    totalUnsentBytes.addAndGet(byteCount - bytesSinceReady);
    bytesSinceReady = byteCount;
  }

  private synchronized void updateCall() {
    if (isClosed) {
      return;
    }
    if (hasFinishedRequests && unansweredCount == 0) {
      isClosed = true;
      call.onCompleted();
    } else if (call.isReady()) {
      setUnsentBytes(0);
      if (!isReceiving && unansweredCount < MAX_UNANSWERED_OPERATIONS) {
        isReceiving = true;
        call.request(1);
      }
    }
  }
}
