package io.tidemark.archive.format;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.RecordSummary;

/** Computes the {@link RecordSummary} of a block and of a file. */
public final class RecordSummaries {
  private RecordSummaries() {}

  /**
   * Summarizes the sorted records in the first {@code size} bytes, of which there is at least one.
   */
  public static RecordSummary summarizeBlock(byte[] data, int size) {
    long recordCount = 0;
    long minCommitTs = Long.MAX_VALUE;
    long maxCommitTs = Long.MIN_VALUE;
    int lastOffset = 0;
    for (int offset = 0; offset < size; offset += Records.getSize(data, offset)) {
      recordCount++;
      minCommitTs = Math.min(minCommitTs, Records.getCommitTs(data, offset));
      maxCommitTs = Math.max(maxCommitTs, Records.getCommitTs(data, offset));
      lastOffset = offset;
    }
    return RecordSummary.newBuilder()
        .setRecordCount(recordCount)
        .setLogicalBytes(size - recordCount * Records.HEADER_BYTES)
        .setFirstKey(ByteString.copyFrom(Records.copyKey(data, 0)))
        .setLastKey(ByteString.copyFrom(Records.copyKey(data, lastOffset)))
        .setMinCommitTs(minCommitTs)
        .setMaxCommitTs(maxCommitTs)
        .build();
  }

  public static RecordSummary summarizeFile(FileFooter footer) {
    return footer.getBlocksList().stream()
        .map(BlockSummary::getRecords)
        .reduce(RecordSummaries::concatenateSummaries)
        .orElse(RecordSummary.getDefaultInstance());
  }

  /** Returns the smallest range that has every key of {@code records}, which is not empty. */
  public static KeyRange getKeyRange(RecordSummary records) {
    return new KeyRange(Key.of(records.getFirstKey()), Key.of(records.getLastKey()).getSuccessor());
  }

  private static RecordSummary concatenateSummaries(RecordSummary first, RecordSummary second) {
    return first.toBuilder()
        .setRecordCount(first.getRecordCount() + second.getRecordCount())
        .setLogicalBytes(first.getLogicalBytes() + second.getLogicalBytes())
        .setLastKey(second.getLastKey())
        .setMinCommitTs(Math.min(first.getMinCommitTs(), second.getMinCommitTs()))
        .setMaxCommitTs(Math.max(first.getMaxCommitTs(), second.getMaxCommitTs()))
        .build();
  }
}
