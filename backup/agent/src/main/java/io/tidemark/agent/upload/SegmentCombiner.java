package io.tidemark.agent.upload;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.agent.metrics.AgentCounters;
import io.tidemark.agent.metrics.FlushStage;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.RelaySegmentRequest;
import io.tidemark.api.proto.RelaySegmentResponse;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores the segments that nodes relay for one incarnation, in one object per tick. It needs no
 * keyset, and holds nothing that a node would not send again. Thread-safe.
 *
 * <p>An object repeats the segments of the previous one while that one's PUT is slow, which hedges
 * the PUT without another request. See journal/cloud-lag.md.
 */
public final class SegmentCombiner implements AutoCloseable {
  /** The longest wait for a node that is late, unless the interval is shorter. */
  private static final Duration MAX_LINGER = Duration.ofMillis(200);

  /** The wait of a batch that has only new senders, such as nodes that change their uploader. */
  private static final Duration NEW_SENDER_LINGER = Duration.ofMillis(20);

  private static final int MAX_OBJECT_BYTES = 16 << 20;

  /** Larger batches suggest a lack of bandwidth, which a second copy would worsen. */
  private static final int MAX_REPEATED_BYTES = 4 << 20;

  /** A segment's key was checked when it arrived, so it is not stored again much later. */
  private static final Duration MAX_REPEATED_AGE = Duration.ofSeconds(1);

  /**
   * A throttled PUT is repeated here, so that it does not send the whole upload group elsewhere.
   */
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofFixedDelay(Duration.ofMillis(20)).withMaxAttempts(3);

  /** The segments of one object. */
  private static final class Batch {
    final List<RelaySegmentRequest> segments = new ArrayList<>();
    final CountDownLatch closed = new CountDownLatch(1);
    final CompletableFuture<String> objectName = new CompletableFuture<>();
    final Stopwatch sinceClose = Stopwatch.createUnstarted();
    int sizeBytes;

    /** The earlier batch whose segments the object holds too. */
    Optional<Batch> repeatedBatch = Optional.empty();

    Instant sealTime = Instant.EPOCH;

    /** The earliest tick of a segment from an expected node. */
    long firstTick = Long.MAX_VALUE;
  }

  private final String node;
  private final Uploader uploader;
  private final Duration linger;
  private final PendingRelays arrivals;
  private final IntSupplier maxPendingBytes;
  private final BooleanSupplier overloadCheck;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Long> runIdsBySender = new HashMap<>();
  private final AtomicLong runChangeCount = new AtomicLong();

  /** The value of {@link #runChangeCount} before the last successful check of the location. */
  private volatile long checkedRunChangeCount = -1;

  private @Nullable Batch openBatch;

  /** The last batch that was closed, until its upload ends. */
  private @Nullable Batch uploadingBatch;

  private Instant lastSealTime = Instant.EPOCH;

  /**
   * {@code maxPendingBytes} bounds the memory while storage hangs. Each byte is held about twice.
   * While {@code overloadCheck} holds, it refuses segments, so that their senders choose another
   * uploader.
   */
  public SegmentCombiner(
      String node,
      Duration flushInterval,
      Uploader uploader,
      IntSupplier maxPendingBytes,
      BooleanSupplier overloadCheck) {
    this.overloadCheck = overloadCheck;
    this.maxPendingBytes = maxPendingBytes;
    this.node = node;
    this.uploader = uploader;
    linger = Comparators.min(MAX_LINGER, flushInterval);
    arrivals = new PendingRelays(flushInterval);
  }

  static int computeChecksum(ByteString content) {
    var checksum = new CRC32C();
    content.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }

  /** As {@link #storeSegment}, for a sender that may have no access to storage. */
  public RelaySegmentResponse answerRelay(RelaySegmentRequest segment) {
    List<Integer> retiredKeyIds = uploader.listRetiredKeyIds();
    var response = RelaySegmentResponse.newBuilder().addAllRetiredKeyIds(retiredKeyIds);
    return RetiredKeys.usesAnyKey(segment.getContent(), retiredKeyIds)
        ? response.build()
        : response.setObjectName(storeSegment(segment)).build();
  }

  /** Blocks until an object in storage holds the segment, and returns its relative name. */
  public String storeSegment(RelaySegmentRequest segment) {
    if (computeChecksum(segment.getContent()) != segment.getChecksum()) {
      throw new UnavailableException(
          "the segment of node '%s' was damaged in transit".formatted(segment.getNode()));
    }
    if (overloadCheck.getAsBoolean()) {
      throw new UnavailableException("uploader '%s' is overloaded".formatted(node));
    }
    int sizeBytes = segment.getContent().size();
    int limitBytes = maxPendingBytes.getAsInt();
    try {
      if (pendingBytes.addAndGet(sizeBytes) > limitBytes) {
        throw new UnavailableException(
            "uploader '%s' cannot hold another %d bytes; its limit is %d"
                .formatted(node, sizeBytes, limitBytes));
      }
      return Futures.awaitResult(addSegment(segment).objectName);
    } finally {
      pendingBytes.addAndGet(-sizeBytes);
    }
  }

  /** Stops waiting for the segments of {@code sender}, until it relays one again. */
  public synchronized void removeSender(String sender) {
    arrivals.removeNode(sender);
    if (openBatch != null && arrivals.isComplete(openBatch.firstTick)) {
      closeBatch(openBatch);
    }
  }

  @Override
  public synchronized void close() {
    executor.shutdownNow();
  }

  private synchronized Batch addSegment(RelaySegmentRequest segment) {
    if (executor.isShutdown()) {
      throw new UnavailableException("uploader '%s' has stopped the task".formatted(node));
    }
    Batch batch = openBatch != null ? openBatch : startBatch();
    Long previousRunId = runIdsBySender.put(segment.getNode(), segment.getRunId());
    if (previousRunId != null && previousRunId != segment.getRunId()) {
      runChangeCount.incrementAndGet();
    }
    batch.segments.add(segment);
    batch.sizeBytes += segment.getContent().size();
    if (arrivals.recordArrival(segment.getNode(), segment.getTick(), System.nanoTime())) {
      batch.firstTick = Math.min(batch.firstTick, segment.getTick());
    }
    if (batch.sizeBytes >= MAX_OBJECT_BYTES || arrivals.isComplete(batch.firstTick)) {
      closeBatch(batch);
    }
    return batch;
  }

  private Batch startBatch() {
    var batch = new Batch();
    openBatch = batch;
    executor.execute(
        () -> {
          try {
            batch.objectName.complete(awaitAndUploadBatch(batch));
          } catch (InterruptedException | RuntimeException e) {
            batch.objectName.completeExceptionally(e);
          } finally {
            releaseBatch(batch);
          }
        });
    return batch;
  }

  private synchronized void closeBatch(Batch batch) {
    if (batch.equals(openBatch)) {
      openBatch = null;
      // Names in upload order spare readers a second pass over the log.
      long closedTs =
          batch.segments.stream().mapToLong(RelaySegmentRequest::getClosedTs).max().orElseThrow();
      lastSealTime = Comparators.max(lastSealTime.plusMillis(1), Timestamps.toInstant(closedTs));
      batch.sealTime = lastSealTime;
      batch.repeatedBatch = Optional.ofNullable(uploadingBatch).filter(this::isWorthRepeating);
      batch.sinceClose.start();
      uploadingBatch = batch;
      batch.closed.countDown();
    }
  }

  private boolean isWorthRepeating(Batch batch) {
    Duration age = batch.sinceClose.elapsed();
    return batch.sizeBytes <= MAX_REPEATED_BYTES
        && age.compareTo(MAX_REPEATED_AGE) < 0
        && uploader.isSlowUpload(age);
  }

  private synchronized void releaseBatch(Batch batch) {
    batch.repeatedBatch = Optional.empty();
    if (batch.equals(uploadingBatch)) {
      uploadingBatch = null;
    }
  }

  private synchronized boolean hasExpectedSender(Batch batch) {
    return batch.firstTick != Long.MAX_VALUE;
  }

  private String awaitAndUploadBatch(Batch batch) throws InterruptedException {
    try (var _ = FlushStage.COMBINE.startTimer()) {
      long firstWaitNanos = Comparators.min(NEW_SENDER_LINGER, linger).toNanos();
      if (!batch.closed.await(firstWaitNanos, TimeUnit.NANOSECONDS)
          && hasExpectedSender(batch)
          && !batch.closed.await(linger.toNanos() - firstWaitNanos, TimeUnit.NANOSECONDS)) {
        AgentCounters.INCOMPLETE_BATCHES.inc();
      }
    } finally {
      closeBatch(batch);
    }
    checkLocation();
    List<RelaySegmentRequest> segments = new ArrayList<>();
    batch.repeatedBatch.ifPresent(repeated -> segments.addAll(repeated.segments));
    AgentCounters.REPEATED_SEGMENTS.inc(segments.size());
    segments.addAll(batch.segments);
    byte[] content =
        LogObjects.combineSegments(
            segments.stream().map(segment -> segment.getContent().toByteArray()).toList());
    String name =
        uploader
            .getLayout()
            .generateCombinedName(
                batch.sealTime,
                node,
                Set.copyOf(Lists.transform(segments, RelaySegmentRequest::getRunId)));
    try (var _ = FlushStage.PUT.startTimer()) {
      RETRY_POLICY.runWithRetries(
          () -> uploader.attemptUpload(name, content, Uploader.Mode.LOW_LATENCY));
    }
    AgentCounters.COMBINED_OBJECTS.inc();
    String relativeName = uploader.getLayout().toRelativeName(name);
    batch.repeatedBatch.ifPresent(repeated -> repeated.objectName.complete(relativeName));
    return relativeName;
  }

  /**
   * Throws while the storage URL leads to another location than the owner's, where the whole upload
   * group's objects would be missing. The owner rejects the run of every missing segment, so the
   * location needs a check only after a sender has started a new run.
   */
  private void checkLocation() {
    long changeCount = runChangeCount.get();
    if (checkedRunChangeCount != changeCount) {
      uploader.checkOwnerLocation();
      checkedRunChangeCount = changeCount;
    }
  }
}
