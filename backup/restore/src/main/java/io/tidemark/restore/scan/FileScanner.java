package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import java.util.function.BooleanSupplier;

/** Reads backup files and keeps the selected records, in this process or in others. Thread-safe. */
public interface FileScanner {
  /**
   * Scans every file of {@code request}. Damage to a file is reported in the response.
   *
   * @param partition the part of the scanner that should keep the records
   * @param isCanceled once true, the caller ignores the response, so files may be skipped
   */
  ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled);

  /** Returns the number of concurrent calls that keeps this scanner busy. */
  int getConcurrency();

  /** Returns the number of parts that keep records separately. */
  int getPartitionCount();
}
