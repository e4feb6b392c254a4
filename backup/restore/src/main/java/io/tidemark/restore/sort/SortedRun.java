package io.tidemark.restore.sort;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.runtime.file.DiskReserve;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sorted records in an unlinked temporary file, with a sparse index in memory. Thread-safe, but
 * interrupting a reader closes the run.
 */
final class SortedRun implements AutoCloseable {
  private static final int MIN_BLOCK_BYTES = 32 << 10;
  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  /** Long keys get larger blocks, so that the index stays a small fraction of the data. */
  private static final int MIN_BLOCK_BYTES_PER_KEY_BYTE = 128;

  private record Block(Key lastKey, long position, int length) {}

  private final Path directory;
  private final DiskReserve diskReserve;
  private final FileChannel channel;
  private final List<Block> blocks = new ArrayList<>();
  private Key firstKey = Key.MAXIMUM;
  private boolean hasMergeRecords;

  private SortedRun(SortResources resources) {
    directory = resources.temporaryDirectory();
    diskReserve = resources.diskReserve();
    try {
      Files.createDirectories(directory);
      channel =
          FileChannel.open(
              Files.createTempFile(directory, "tidemark-", ".run"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw translateFailure(directory, e);
    }
  }

  /** Writes the remaining records of {@code cursor} to a new run. */
  static SortedRun writeRun(RecordCursor cursor, SortResources resources) {
    var run = new SortedRun(resources);
    try {
      run.writeRecords(cursor);
      return run;
    } catch (RuntimeException e) {
      run.close();
      throw e;
    }
  }

  private void writeRecords(RecordCursor cursor) {
    if (!cursor.advanceRecord()) {
      return;
    }
    firstKey = Key.wrap(Records.copyKey(cursor.getBlock(), cursor.getOffset()));
    var buffer = new RecordBuffer(WRITE_BUFFER_BYTES + 2 * MIN_BLOCK_BYTES);
    long position = 0;
    for (boolean hasRecord = true; hasRecord; ) {
      int blockStart = buffer.getSize();
      int targetBytes =
          Math.max(
              MIN_BLOCK_BYTES,
              MIN_BLOCK_BYTES_PER_KEY_BYTE
                  * Records.getKeyLength(cursor.getBlock(), cursor.getOffset()));
      int lastOffset;
      do {
        lastOffset = buffer.getSize();
        buffer.addRecord(cursor.getBlock(), cursor.getOffset());
        hasMergeRecords |= Records.isMerge(buffer.getData(), lastOffset);
        hasRecord = cursor.advanceRecord();
      } while (hasRecord && buffer.getSize() - blockStart < targetBytes);
      int length = buffer.getSize() - blockStart;
      blocks.add(
          new Block(Key.wrap(Records.copyKey(buffer.getData(), lastOffset)), position, length));
      position += length;
      if (!hasRecord || buffer.getSize() >= WRITE_BUFFER_BYTES) {
        flushBuffer(buffer);
      }
    }
  }

  private void flushBuffer(RecordBuffer buffer) {
    diskReserve.checkAvailable(buffer.getSize());
    ByteBuffer bytes = ByteBuffer.wrap(buffer.getData(), 0, buffer.getSize());
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException e) {
      throw translateFailure(directory, e);
    }
    buffer.clear();
  }

  Key getFirstKey() {
    return firstKey;
  }

  boolean hasMergeRecords() {
    return hasMergeRecords;
  }

  /** Reads all blocks on demand, the last one first. */
  Iterator<byte[]> readBlocksInReverse() {
    return Iterators.transform(blocks.reversed().iterator(), this::readBlock);
  }

  boolean overlaps(KeyRange range) {
    return firstKey.compareTo(range.endKey()) < 0
        && blocks.getLast().lastKey().compareTo(range.startKey()) >= 0;
  }

  /** Returns one sample for each block. */
  Stream<KeySample> streamSamples() {
    return blocks.stream().map(block -> new KeySample(block.lastKey(), block.length()));
  }

  /** Reads the records of {@code range} on demand. */
  Iterator<byte[]> readBlocks(KeyRange range) {
    int firstIndex = findBlock(range.startKey());
    int lastIndex = Math.min(findBlock(range.endKey()), blocks.size() - 1);
    return IntStream.rangeClosed(firstIndex, lastIndex)
        .mapToObj(
            index -> {
              byte[] block = readBlock(blocks.get(index));
              return index == firstIndex || index == lastIndex ? clipBlock(block, range) : block;
            })
        .iterator();
  }

  /** Frees the blocks that have no key below {@code key}. Must not overlap with any other call. */
  @CanIgnoreReturnValue
  SortedRun discardFrom(Key key) {
    int keptCount = findBlock(key) + 1;
    if (keptCount < blocks.size()) {
      try {
        channel.truncate(blocks.get(keptCount).position());
      } catch (IOException e) {
        throw translateFailure(directory, e);
      }
      blocks.subList(keptCount, blocks.size()).clear();
    }
    return this;
  }

  /** Returns the index of the first block whose last key is at least {@code key}. */
  private int findBlock(Key key) {
    // Equal keys compare as greater, so the search ends before the first of them.
    Comparator<Key> lowerBound = (lastKey, target) -> lastKey.compareTo(target) < 0 ? -1 : 1;
    return ~Collections.binarySearch(Lists.transform(blocks, Block::lastKey), key, lowerBound);
  }

  private byte[] readBlock(Block block) {
    byte[] content = new byte[block.length()];
    try {
      LocalFiles.readFully(channel, block.position(), content, content.length);
    } catch (IOException e) {
      throw translateFailure(directory, e);
    }
    return content;
  }

  private static byte[] clipBlock(byte[] block, KeyRange range) {
    int start = Records.seekRecord(block, 0, range.startKey());
    return Arrays.copyOfRange(block, start, Records.seekRecord(block, start, range.endKey()));
  }

  private static TidemarkException translateFailure(Path directory, IOException cause) {
    return cause instanceof ClosedChannelException
        ? new UnavailableException("the sort has been canceled", cause)
        : new TidemarkException(
            "cannot use temporary directory %s: %s".formatted(directory, cause), cause);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw translateFailure(directory, e);
    }
  }
}
