package io.tidemark.restore.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Scans a lazy sequence of files concurrently, and delivers the results in order.
 *
 * <p>It takes the files in rounds, and divides each round into batches of one partition of the
 * scanner. The objects of one node or uploader tend to have the same keys, so they share a
 * partition, which can then drop old versions early. A round also ends at its share of the heap for
 * results.
 */
final class ScanPipeline {
  private static final int MAX_BATCH_FILES = 16;
  private static final int JOINED_BLOCKS_PER_REQUEST = 8;
  private static final long MAX_BATCH_BYTES = 8 << 20;

  /** Results are consumed in order, so later rounds keep the scanner busy behind a slow call. */
  private static final int ROUNDS_IN_FLIGHT = 3;

  /** The result for one file: entry {@code index} of the response to its batch. */
  private record PendingFile(ScanInput input, Future<ScanResponse> response, int index) {}

  private interface BatchSubmitter {
    Future<ScanResponse> submitBatch(int partition, List<ScanInput> batch);
  }

  /** Files up to {@code batchCount} times the limits of one batch. */
  private static final class FileList {
    final List<ScanInput> files = new ArrayList<>();
    private final int batchCount;
    private long sizeBytes;

    FileList(int batchCount) {
      this.batchCount = batchCount;
    }

    void addFile(ScanInput file) {
      files.add(file);
      sizeBytes += Math.min(file.getSizeBytes(), MAX_BATCH_BYTES); // A large file is one batch.
    }

    boolean isFull() {
      return files.size() >= batchCount * MAX_BATCH_FILES
          || sizeBytes >= batchCount * MAX_BATCH_BYTES;
    }
  }

  private final FileScanner scanner;
  private final long maxResultBytes;
  private final Map<String, Integer> partitionsBySource = new HashMap<>();
  private final NavigableSet<RangeDelete> rangeDeletes = new TreeSet<>();
  private ScanTotals totals = ScanTotals.EMPTY;

  ScanPipeline(FileScanner scanner) {
    this(scanner, SortResources.PROCESS_BUDGET_BYTES / 2);
  }

  /** Keeps about {@code maxResultBytes} of heap in results that await their delivery. */
  ScanPipeline(FileScanner scanner, long maxResultBytes) {
    this.scanner = scanner;
    this.maxResultBytes = maxResultBytes;
  }

  /**
   * Scans {@code files} until they end or {@code isDone}, and returns when no call of the scanner
   * is in flight. Both callbacks run on the calling thread.
   */
  void scanFiles(
      Iterator<ScanInput> files,
      RecordFilter filter,
      BooleanSupplier isDone,
      Consumer<ScannedFile> consumer) {
    var isCanceled = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        deliverResults(
            files,
            (partition, batch) ->
                executor.submit(
                    () -> {
                      ScanResponse response =
                          scanner.scanFiles(
                              filter.toRequest().addAllFiles(batch).build(),
                              partition,
                              isCanceled::get);
                      // Messages cache their sizes, which the estimator reads on the serial thread.
                      var _ = response.getSerializedSize();
                      return response;
                    }),
            isDone,
            object -> {
              for (ScannedFile file : ScanTotals.listBlockFiles(object)) {
                addRangeDeletes(
                    filter.selectRangeDeletes(file.getFooter().getSegment().getRangeDeletesList()));
              }
              consumer.accept(object);
            });
        isCanceled.set(true);
      } catch (RuntimeException e) {
        executor.shutdownNow();
        throw e;
      }
    }
  }

  /** Scans files that a manifest lists, and passes each entry with its result. */
  void scanListedFiles(
      List<FileReference> files,
      RecordFilter filter,
      BiConsumer<FileReference, ScannedFile> consumer) {
    scanListedFiles(files, filter, _ -> 0, consumer);
  }

  /** Only samples the files for which {@code deferredSampleCount} is positive. */
  void scanListedFiles(
      List<FileReference> files,
      RecordFilter filter,
      ToIntFunction<FileReference> deferredSampleCount,
      BiConsumer<FileReference, ScannedFile> consumer) {
    Map<String, FileReference> filesByName = new LinkedHashMap<>();
    files.forEach(file -> filesByName.put(file.getName(), file));
    Iterator<ScanInput> inputs =
        Iterators.transform(
            filesByName.values().iterator(),
            file ->
                ScanInput.newBuilder()
                    .setName(file.getName())
                    .setSizeBytes(file.getSizeBytes())
                    .setFileId(file.getFileId())
                    .setDeferredSampleCount(deferredSampleCount.applyAsInt(file))
                    .build());
    scanFiles(
        inputs,
        filter,
        () -> false,
        result -> consumer.accept(requireNonNull(filesByName.get(result.getName())), result));
  }

  /** Passes the records that a join has made to the scanner, as if it had read them. */
  void deliverJoinedRecords(LockJoin.Result joined) {
    int requestCount = 0;
    for (List<byte[]> blocks : Lists.partition(joined.blocks(), JOINED_BLOCKS_PER_REQUEST)) {
      var request = ScanRequest.newBuilder();
      blocks.forEach(block -> request.addJoinedBlocks(UnsafeByteOperations.unsafeWrap(block)));
      var _ =
          scanner.scanFiles(
              request.build(), requestCount++ % scanner.getPartitionCount(), () -> false);
    }
    totals = totals.plus(joined.totals());
  }

  /** As {@link #scanFiles}, but selects no records and adds nothing to the totals. */
  void scanFooters(
      Iterator<ScanInput> files, BooleanSupplier isDone, Consumer<ScannedFile> consumer) {
    copyWithoutTotals().scanFiles(files, RecordFilter.NO_RECORDS, isDone, consumer);
  }

  /** Returns a pipeline with the same scanner, whose scans add nothing to these totals. */
  ScanPipeline copyWithoutTotals() {
    return new ScanPipeline(scanner, maxResultBytes);
  }

  private void deliverResults(
      Iterator<ScanInput> files,
      BatchSubmitter submitter,
      BooleanSupplier isDone,
      Consumer<ScannedFile> consumer) {
    Deque<Iterator<PendingFile>> rounds = new ArrayDeque<>();
    var estimator = new ResultSizeEstimator();
    while (!isDone.getAsBoolean()) {
      if (rounds.size() < ROUNDS_IN_FLIGHT && files.hasNext()) {
        rounds.add(submitRound(files, submitter, estimator));
      } else if (rounds.isEmpty()) {
        return;
      } else if (rounds.element().hasNext()) {
        PendingFile pending = rounds.element().next();
        ScannedFile file = Futures.awaitResult(pending.response()).getFiles(pending.index());
        estimator.recordResult(pending.input(), file);
        totals = totals.plus(file);
        consumer.accept(file);
      } else {
        rounds.remove();
      }
    }
  }

  private Iterator<PendingFile> submitRound(
      Iterator<ScanInput> files, BatchSubmitter submitter, ResultSizeEstimator estimator) {
    var round = new FileList(scanner.getConcurrency());
    long resultBytes = 0;
    while (!round.isFull() && resultBytes <= maxResultBytes / ROUNDS_IN_FLIGHT && files.hasNext()) {
      ScanInput file = files.next();
      round.addFile(file);
      resultBytes += estimator.estimateHeapBytes(file);
    }
    Map<String, PendingFile> pendingByName = new HashMap<>();
    for (List<ScanInput> batch : splitByPartition(round.files)) {
      Future<ScanResponse> response =
          submitter.submitBatch(assignPartition(batch.getFirst()), batch);
      for (int index = 0; index < batch.size(); index++) {
        pendingByName.put(
            batch.get(index).getName(), new PendingFile(batch.get(index), response, index));
      }
    }
    return round.files.stream()
        .map(ScanInput::getName)
        .map(Functions.forMap(pendingByName))
        .iterator();
  }

  private List<List<ScanInput>> splitByPartition(List<ScanInput> files) {
    List<List<ScanInput>> batches = new ArrayList<>();
    Map<Integer, FileList> lastBatchByPartition = new HashMap<>();
    for (ScanInput file : files) {
      int partition = assignPartition(file);
      FileList batch = lastBatchByPartition.get(partition);
      if (batch == null || batch.isFull()) {
        batch = new FileList(1);
        lastBatchByPartition.put(partition, batch);
        batches.add(batch.files);
      }
      batch.addFile(file);
    }
    return batches;
  }

  private int assignPartition(ScanInput file) {
    return partitionsBySource.computeIfAbsent(
        BackupLayout.findSegmentNode(file.getName()).orElse(""),
        _ -> partitionsBySource.size() % scanner.getPartitionCount());
  }

  void addRangeDeletes(List<RangeDelete> deletes) {
    rangeDeletes.addAll(deletes);
  }

  /** Returns the added range deletes and those selected from segments, in commit order. */
  List<RangeDelete> listRangeDeletes() {
    return List.copyOf(rangeDeletes);
  }

  ScanTotals getTotals() {
    return totals;
  }
}
