package io.tidemark.restore.driver;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.proto.FinishSortRequest;
import io.tidemark.restore.proto.FinishSortResponse;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.OpenSessionRequest;
import io.tidemark.restore.proto.ScanFilesRequest;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.scan.FileScanner;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One session on every reachable node. Each worker holds records that no other has, so the loss of
 * any of them fails the attempt. Thread-safe.
 */
final class WorkerPool implements FileScanner, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(WorkerPool.class);
  private static final int SAMPLES_PER_WORKER = 2048;

  /** While one scan waits for storage, another uses the core. */
  private static final int SCANS_PER_CALL_SLOT = 2;

  private final String sessionId;
  private final List<WorkerClient> workers;

  private final ScanScheduler<WorkerClient> scheduler;

  private WorkerPool(String sessionId, List<WorkerClient> workers) {
    this.sessionId = sessionId;
    this.workers = workers;
    this.scheduler =
        new ScanScheduler<>(
            workers.stream()
                .collect(
                    ImmutableMultiset.toImmutableMultiset(
                        worker -> worker,
                        worker -> SCANS_PER_CALL_SLOT * worker.getConcurrency())));
  }

  /** Opens sessions. It leaves out unreachable nodes, and fails if a node refuses the backup. */
  static WorkerPool open(List<NodeAddress> nodes, ChannelPool channels, BackupLocation location) {
    OpenSessionRequest request = createRequest(location);
    Queue<WorkerClient> workers = new ConcurrentLinkedQueue<>();
    try {
      ConcurrentCalls.runAll(
          nodes,
          Math.max(1, nodes.size()),
          node -> {
            try {
              workers.add(new WorkerClient(node, channels, request));
            } catch (UnavailableException e) {
              logger.warn("Restoring without {}", e.getMessage());
            }
          });
    } catch (RuntimeException e) {
      workers.forEach(WorkerClient::close);
      throw e;
    }
    if (workers.isEmpty()) {
      throw new UnavailableException(
          "none of the target's %d live nodes can run the restore".formatted(nodes.size()));
    }
    return new WorkerPool(request.getSessionId(), List.copyOf(workers));
  }

  private static OpenSessionRequest createRequest(BackupLocation location) {
    var request =
        OpenSessionRequest.newBuilder()
            .setSessionId(UUID.randomUUID().toString())
            .setStorageUrl(location.storageUrl())
            .setTask(location.layout().task().value())
            .setIncarnation(location.layout().incarnation().value());
    if (location.keysetFile() != null) {
      request.setKeysetFile(location.keysetFile().toString());
    }
    return request.build();
  }

  /** Returns the number of loads that all workers together run at once. */
  int countCallSlots() {
    return workers.stream().mapToInt(WorkerClient::getConcurrency).sum();
  }

  @Override
  public int getConcurrency() {
    return SCANS_PER_CALL_SLOT * countCallSlots();
  }

  @Override
  public int getPartitionCount() {
    return workers.size();
  }

  @Override
  public ScanResponse scanFiles(ScanRequest scan, int partition, BooleanSupplier isCanceled) {
    WorkerClient worker = Futures.awaitResult(scheduler.acquireSlot(workers.get(partition)));
    try {
      if (isCanceled.getAsBoolean()) {
        return ScanResponse.getDefaultInstance();
      }
      return worker.callWorker(
          stub ->
              stub.scanFiles(
                  ScanFilesRequest.newBuilder().setSessionId(sessionId).setScan(scan).build()));
    } finally {
      scheduler.releaseSlot(worker);
    }
  }

  /** Returns the response of each worker, by node name. */
  Map<String, FinishSortResponse> finishSort() {
    FinishSortRequest request =
        FinishSortRequest.newBuilder()
            .setSessionId(sessionId)
            .setMaxSampleCount(
                Math.min(SAMPLES_PER_WORKER, KeyDistribution.MAX_SAMPLE_COUNT / workers.size()))
            .build();
    return ImmutableMap.copyOf(
        ConcurrentCalls.mapAll(
            workers,
            workers.size(),
            worker -> Map.entry(worker.getNode().getName(), finishSort(worker, request))));
  }

  private static FinishSortResponse finishSort(WorkerClient worker, FinishSortRequest request) {
    FinishSortResponse response;
    do {
      response = worker.callWorker(stub -> stub.finishSort(request));
    } while (!response.getIsSorted());
    return response;
  }

  /**
   * Runs {@code loader} once for every slice, in parallel, preferably with the worker that {@code
   * findLeader} names for it.
   */
  void distributeSlices(
      List<Slice> slices,
      Function<GroupId, String> findLeader,
      BiConsumer<WorkerClient, Slice> loader) {
    Map<String, WorkerClient> workersByName =
        Maps.uniqueIndex(workers, worker -> worker.getNode().getName());
    Iterator<WorkerClient> substitutes = Iterators.cycle(workers);
    var queue =
        new SliceQueue<>(
            Multimaps.index(
                slices,
                slice ->
                    workersByName.getOrDefault(
                        findLeader.apply(slice.mainGroup()), substitutes.next())));
    List<WorkerClient> callSlots =
        workers.stream()
            .flatMap(worker -> Collections.nCopies(worker.getConcurrency(), worker).stream())
            .toList();
    ConcurrentCalls.runAll(
        callSlots,
        callSlots.size(),
        worker -> queue.drainSlices(worker, slice -> loader.accept(worker, slice)));
  }

  /** Completes {@code request} with the session, and sends it to {@code worker}. */
  LoadSliceResponse loadSlice(WorkerClient worker, LoadSliceRequest.Builder request) {
    request.setSessionId(sessionId);
    workers.forEach(peer -> request.addWorkers(peer.getNode()));
    return worker.callWorker(stub -> stub.loadSlice(request.build()));
  }

  @Override
  public void close() {
    workers.forEach(WorkerClient::close);
  }
}
