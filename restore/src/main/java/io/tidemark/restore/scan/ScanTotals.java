package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScannedFile;

/** The versions that a scan selected. A version that two objects hold is counted twice. */
public record ScanTotals(long objectCount, long recordCount, long logicalBytes) {
  public static final ScanTotals EMPTY = new ScanTotals(0, 0, 0);

  ScanTotals plus(ScannedFile file) {
    return new ScanTotals(
        objectCount + 1,
        recordCount + file.getRecordCount(),
        logicalBytes + file.getLogicalBytes());
  }
}
