package io.tidemark.restore.standby;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.restore.proto.PeriodShare;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanObjectsRequest;
import io.tidemark.restore.proto.ScanObjectsResponse;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.SealPeriodRequest;
import io.tidemark.restore.proto.SealPeriodResponse;
import io.tidemark.restore.proto.SegmentDecisions;
import io.tidemark.restore.proto.StandbySessionRequest;
import io.tidemark.restore.proto.StandbyWorkerGrpc;
import io.tidemark.restore.proto.StandbyWorkerGrpc.StandbyWorkerBlockingStub;
import io.tidemark.restore.scan.TailBuffer;
import io.tidemark.restore.scan.TailScanner;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes among which the elected reader divides a standby's work: the log objects by size, and
 * then each period by key. After any failure it must be closed. Thread-safe.
 */
final class StandbyWorkers implements TailScanner, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(StandbyWorkers.class);

  /** Each reads from every other and writes to every group, so their number must not grow. */
  private static final int MAX_WORKER_COUNT = 16;

  private static final int SCANS_PER_WORKER = 4;

  /** A share costs a Raft entry in each group, which less data does not repay. */
  private static final long MIN_SHARE_BYTES = 512 << 10;

  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds a stalled disk. Keepalives detect a dead or paused node much sooner. */
  private static final Duration CALL_TIMEOUT = Duration.ofHours(1);

  /** A proven period that the workers hold, and the share that each of them applies. */
  record Period(long untilTs, Map<NodeAddress, PeriodShare> shares) {}

  private final String sessionId = UUID.randomUUID().toString();
  private final Function<NodeAddress, Channel> getChannel;
  private final Supplier<List<NodeAddress>> listNodes;
  private final KeyRanges ranges;
  private final List<NodeAddress> workers;
  private final long maxChunkBytes;
  private final Map<NodeAddress, Long> scannedBytesByWorker = new HashMap<>();
  private final List<SegmentDecisions> unsentDecisions = new ArrayList<>();
  private volatile boolean hasOverflowed;

  /** Opens a session on a random subset of the live nodes, and omits those that fail. */
  StandbyWorkers(
      Supplier<List<NodeAddress>> listNodes,
      Function<NodeAddress, Channel> getChannel,
      StandbySpec spec,
      IncarnationId incarnation,
      SortResources resources) {
    this.getChannel = getChannel;
    this.listNodes = listNodes;
    ranges = spec.ranges();
    List<NodeAddress> candidates = new ArrayList<>(listNodes.get());
    Collections.shuffle(candidates);
    workers =
        openSessions(
            candidates.subList(0, Math.min(candidates.size(), MAX_WORKER_COUNT)),
            StandbySessionRequest.newBuilder()
                .setSessionId(sessionId)
                .setStandbySettings(ByteString.copyFrom(spec.encodeSettings()))
                .setIncarnation(incarnation.value())
                .build());
    maxChunkBytes = workers.size() * TailBuffer.computeMaxChunkBytes(resources);
  }

  private List<NodeAddress> openSessions(List<NodeAddress> nodes, StandbySessionRequest request) {
    Queue<NodeAddress> opened = new ConcurrentLinkedQueue<>();
    Queue<TidemarkException> failures = new ConcurrentLinkedQueue<>();
    ConcurrentCalls.runAll(
        nodes,
        MAX_WORKER_COUNT,
        node -> {
          try {
            var _ =
                callWorker(
                    node, stub -> stub.withDeadlineAfter(SESSION_TIMEOUT).openSession(request));
            opened.add(node);
          } catch (TidemarkException e) {
            failures.add(e);
          }
        });
    if (opened.isEmpty()) {
      throw failures.isEmpty() ? new UnavailableException("no node is live") : failures.remove();
    }
    failures.forEach(failure -> logger.warn("The standby omits {}", failure.getMessage()));
    logger.info("The standby's workers are {}", opened.stream().map(NodeAddress::getName).toList());
    return List.copyOf(opened);
  }

  /** Returns whether more than twice as many nodes could work, as after a cluster's restart. */
  boolean isUndersized() {
    int doubledCount = 2 * workers.size();
    return doubledCount < MAX_WORKER_COUNT && doubledCount < listNodes.get().size();
  }

  /** It ignores {@code partition}, because a source can have fewer uploaders than these workers. */
  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    ScanObjectsResponse response =
        callWorker(
            assignScan(request.getFilesList().stream().mapToLong(ScanInput::getSizeBytes).sum()),
            stub ->
                stub.scanObjects(
                    ScanObjectsRequest.newBuilder()
                        .setSessionId(sessionId)
                        .setScan(request)
                        .build()));
    recordScan(response);
    return response.getScan();
  }

  private synchronized NodeAddress assignScan(long sizeBytes) {
    NodeAddress worker =
        Collections.min(
            workers, Comparator.comparingLong(it -> scannedBytesByWorker.getOrDefault(it, 0L)));
    scannedBytesByWorker.merge(worker, sizeBytes, Long::sum);
    return worker;
  }

  private synchronized void recordScan(ScanObjectsResponse response) {
    hasOverflowed = hasOverflowed || response.getHasOverflowed();
    unsentDecisions.addAll(TailBuffer.listDecisions(response.getScan()));
  }

  private synchronized SealPeriodRequest createSealRequest(long afterTs, long untilTs) {
    SealPeriodRequest request =
        SealPeriodRequest.newBuilder()
            .setSessionId(sessionId)
            .setAfterTs(afterTs)
            .setUntilTs(untilTs)
            .addAllDecisions(unsentDecisions)
            .build();
    unsentDecisions.clear();
    return request;
  }

  /** Prepares a period that the scanned objects prove. Returns empty after an overflow. */
  Optional<Period> sealPeriod(long afterTs, long untilTs) {
    SealPeriodRequest request = createSealRequest(afterTs, untilTs);
    PeriodShare.Builder share = createShare(afterTs, untilTs);
    List<KeySample> samples = new ArrayList<>();
    for (Map.Entry<NodeAddress, SealPeriodResponse> sealed :
        ConcurrentCalls.mapAll(
            workers,
            workers.size(),
            worker -> Map.entry(worker, callWorker(worker, stub -> stub.sealPeriod(request))))) {
      SealPeriodResponse response = sealed.getValue();
      if (response.getHasOverflowed()) {
        return Optional.empty();
      }
      if (response.getSamplesCount() > 0) {
        share.addSources(sealed.getKey());
        response.getSamplesList().forEach(sample -> samples.add(KeySample.fromMessage(sample)));
      }
    }
    return Optional.of(dividePeriod(share, samples));
  }

  /** Prepares a period without writes. */
  Period createEmptyPeriod(long afterTs, long untilTs) {
    return dividePeriod(createShare(afterTs, untilTs), List.of());
  }

  /** Has each worker read and prove its share. No other period may be waiting to be applied. */
  Period scanPeriod(long afterTs, long untilTs, List<KeySample> samples) {
    Period period = dividePeriod(createShare(afterTs, untilTs).setIsScanned(true), samples);
    ConcurrentCalls.runAll(
        period.shares().entrySet(),
        workers.size(),
        share -> callWorker(share.getKey(), stub -> stub.scanShare(share.getValue())));
    return period;
  }

  private PeriodShare.Builder createShare(long afterTs, long untilTs) {
    return PeriodShare.newBuilder().setSessionId(sessionId).setAfterTs(afterTs).setUntilTs(untilTs);
  }

  private Period dividePeriod(PeriodShare.Builder template, List<KeySample> samples) {
    var distribution = new KeyDistribution(samples);
    int shareCount = Math.clamp(distribution.getTotalBytes() / MIN_SHARE_BYTES, 1, workers.size());
    Map<NodeAddress, PeriodShare> shares = new HashMap<>();
    for (KeyRanges rest = ranges; !rest.isEmpty(); ) {
      KeyRange span = rest.getSpan();
      int remainingCount = shareCount - shares.size();
      KeyRange range =
          remainingCount == 1
              ? span
              : distribution.takePrefix(span, distribution.estimateBytes(span) / remainingCount);
      shares.put(workers.get(shares.size()), template.setRange(range.toMessage()).build());
      rest = rest.subtract(KeyRanges.of(range));
    }
    return new Period(template.getUntilTs(), shares);
  }

  /** Returns once every group has stored its writes of {@code period}. */
  void applyPeriod(Period period) {
    ConcurrentCalls.runAll(
        period.shares().entrySet(),
        workers.size(),
        share -> callWorker(share.getKey(), stub -> stub.applyShare(share.getValue())));
  }

  @Override
  public boolean hasOverflowed() {
    return hasOverflowed;
  }

  @Override
  public long getMaxChunkBytes() {
    return maxChunkBytes;
  }

  @Override
  public int getConcurrency() {
    return SCANS_PER_WORKER * workers.size();
  }

  @Override
  public int getPartitionCount() {
    return workers.size();
  }

  @CanIgnoreReturnValue
  private <T> T callWorker(NodeAddress worker, Function<StandbyWorkerBlockingStub, T> rpc) {
    return callNode(worker, getChannel, rpc);
  }

  /** A failure keeps its kind, and names {@code node} unless the backup is its cause. */
  static <T> T callNode(
      NodeAddress node,
      Function<NodeAddress, Channel> getChannel,
      Function<StandbyWorkerBlockingStub, T> rpc) {
    try {
      return rpc.apply(
          StandbyWorkerGrpc.newBlockingStub(getChannel.apply(node))
              .withDeadlineAfter(CALL_TIMEOUT));
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromNodeFailure(node.getName(), e);
    }
  }

  /** It does not wait. A worker that misses this keeps its memory until its next session. */
  @Override
  public void close() {
    StandbySessionRequest request =
        StandbySessionRequest.newBuilder().setSessionId(sessionId).build();
    for (NodeAddress worker : workers) {
      var _ =
          StandbyWorkerGrpc.newFutureStub(getChannel.apply(worker))
              .withDeadlineAfter(SESSION_TIMEOUT)
              .closeSession(request);
    }
  }
}
