package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;

/** Reads backup files and keeps the selected records, in this process or in others. Thread-safe. */
public interface FileScanner {
  /** Scans every file of {@code request}. Damage to a file is reported in the response. */
  ScanResponse scanFiles(ScanRequest request);

  /** Returns the number of concurrent calls that keeps this scanner busy. */
  int getConcurrency();
}
