package io.tidemark.restore.scan;

import io.tidemark.archive.format.Records;
import io.tidemark.restore.proto.ScannedFile;
import java.util.List;

/** The versions that a scan selected. A version that two objects hold is counted twice. */
public record ScanTotals(long objectCount, long recordCount, long logicalBytes) {
  public static final ScanTotals EMPTY = new ScanTotals(0, 0, 0);

  /** Counts the records of a decoded block. */
  public static ScanTotals ofBlock(byte[] block) {
    long recordCount = 0;
    for (int offset = 0; offset < block.length; offset += Records.getSize(block, offset)) {
      recordCount++;
    }
    return new ScanTotals(0, recordCount, block.length - recordCount * Records.HEADER_BYTES);
  }

  public ScanTotals plus(ScanTotals other) {
    return new ScanTotals(
        objectCount + other.objectCount,
        recordCount + other.recordCount,
        logicalBytes + other.logicalBytes);
  }

  ScanTotals plus(ScannedFile file) {
    List<ScannedFile> parts = listBlockFiles(file);
    return new ScanTotals(
        objectCount + 1,
        recordCount + parts.stream().mapToLong(ScannedFile::getRecordCount).sum(),
        logicalBytes + parts.stream().mapToLong(ScannedFile::getLogicalBytes).sum());
  }

  /** Returns the result for each segment of a combined object, or else {@code object} itself. */
  static List<ScannedFile> listBlockFiles(ScannedFile object) {
    return object.hasCombined() ? object.getCombined().getFilesList() : List.of(object);
  }
}
