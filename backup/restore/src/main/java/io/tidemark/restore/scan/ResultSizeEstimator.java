package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScannedFile;

/**
 * Predicts the heap that the result of scanning a file takes, from the results before it. The
 * stored size alone says little: a footer that lists many ranges compresses very well. Pure.
 */
final class ResultSizeEstimator {
  /** A parsed range or predecessor is several objects for a few encoded bytes. */
  static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;

  private static final int INITIAL_HEAP_BYTES_PER_STORED_BYTE = 64;
  private static final long MAX_INITIAL_HEAP_BYTES = 1 << 20;

  /** About two cycles of full and delta reports. */
  private static final int AVERAGED_FILE_COUNT = 64;

  private int fileCount;
  private double meanStoredBytes;
  private double meanHeapBytes;

  long estimateHeapBytes(ScanInput file) {
    long storedBytes = file.getSizeBytes();
    if (fileCount == 0) {
      // Only segments, which have no file ID, carry reports.
      return file.hasFileId()
          ? 0
          : Math.min(storedBytes * INITIAL_HEAP_BYTES_PER_STORED_BYTE, MAX_INITIAL_HEAP_BYTES);
    }
    return (long) (meanHeapBytes * Math.max(1, storedBytes / Math.max(1, meanStoredBytes)));
  }

  void recordResult(ScanInput file, ScannedFile result) {
    fileCount = Math.min(fileCount + 1, AVERAGED_FILE_COUNT);
    long heapBytes = (long) result.getSerializedSize() * HEAP_BYTES_PER_ENCODED_BYTE;
    meanHeapBytes += (heapBytes - meanHeapBytes) / fileCount;
    meanStoredBytes += (file.getSizeBytes() - meanStoredBytes) / fileCount;
  }
}
