package io.tidemark.restore.scan;

import com.google.common.collect.AbstractIterator;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.proto.BlockSummary;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one file that a filter selects. Each element takes one request, and decodes
 * its blocks on demand.
 */
final class BlockFetcher extends AbstractIterator<Iterator<Supplier<byte[]>>> {
  private final BlockFileReader reader;
  private final RecordFilter filter;
  private final long fetchBytes;
  private int nextIndex;

  /** A request ends with the first block that takes it to {@code fetchBytes}. */
  BlockFetcher(BlockFileReader reader, RecordFilter filter, long fetchBytes) {
    this.reader = reader;
    this.filter = filter;
    this.fetchBytes = fetchBytes;
  }

  @Override
  protected @Nullable Iterator<Supplier<byte[]>> computeNext() {
    List<BlockSummary> blocks = reader.getFooter().getBlocksList();
    while (nextIndex < blocks.size() && !isNeeded(blocks.get(nextIndex))) {
      nextIndex++;
    }
    if (nextIndex == blocks.size()) {
      return endOfData();
    }
    int fromIndex = nextIndex;
    long storedBytes = 0;
    do {
      storedBytes += blocks.get(nextIndex++).getStoredBytes();
    } while (nextIndex < blocks.size()
        && storedBytes < fetchBytes
        && isNeeded(blocks.get(nextIndex)));
    return reader.fetchBlocks(fromIndex, nextIndex, filter::selectRecords);
  }

  private boolean isNeeded(BlockSummary block) {
    return filter.maySelectAny(block.getRecords());
  }
}
