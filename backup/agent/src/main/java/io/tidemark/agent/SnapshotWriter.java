package io.tidemark.agent;

import com.google.common.collect.Lists;
import io.tidemark.agent.check.FeedViolationFlag;
import io.tidemark.agent.upload.Uploader;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.registry.task.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Writes one incarnation's base snapshot files. Scanning, encoding and uploading overlap.
 * Thread-safe.
 */
final class SnapshotWriter {
  private static final int PAGE_BYTES = 1 << 20;

  /** Bounds the heap that one task's snapshot uses. Further scans wait. */
  private static final int MAX_PARALLEL_SCANS = 2;

  private final TaskSpec spec;
  private final Uploader uploader;
  private final FeedViolationFlag violationLatch;
  private final SnapshotScanner scanner;
  private final TaskBufferShare bufferShare;
  private final Semaphore scanPermits = new Semaphore(MAX_PARALLEL_SCANS);

  SnapshotWriter(
      TaskSpec spec,
      Uploader uploader,
      FeedViolationFlag violationLatch,
      SnapshotScanner scanner,
      TaskBufferShare bufferShare) {
    this.spec = spec;
    this.uploader = uploader;
    this.violationLatch = violationLatch;
    this.scanner = scanner;
    this.bufferShare = bufferShare;
  }

  /**
   * Makes one pass over the parts of {@code ranges} that the group can scan. Passes each stored
   * file to {@code fileConsumer}, one at a time. Parallel scans each take whole elements of {@code
   * ranges}.
   */
  void writeFiles(
      GroupId group, List<KeyRange> ranges, Consumer<SnapshotRangesResponse> fileConsumer)
      throws InterruptedException, ExecutionException {
    // Snapshot files are not relayed, so accepted segments do not show that this location is right.
    uploader.awaitOwnerLocation();
    Object consumerLock = new Object();
    Consumer<SnapshotRangesResponse> serializedConsumer =
        file -> {
          synchronized (consumerLock) {
            fileConsumer.accept(file);
          }
        };
    List<Callable<Boolean>> scans = new ArrayList<>();
    for (List<KeyRange> part :
        Lists.partition(ranges, Math.max(1, Math.ceilDiv(ranges.size(), MAX_PARALLEL_SCANS)))) {
      scans.add(
          () -> {
            runScan(group, new KeyRanges(part).intersect(spec.ranges()), serializedConsumer);
            return true;
          });
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> scan : executor.invokeAll(scans)) {
        scan.get();
      }
    }
  }

  private void runScan(
      GroupId group, KeyRanges ranges, Consumer<SnapshotRangesResponse> fileConsumer)
      throws InterruptedException, ExecutionException {
    scanPermits.acquire();
    // Scans run in native code, which would occupy a carrier of the node's virtual threads.
    try (var executor =
        Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("snapshot-", 0).daemon().factory())) {
      try {
        copyRanges(executor, group, ranges, fileConsumer);
      } catch (ExecutionException e) {
        violationLatch.recordFailure(e);
        violationLatch.checkNoViolation();
        throw e;
      } finally {
        executor.shutdownNow();
      }
    } finally {
      scanPermits.release();
    }
  }

  private void copyRanges(
      ExecutorService executor,
      GroupId group,
      KeyRanges ranges,
      Consumer<SnapshotRangesResponse> fileConsumer)
      throws InterruptedException, ExecutionException {
    Future<?> upload = CompletableFuture.completedFuture(true);
    SnapshotPage page = executor.submit(() -> scanPage(group, ranges, Key.MINIMUM)).get();
    while (!page.coveredRanges().isEmpty()) {
      BlockFileWriter writer = uploader.createWriter();
      List<KeyRange> coveredRanges = new ArrayList<>();
      long latestTs = spec.startTs();
      while (!page.coveredRanges().isEmpty()
          && writer.estimateSizeBytes() < bufferShare.getObjectBytes()) {
        coveredRanges.addAll(page.coveredRanges().ranges());
        Key nextKey = coveredRanges.getLast().endKey();
        Future<SnapshotPage> nextPage = executor.submit(() -> scanPage(group, ranges, nextKey));
        page.changes().forEach(writer::addChange);
        latestTs = Math.max(latestTs, page.laterTs().orElse(latestTs));
        page = nextPage.get();
      }
      long restorableTs = latestTs;
      upload.get();
      upload =
          executor.submit(
              () ->
                  fileConsumer.accept(
                      uploadFile(writer, new KeyRanges(coveredRanges), restorableTs)));
    }
    upload.get();
  }

  /** Never goes back below {@code startKey}, where a region may have become scannable meanwhile. */
  private SnapshotPage scanPage(GroupId group, KeyRanges ranges, Key startKey) {
    KeyRanges remaining =
        startKey.isMaximum()
            ? KeyRanges.of()
            : ranges.intersect(new KeyRange(startKey, Key.MAXIMUM));
    if (remaining.isEmpty()) {
      return new SnapshotPage(remaining, List.of());
    }
    return scanner.scanPage(
        spec, group, remaining, Math.min(PAGE_BYTES, bufferShare.getObjectBytes()));
  }

  private SnapshotRangesResponse uploadFile(
      BlockFileWriter writer, KeyRanges coveredRanges, long restorableTs) {
    SealedFile file = writer.sealSnapshotFile(spec.startTs(), coveredRanges, restorableTs);
    String name = uploader.getLayout().generateSnapshotFileName(spec.startTs());
    uploader.uploadSnapshotFile(name, file.content());
    RecordSummary records = file.metadata().toReference(name).getRecords();
    return SnapshotRangesResponse.newBuilder()
        .setObjectName(uploader.getLayout().toRelativeName(name))
        .addAllCoveredRanges(coveredRanges.toMessages())
        .setObjectBytes(file.content().length)
        .setRecordCount(records.getRecordCount())
        .setLogicalBytes(records.getLogicalBytes())
        .build();
  }
}
