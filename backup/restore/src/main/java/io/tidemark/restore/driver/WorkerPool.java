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
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One session on every reachable node. Each worker holds records that no other has. If one is lost,
 * the others read its files again and load its remaining slices. Thread-safe. See
 * journal/lost-restore-worker.md.
 */
final class WorkerPool implements FileScanner, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(WorkerPool.class);
  private static final int SAMPLES_PER_WORKER = 2048;

  /** A slow replica or a replaced connection costs one slice, and not the attempt. */
  private static final RetryPolicy SLICE_RETRIES =
      RetryPolicy.ofBackoff(Duration.ofMillis(250), Duration.ofSeconds(2)).withMaxAttempts(5);

  /** Builds the request for a slice, without the session and the workers, and has it sent. */
  interface SliceCaller {
    LoadSliceResponse loadSlice(
        Slice slice, Function<LoadSliceRequest.Builder, LoadSliceResponse> sender);
  }

  private final String sessionId;
  private final List<WorkerClient> workers;

  private final ScanScheduler<WorkerClient> scheduler;
  private final ScanLedger<WorkerClient> ledger = new ScanLedger<>();

  /** Never empty. Each loss replaces the list with a shorter one. */
  private volatile List<WorkerClient> liveWorkers;

  /** Workers on which every scanned record is readable. A load must read from all of them. */
  private volatile List<WorkerClient> sortedWorkers = List.of();

  /** The input of the workers' sorts that is not finished. */
  private volatile int inputIndex;

  /** The number of times that all workers have been probed. */
  private final AtomicLong probeCount = new AtomicLong();

  private WorkerPool(String sessionId, List<WorkerClient> workers) {
    this.sessionId = sessionId;
    this.workers = workers;
    this.liveWorkers = workers;
    this.scheduler =
        new ScanScheduler<>(
            workers.stream()
                .collect(
                    ImmutableMultiset.toImmutableMultiset(
                        worker -> worker, WorkerClient::getConcurrency)));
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

  /** Returns the format of the images that every worker can ingest. */
  Optional<String> findImageFormat() {
    String format = workers.getFirst().getImageFormat();
    return !format.isEmpty()
            && workers.stream().allMatch(worker -> worker.getImageFormat().equals(format))
        ? Optional.of(format)
        : Optional.empty();
  }

  /** Returns the number of loads that all workers together run at once. */
  int countCallSlots() {
    return liveWorkers.stream().mapToInt(WorkerClient::getConcurrency).sum();
  }

  @Override
  public int getConcurrency() {
    return countCallSlots();
  }

  @Override
  public int getPartitionCount() {
    return workers.size();
  }

  @Override
  public ScanResponse scanFiles(ScanRequest scan, int partition, BooleanSupplier isCanceled) {
    return callWithRecovery(_ -> scanOnOneWorker(scan, workers.get(partition), isCanceled));
  }

  private ScanResponse scanOnOneWorker(
      ScanRequest scan, WorkerClient preferredWorker, BooleanSupplier isCanceled) {
    WorkerClient worker;
    do {
      // The slot of a lost worker is never released.
      worker = Futures.awaitResult(scheduler.acquireSlot(preferredWorker));
    } while (!liveWorkers.contains(worker));
    try {
      if (isCanceled.getAsBoolean()) {
        return ScanResponse.getDefaultInstance();
      }
      var request =
          ScanFilesRequest.newBuilder()
              .setSessionId(sessionId)
              .setScan(scan)
              .setInputIndex(inputIndex);
      ScanResponse response = worker.callWorker(stub -> stub.scanFiles(request.build()));
      ledger.recordScan(worker, scan, response);
      return response;
    } finally {
      scheduler.releaseSlot(worker);
    }
  }

  /**
   * Repeats {@code call} with the remaining workers for as long as its failure is a lost worker.
   */
  private <T> T callWithRecovery(Function<List<WorkerClient>, T> call) {
    while (true) {
      List<WorkerClient> callWorkers = liveWorkers;
      try {
        return call.apply(callWorkers);
      } catch (UnavailableException e) {
        if (Thread.currentThread().isInterrupted() || !removeLostWorkers(callWorkers)) {
          throw e;
        }
      }
    }
  }

  /** Returns whether one of {@code callWorkers} is lost, and the others can take over its share. */
  private synchronized boolean removeLostWorkers(List<WorkerClient> callWorkers) {
    if (liveWorkers.size() == callWorkers.size()
        && workers.stream().allMatch(WorkerClient::hasNumberedInputs)) {
      Set<WorkerClient> lostWorkers = ConcurrentHashMap.newKeySet();
      ConcurrentCalls.runAll(
          callWorkers,
          callWorkers.size(),
          worker -> {
            if (!worker.probeSession()) {
              lostWorkers.add(worker);
            }
          });
      probeCount.incrementAndGet();
      if (lostWorkers.size() < callWorkers.size()) {
        liveWorkers = callWorkers.stream().filter(worker -> !lostWorkers.contains(worker)).toList();
        for (WorkerClient worker : lostWorkers) {
          logger.warn(
              "Node {} is lost; the others take over its share", worker.getNode().getName());
          worker.close();
        }
      }
    }
    return liveWorkers.size() < callWorkers.size();
  }

  /**
   * Makes every scanned record readable on a live worker, and returns the response of each, by node
   * name. No scan may run concurrently.
   */
  Map<String, FinishSortResponse> finishSort() {
    return callWithRecovery(this::finishSort);
  }

  private Map<String, FinishSortResponse> finishSort(List<WorkerClient> callWorkers) {
    for (WorkerClient lostWorker : ledger.listLostWorkers(callWorkers)) {
      ConcurrentCalls.runAll(
          ledger.listScans(lostWorker),
          getConcurrency(),
          scan -> scan.checkRepetition(scanOnOneWorker(scan.toRequest(), lostWorker, () -> false)));
      ledger.removeWorker(lostWorker);
    }
    int finishedIndex = inputIndex;
    inputIndex = finishedIndex + 1;
    FinishSortRequest request =
        FinishSortRequest.newBuilder()
            .setSessionId(sessionId)
            .setInputIndex(finishedIndex)
            .setMaxSampleCount(
                Math.min(SAMPLES_PER_WORKER, KeyDistribution.MAX_SAMPLE_COUNT / workers.size()))
            .build();
    Map<String, FinishSortResponse> responses =
        ImmutableMap.copyOf(
            ConcurrentCalls.mapAll(
                callWorkers,
                callWorkers.size(),
                worker -> Map.entry(worker.getNode().getName(), finishSort(worker, request))));
    sortedWorkers = callWorkers;
    return responses;
  }

  private static FinishSortResponse finishSort(WorkerClient worker, FinishSortRequest request) {
    FinishSortResponse response;
    do {
      response = worker.callWorker(stub -> stub.finishSort(request));
    } while (!response.getIsSorted());
    return response;
  }

  /**
   * Loads every slice, in parallel, preferably on the worker that {@code findLeader} names for it.
   *
   * @param consumer receives each slice once, from any thread
   */
  void loadSlices(
      List<Slice> slices,
      Function<GroupId, String> findLeader,
      SliceCaller caller,
      BiConsumer<Slice, LoadSliceResponse> consumer) {
    Set<Slice> loadedSlices = ConcurrentHashMap.newKeySet();
    var _ =
        callWithRecovery(
            callWorkers -> {
              if (!callWorkers.equals(sortedWorkers)) {
                var _ = finishSort(callWorkers);
              }
              distributeSlices(
                  slices.stream().filter(slice -> !loadedSlices.contains(slice)).toList(),
                  callWorkers,
                  findLeader,
                  (worker, slice) -> {
                    LoadSliceResponse response =
                        caller.loadSlice(slice, request -> sendLoad(worker, callWorkers, request));
                    loadedSlices.add(slice);
                    consumer.accept(slice, response);
                  });
              return callWorkers;
            });
  }

  private LoadSliceResponse sendLoad(
      WorkerClient worker, List<WorkerClient> callWorkers, LoadSliceRequest.Builder request) {
    request.setSessionId(sessionId);
    callWorkers.forEach(peer -> request.addWorkers(peer.getNode()));
    return SLICE_RETRIES
        .withCondition((failure, _) -> shouldRepeatLoad(failure, callWorkers))
        .callWithRetries(() -> worker.callWorker(stub -> stub.loadSlice(request.build())));
  }

  /** A load cannot succeed once a worker is lost. Loads that fail together share one probe. */
  private boolean shouldRepeatLoad(RuntimeException failure, List<WorkerClient> callWorkers) {
    if (!(failure instanceof UnavailableException) || Thread.currentThread().isInterrupted()) {
      return false;
    }
    long previousCount = probeCount.get();
    synchronized (this) {
      if (probeCount.get() == previousCount) {
        var _ = removeLostWorkers(callWorkers);
      }
    }
    if (liveWorkers.size() < callWorkers.size()) {
      return false;
    }
    logger.warn("Loading a slice failed: {}", failure.getMessage());
    return true;
  }

  /** After an {@link UnavailableException}, it lets the running loads end, to keep their work. */
  private static void distributeSlices(
      List<Slice> slices,
      List<WorkerClient> callWorkers,
      Function<GroupId, String> findLeader,
      BiConsumer<WorkerClient, Slice> loader) {
    Map<String, WorkerClient> workersByName =
        Maps.uniqueIndex(callWorkers, worker -> worker.getNode().getName());
    Iterator<WorkerClient> substitutes = Iterators.cycle(callWorkers);
    var queue =
        new SliceQueue<>(
            Multimaps.index(
                slices,
                slice ->
                    workersByName.getOrDefault(
                        findLeader.apply(slice.mainGroup()), substitutes.next())));
    List<WorkerClient> callSlots =
        callWorkers.stream()
            .flatMap(worker -> Collections.nCopies(worker.getConcurrency(), worker).stream())
            .toList();
    Queue<UnavailableException> failures = new ConcurrentLinkedQueue<>();
    ConcurrentCalls.runAll(
        callSlots,
        callSlots.size(),
        worker -> {
          try {
            queue.drainSlices(worker, slice -> loader.accept(worker, slice));
          } catch (UnavailableException e) {
            failures.add(e);
            queue.clearSlices();
          }
        });
    if (!failures.isEmpty()) {
      throw failures.element();
    }
  }

  @Override
  public void close() {
    workers.forEach(WorkerClient::close);
  }
}
