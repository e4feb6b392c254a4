package io.tidemark.restore.scan;

import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.SegmentFooter;
import java.util.List;

/**
 * Decides whether the request for a footer also fetches the blocks before it. That saves requests
 * if a scan needs most blocks, and wastes bytes if it needs few; recent objects predict which.
 * Thread-safe.
 */
final class PrefetchPolicy {
  /** Transferring this much takes about as long as a request to nearby storage. */
  private static final long REQUEST_COST_BYTES = 32 << 10;

  /** The weight of the history against one new object. */
  private static final double DECAY = 0.9;

  /** For recent objects, the bytes that a prefetch would waste, less the cost of those it saves. */
  private double prefetchLossBytes;

  synchronized boolean shouldPrefetchBlocks(long sizeBytes) {
    return prefetchLossBytes < 0
        || sizeBytes <= BlockFileReader.FOOTER_PREFETCH_BYTES + REQUEST_COST_BYTES;
  }

  /** Records which blocks {@code filter} needs from the block files of one object. */
  void recordObject(List<BlockFileReader> files, RecordFilter filter) {
    long lossBytes = 0;
    for (BlockFileReader file : files) {
      boolean isPreviousNeeded = false;
      for (BlockSummary block : file.getFooter().getBlocksList()) {
        boolean isNeeded = filter.maySelectAny(block.getRecords());
        if (!isNeeded) {
          lossBytes += block.getStoredBytes();
        } else if (!isPreviousNeeded) {
          lossBytes -= REQUEST_COST_BYTES;
        }
        isPreviousNeeded = isNeeded;
      }
      // In a direct upload, these frames precede the footer, whose request usually includes them.
      if (files.size() > 1) {
        lossBytes -= REQUEST_COST_BYTES * countTransactionFrames(file.getFooter().getSegment());
      }
    }
    addLoss(lossBytes);
  }

  /** A scan of any range reads a segment's lock frame and decision frame, with one request each. */
  private static int countTransactionFrames(SegmentFooter segment) {
    return (segment.getLocks().getStoredBytes() > 0 ? 1 : 0)
        + (segment.getDecisions().getStoredBytes() > 0 ? 1 : 0);
  }

  private synchronized void addLoss(long lossBytes) {
    prefetchLossBytes = DECAY * prefetchLossBytes + lossBytes;
  }
}
