package io.tidemark.client;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Channel;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResponseBatch;
import io.tidemark.api.proto.KvResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Batches the operations for one node. An urgent operation is sent immediately, and any other at
 * the time that {@link SendSchedule} chooses. Messages are sent from the channel's event loop, so
 * they need no other thread. Thread-safe.
 */
final class NodeConnection implements AutoCloseable {

  /**
   * An unused stream is ended after this time. Every node resolves locks at every other node now
   * and then, and open streams would keep all those connections and their pings alive.
   */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(30);

  private final Channel channel;
  private final ScheduledExecutorService eventLoop;
  private final RequestQueue queue = new RequestQueue();
  private final AdmissionQueue admissionQueue = new AdmissionQueue(this::countFreeSlots);
  private final RateLimiter cleanupLimiter = RateLimiter.create(1);
  private final Stopwatch idleTime = Stopwatch.createStarted();

  /** Guarded by itself, as are {@link #scheduledSend} and {@link #scheduledNanos}. */
  private final SendSchedule schedule;

  private @Nullable Future<?> scheduledSend;
  private long scheduledNanos;

  // The remaining fields are written under the lock of this.
  private volatile @Nullable KvStream currentStream;
  private @Nullable Future<?> idleCheck;
  private boolean isClosed;

  NodeConnection(Channel channel, ScheduledExecutorService eventLoop, BatchInterval batchInterval) {
    this.channel = channel;
    this.eventLoop = eventLoop;
    this.schedule = new SendSchedule(batchInterval, System.nanoTime());
  }

  /** Queues {@code operation} and takes ownership of it. Never blocks. */
  CompletableFuture<KvResult> submitOperation(KvOperation.Builder operation) {
    var result = new CompletableFuture<KvResult>();
    boolean isUrgent = operation.getIsUrgent();
    boolean isCleanup = operation.hasForgetTransaction();
    if (!queue.offerRequest(new KvStream.Request(operation, result))) {
      result.completeExceptionally(
          new UnavailableException(
              RequestQueue.CAPACITY_PER_KIND + " operations are already queued"));
    }
    synchronized (schedule) {
      long nowNanos = System.nanoTime();
      if (isUrgent) {
        scheduleSend(nowNanos);
      } else {
        scheduleSend(
            isCleanup ? schedule.scheduleCleanup(nowNanos) : schedule.scheduleOperation(nowNanos));
      }
    }
    return result;
  }

  /** Returns whether the node has answered any operation during the last {@code period}. */
  boolean hasAnsweredWithin(Duration period) {
    KvStream stream = currentStream;
    return stream != null && stream.hasAnsweredWithin(period);
  }

  AdmissionQueue getAdmissionQueue() {
    return admissionQueue;
  }

  /** Returns how many whole windows of operations wait behind the one that is in progress. */
  int countBacklogWindows() {
    KvStream stream = currentStream;
    return stream == null ? 0 : Math.max(0, -countFreeSlots()) / stream.getWindowSize();
  }

  /** Fails all pending operations. */
  @Override
  public synchronized void close() {
    isClosed = true;
    queue.failRequests(new ClientClosedException());
    KvStream stream = currentStream;
    if (stream != null) {
      stream.cancelCall(new ClientClosedException());
    }
    discardStream();
    admissionQueue.admitTransactions();
  }

  private int countFreeSlots() {
    KvStream stream = currentStream;
    int freeWindowSlots =
        stream == null
            ? SendWindow.INITIAL_SIZE
            : stream.getWindowSize() - stream.countOperationsInProgress();
    return freeWindowSlots - queue.countRequests();
  }

  private void scheduleSend(long sendNanos) {
    if (scheduledSend != null) {
      if (sendNanos - scheduledNanos >= 0) {
        return;
      }
      scheduledSend.cancel(/* mayInterruptIfRunning= */ false);
    }
    scheduledNanos = sendNanos;
    scheduledSend =
        eventLoop.schedule(
            () -> sendQueuedRequests(sendNanos), sendNanos - System.nanoTime(), NANOSECONDS);
  }

  private synchronized void sendQueuedRequests(long sendNanos) {
    synchronized (schedule) {
      scheduledSend = null;
      if (queue.countRequests() > 0) {
        schedule.recordSend(System.nanoTime());
      }
    }
    if (isClosed) {
      queue.failRequests(new ClientClosedException());
      return;
    }
    discardFailedOrIdleStream();
    admissionQueue.admitTransactions();
    if (queue.countRequests() == 0) {
      return;
    }
    idleTime.reset().start();
    requireNonNullElseGet(currentStream, this::openStream).sendRequests(queue, sendNanos);
    if (queue.countRequests() > 0 && cleanupLimiter.tryAcquire()) {
      queue.removeAbandonedRequests();
    }
  }

  private KvStream openStream() {
    var stream = new KvStream(channel, admissionQueue, this::resumeSending, this::recordSchedule);
    currentStream = stream;
    long intervalNanos = IDLE_INTERVAL.toNanos();
    idleCheck =
        eventLoop.scheduleWithFixedDelay(
            this::discardFailedOrIdleStream, intervalNanos, intervalNanos, NANOSECONDS);
    return stream;
  }

  private void recordSchedule(KvResponseBatch batch) {
    synchronized (schedule) {
      schedule.recordSchedule(
          batch.getEntryIntervalNanos(), batch.getEntryNanos(), System.nanoTime());
    }
  }

  private void resumeSending() {
    admissionQueue.admitTransactions();
    KvStream stream = currentStream;
    boolean hasFailed = stream == null || stream.findFailure().isPresent();
    if (queue.countRequests() > 0 || hasFailed) {
      synchronized (schedule) {
        if (scheduledSend == null || hasFailed) {
          scheduleSend(schedule.computeSendNanos(System.nanoTime()));
        }
      }
    }
  }

  private synchronized void discardFailedOrIdleStream() {
    KvStream stream = currentStream;
    if (stream == null) {
      return;
    }
    if (stream.findFailure().isPresent()) {
      queue.failRequests(stream.findFailure().orElseThrow());
      discardStream();
    } else if (stream.isIdle() && idleTime.elapsed().compareTo(IDLE_INTERVAL) >= 0) {
      stream.cancelCall(new UnavailableException("the stream was idle"));
      discardStream();
    }
  }

  private void discardStream() {
    currentStream = null;
    if (idleCheck != null) {
      idleCheck.cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
