package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScannedFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Scans a lazy sequence of files concurrently, and delivers the results in order. */
final class ScanPipeline {
  private static final int MAX_BATCH_FILES = 16;
  private static final long MAX_BATCH_BYTES = 8 << 20;

  private final FileScanner scanner;
  private ScanTotals totals = ScanTotals.EMPTY;

  ScanPipeline(FileScanner scanner) {
    this.scanner = scanner;
  }

  /**
   * Scans {@code files} until they end or {@code isDone}, and returns when no scan is in flight.
   * Both callbacks run on the calling thread.
   */
  void scanFiles(
      Iterator<ScanInput> files,
      RecordFilter filter,
      BooleanSupplier isDone,
      Consumer<ScannedFile> consumer) {
    Stream.generate(() -> isDone.getAsBoolean() ? List.<ScanInput>of() : takeBatch(files))
        .takeWhile(batch -> !batch.isEmpty())
        .gather(
            Gatherers.mapConcurrent(
                scanner.getConcurrency(), batch -> scanner.scanFiles(filter.toRequest(batch))))
        .forEachOrdered(
            response -> {
              for (ScannedFile file : response.getFilesList()) {
                if (!isDone.getAsBoolean()) {
                  totals = totals.plus(file);
                  consumer.accept(file);
                }
              }
            });
  }

  private static List<ScanInput> takeBatch(Iterator<ScanInput> files) {
    List<ScanInput> batch = new ArrayList<>();
    long batchBytes = 0;
    while (batch.size() < MAX_BATCH_FILES && batchBytes < MAX_BATCH_BYTES && files.hasNext()) {
      batch.add(files.next());
      batchBytes += batch.getLast().getSizeBytes();
    }
    return batch;
  }

  ScanTotals getTotals() {
    return totals;
  }
}
