package io.tidemark.restore.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.source.LogicalState;
import io.tidemark.api.source.LogicalTarget;
import io.tidemark.api.source.Row;
import io.tidemark.api.store.LogicalAdapter;
import io.tidemark.restore.batch.LogicalProgress.Stage;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.TargetKind;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * One attempt to restore into a {@link LogicalTarget}. The target's progress record exists from
 * before the first write until each namespace has been read back and found equal to the backup.
 */
public final class LogicalRestore<S extends LogicalState> implements AutoCloseable {
  private static final RetryPolicy RETRIES = RetryPolicy.forPolling(Duration.ofSeconds(60));
  private static final int MAX_PARALLEL_CALLS = 16;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int PROGRESS_INTERVAL_BYTES = 16 << 20;

  /**
   * The restored state.
   *
   * @param checksum of all logical rows
   * @param writtenBytes of the documents that this attempt has written
   * @param warnings what the operator must know before clients use the target
   */
  public record Result(
      long timestamp,
      String sourceVersion,
      StateChecksum checksum,
      long writtenBytes,
      List<String> warnings) {}

  private record Page(List<Row> rows, Key lastKey, Map<Key, StateChecksum> checksums) {}

  private record PendingWrite(Future<?> result, Key lastKey, long sizeBytes) {}

  private final LogicalAdapter<S> adapter;
  private final LogicalTarget<S> target;
  private final RecoveryTarget requested;
  private final String request;
  private final List<String> namespaces;
  private final SortResources resources;
  private final Consumer<String> progressListener;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private Optional<LogicalProgress> progress = Optional.empty();

  /** {@code progressListener} receives a sentence from time to time. */
  public LogicalRestore(
      LogicalAdapter<S> adapter,
      String targetUrl,
      RecoveryTarget requested,
      String storageUrl,
      List<String> namespaces,
      SortResources resources,
      Consumer<String> progressListener) {
    this.adapter = adapter;
    this.requested = requested;
    this.namespaces = namespaces.stream().distinct().sorted().toList();
    this.resources = resources;
    this.progressListener = progressListener;
    request =
        requested.findTimestamp().isEmpty()
            ? storageUrl + " " + TargetKind.fromTarget(requested)
            : "";
    target = adapter.openLogicalTarget(targetUrl);
  }

  /**
   * Returns the time of the unfinished restore if this attempt repeats its keyword. Call it first.
   */
  public RecoveryTarget selectTime() {
    progress = retryCall(target::readProgress).map(LogicalProgress::parse);
    return findUnfinished()
        .filter(restore -> !request.isEmpty() && restore.request().equals(request))
        .map(restore -> requested.pinTimestamp(restore.timestamp()))
        .orElse(requested);
  }

  /**
   * Nothing is written before the stage {@code CREATING}, so any restore may replace that record.
   */
  private Optional<LogicalProgress> findUnfinished() {
    return progress.filter(restore -> restore.stage() != Stage.CHECKING);
  }

  /**
   * Restores {@code point} or resumes its restore. A dry run checks and reads, but writes nothing.
   */
  public Result runRestore(RecoveryPoint point, boolean isDryRun) {
    LogicalPoint<S> source =
        LogicalPoint.readPoint(adapter, point, requested, namespaces, resources)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "task '%s' is no backup of all keys of a %s source"
                            .formatted(point.backup().layout().task(), adapter.getScheme())));
    S state = source.state();
    List<String> warnings = retryCall(() -> target.checkSupported(state));
    var claim =
        new LogicalProgress(
            LogicalProgress.FORMAT_VERSION,
            point.backup().layout().incarnation().value(),
            source.point().timestamp(),
            namespaces,
            request,
            Stage.CHECKING,
            "");
    if (findUnfinished().isPresent()) {
      findUnfinished().orElseThrow().checkResumedBy(claim);
      if (progress.orElseThrow().stage() != Stage.CREATING) {
        // A write could create a dropped namespace again, without its options.
        retryStep(() -> target.checkCreated(state));
      }
    } else {
      retryStep(() -> target.checkEmpty(state));
      if (!isDryRun) {
        claimTarget(claim, state);
      }
    }
    var loader = new Loader(state, isDryRun);
    source.exportPages(LogicalRestore::createPage, loader::addPage);
    loader.finishWrites();
    if (!isDryRun) {
      if (progress.orElseThrow().stage() != Stage.VERIFIED) {
        progressListener.accept("Building the indexes, and comparing the target with the backup.");
        Future<?> indexes = executor.submit(() -> retryStep(() -> target.createIndexes(state)));
        ConcurrentCalls.runAll(
            state.listNamespaces(),
            MAX_PARALLEL_CALLS,
            namespace ->
                checkNamespace(
                    state,
                    namespace,
                    loader.checksums.getOrDefault(namespace, StateChecksum.EMPTY)));
        awaitResult(indexes);
        recordStage(Stage.VERIFIED, Key.MINIMUM);
      }
      retryStep(() -> target.enableExpiry(state));
      replaceProgress(Optional.empty());
    }
    return new Result(
        source.point().timestamp(),
        state.getSourceVersion(),
        loader.checksums.values().stream().reduce(StateChecksum.EMPTY, StateChecksum::plus),
        loader.writtenBytes,
        warnings);
  }

  /**
   * Another restore may have finished since the first check, so it is repeated under the record.
   */
  private void claimTarget(LogicalProgress claim, S state) {
    // The unique request keeps a concurrent attempt from taking this record for its own.
    replaceProgress(
        Optional.of(
            new LogicalProgress(
                claim.formatVersion(),
                claim.incarnation(),
                claim.timestamp(),
                namespaces,
                UUID.randomUUID().toString(),
                Stage.CHECKING,
                "")));
    try {
      retryStep(() -> target.checkEmpty(state));
    } catch (InvalidInputException e) {
      replaceProgress(Optional.empty());
      throw e;
    }
    replaceProgress(Optional.of(claim.advanceTo(Stage.CREATING, Key.MINIMUM)));
  }

  private static Page createPage(List<Row> rows, Key lastKey) {
    Map<Key, StateChecksum> checksums = new HashMap<>();
    rows.forEach(
        row ->
            checksums.merge(
                row.key(), computeChecksum(row.key(), row.value()), StateChecksum::plus));
    return new Page(rows, lastKey, checksums);
  }

  private static StateChecksum computeChecksum(Key namespace, ByteString value) {
    return StateChecksum.of(namespace.getBytes(), value.toByteArray());
  }

  private void checkNamespace(S state, Key namespace, StateChecksum expected) {
    StateChecksum actual =
        retryCall(
            () -> {
              var sum = new AtomicReference<>(StateChecksum.EMPTY);
              target.scanValues(
                  state,
                  namespace,
                  value ->
                      sum.accumulateAndGet(computeChecksum(namespace, value), StateChecksum::plus));
              return requireNonNull(sum.get());
            });
    if (!actual.equals(expected)) {
      throw new TidemarkException(
          "%s has %d documents with checksum %s in the target; expected %d with checksum %s. Another client has written to it, or it cannot hold two documents that have one ID and were on different shards"
              .formatted(
                  namespace.toByteString().toStringUtf8(),
                  actual.keyCount(),
                  actual,
                  expected.keyCount(),
                  expected));
    }
  }

  /** Collects the pages, which arrive in key order, into batches, and writes those in parallel. */
  private final class Loader {
    private final S state;
    private final boolean skipsWrites;
    private final Key resumedKey;
    private final Future<?> creation;
    private final Map<Key, StateChecksum> checksums = new HashMap<>();
    private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
    private List<Row> batch = new ArrayList<>();
    private long batchBytes;
    private Key lastKey = Key.MINIMUM;
    private long writtenBytes;

    Loader(S state, boolean isDryRun) {
      this.state = state;
      Stage stage = progress.map(LogicalProgress::stage).orElse(Stage.CHECKING);
      skipsWrites = isDryRun || stage == Stage.VERIFIED;
      resumedKey = Key.parseHex(progress.map(LogicalProgress::writtenKeyHex).orElse(""));
      // It overlaps with the download and the sort, which precede the first page.
      creation =
          !isDryRun && stage == Stage.CREATING
              ? executor.submit(() -> retryStep(() -> target.createNamespaces(state)))
              : CompletableFuture.completedFuture(true);
    }

    void addPage(Page page) {
      page.checksums()
          .forEach(
              (namespace, checksum) -> checksums.merge(namespace, checksum, StateChecksum::plus));
      if (skipsWrites || page.lastKey().compareTo(resumedKey) <= 0) {
        return;
      }
      batch.addAll(page.rows());
      batchBytes += page.rows().stream().mapToLong(row -> row.value().size()).sum();
      lastKey = page.lastKey();
      if (batchBytes >= BATCH_BYTES) {
        submitBatch();
      }
    }

    private void submitBatch() {
      if (progress.orElseThrow().stage() == Stage.CREATING) {
        awaitResult(creation);
        recordStage(Stage.LOADING, Key.MINIMUM);
      }
      if (pendingWrites.size() == MAX_PARALLEL_CALLS) {
        awaitOldestWrite();
      }
      List<Row> rows = batch;
      pendingWrites.add(
          new PendingWrite(
              executor.submit(() -> retryStep(() -> target.writeRows(state, rows))),
              lastKey,
              batchBytes));
      batch = new ArrayList<>();
      batchBytes = 0;
    }

    private void awaitOldestWrite() {
      PendingWrite write = pendingWrites.remove();
      awaitResult(write.result());
      long previousInterval = writtenBytes / PROGRESS_INTERVAL_BYTES;
      writtenBytes += write.sizeBytes();
      if (writtenBytes / PROGRESS_INTERVAL_BYTES > previousInterval) {
        recordStage(Stage.LOADING, write.lastKey());
        progressListener.accept("Restored %,d MiB so far.".formatted(writtenBytes >> 20));
      }
    }

    void finishWrites() {
      if (!skipsWrites) {
        submitBatch();
      }
      while (!pendingWrites.isEmpty()) {
        awaitOldestWrite();
      }
    }
  }

  private static void awaitResult(Future<?> result) {
    try {
      Uninterruptibles.getUninterruptibly(result);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  private void recordStage(Stage stage, Key writtenKey) {
    replaceProgress(progress.map(current -> current.advanceTo(stage, writtenKey)));
  }

  private void replaceProgress(Optional<LogicalProgress> replacement) {
    BatchRestore.replaceProgressText(
        target, progress.map(LogicalProgress::toJson), replacement.map(LogicalProgress::toJson));
    progress = replacement;
  }

  private static void retryStep(RetryPolicy.Action step) {
    RETRIES.retryStep("the target", step);
  }

  private static <T> T retryCall(RetryPolicy.Call<T> call) {
    return RETRIES.callStep("the target", call);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    target.close();
  }
}
