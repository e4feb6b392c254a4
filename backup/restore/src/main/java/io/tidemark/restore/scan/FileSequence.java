package io.tidemark.restore.scan;

import com.google.common.collect.Iterators;
import io.tidemark.api.Key;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.runtime.concurrent.ParallelIterator;
import io.tidemark.runtime.concurrent.ReadAheadIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The records that {@code filter} selects from files with disjoint keys, in key order. One file is
 * open at a time.
 */
record FileSequence(List<FileReference> files, RecordFilter filter) {
  private static final long MAX_FETCH_BYTES = 8 << 20;

  /** Arranges the files that {@code filter} needs into as few sequences as possible. */
  static List<FileSequence> groupFiles(List<FileReference> files, RecordFilter filter) {
    List<List<FileReference>> groups = new ArrayList<>();
    var groupsByLastKey =
        new PriorityQueue<Map.Entry<Key, List<FileReference>>>(Map.Entry.comparingByKey());
    for (FileReference file :
        files.stream()
            .filter(candidate -> filter.maySelectAny(candidate.getRecords()))
            .sorted(Comparator.comparing(FileSequence::getFirstKey))
            .toList()) {
      boolean fits =
          !groupsByLastKey.isEmpty()
              && groupsByLastKey.element().getKey().compareTo(getFirstKey(file)) < 0;
      List<FileReference> group = fits ? groupsByLastKey.remove().getValue() : new ArrayList<>();
      if (!fits) {
        groups.add(group);
      }
      group.add(file);
      groupsByLastKey.add(Map.entry(getLastKey(file), group));
    }
    return groups.stream().map(group -> new FileSequence(group, filter)).toList();
  }

  long getSizeBytes() {
    return files.stream().mapToLong(FileReference::getSizeBytes).sum();
  }

  /**
   * Starts to read the selected records, and holds about {@code bufferBytes} of stored blocks.
   * Other threads decode up to {@code decodedAheadCount} blocks before the caller needs them.
   */
  Iterator<byte[]> readBlocks(
      Function<FileReference, BlockFileReader> openFile, long bufferBytes, int decodedAheadCount) {
    Iterator<Supplier<byte[]>> blocks =
        fetchBlocks(files.iterator(), _ -> filter, openFile, bufferBytes);
    return decodedAheadCount == 0
        ? Iterators.transform(blocks, Supplier::get)
        : new ParallelIterator<>(blocks, decodedAheadCount);
  }

  /** Reads {@code files} with a filter for each, and decodes on the calling thread. */
  static Iterator<byte[]> readBlocks(
      Iterator<FileReference> files,
      Function<FileReference, RecordFilter> getFilter,
      Function<FileReference, BlockFileReader> openFile,
      long bufferBytes) {
    return Iterators.transform(fetchBlocks(files, getFilter, openFile, bufferBytes), Supplier::get);
  }

  private static Iterator<Supplier<byte[]>> fetchBlocks(
      Iterator<FileReference> files,
      Function<FileReference, RecordFilter> getFilter,
      Function<FileReference, BlockFileReader> openFile,
      long bufferBytes) {
    long fetchBytes = Math.min(bufferBytes / 2, MAX_FETCH_BYTES);
    Iterator<BlockFetcher> fetchers =
        Iterators.transform(
            files,
            file -> new BlockFetcher(openFile.apply(file), getFilter.apply(file), fetchBytes));
    return Iterators.concat(new ReadAheadIterator<>(Iterators.concat(fetchers)));
  }

  private static Key getFirstKey(FileReference file) {
    return Key.of(file.getRecords().getFirstKey());
  }

  private static Key getLastKey(FileReference file) {
    return Key.of(file.getRecords().getLastKey());
  }
}
