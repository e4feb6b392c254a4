package io.tidemark.restore.scan;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SampleSet;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Merges sorted files straight from storage. If more of them overlap than {@code resources} can
 * keep open, the smallest go through local disk.
 *
 * @param blockListener receives the selected versions of each block of the files
 */
record FileMerge(
    Backup backup, SortResources resources, VersionPolicy policy, Consumer<byte[]> blockListener) {
  /** The heap that an open file needs for its block index and two decoded blocks. */
  private static final int OPEN_FILE_BYTES = 512 << 10;

  /** The caller's thread merges, and each other thread of the resources decodes. */
  private static final int BLOCKS_PER_THREAD = 4;

  private static final int PARALLEL_FOOTER_READS = 16;

  /** Reads the footers of {@code files}, and returns the logical size of their blocks by key. */
  static List<KeySample> sampleBlocks(Backup backup, List<FileReference> files) {
    var samples = new SampleSet();
    files.stream()
        .gather(Gatherers.mapConcurrent(PARALLEL_FOOTER_READS, backup::openFile))
        .flatMap(reader -> reader.getFooter().getBlocksList().stream())
        .map(BlockSummary::getRecords)
        .map(records -> new KeySample(Key.of(records.getFirstKey()), records.getLogicalBytes()))
        .forEach(samples::addSample);
    return samples.listSamples();
  }

  /** Applies {@code reader} to a cursor over {@code files} and the sorted {@code otherBlocks}. */
  <T> T readRecords(
      List<FileSequence> files, Iterator<byte[]> otherBlocks, Function<RecordCursor, T> reader) {
    List<FileSequence> sequences =
        files.stream()
            .sorted(Comparator.comparingLong(FileSequence::getSizeBytes).reversed())
            .toList();
    int maxOpenCount = Math.clamp(getBufferBytes() / OPEN_FILE_BYTES, 1, Integer.MAX_VALUE);
    List<Iterator<byte[]>> inputs = new ArrayList<>(List.of(otherBlocks));
    if (sequences.size() <= maxOpenCount) {
      inputs.addAll(openSequences(sequences));
      return reader.apply(new RecordCursor(inputs, policy));
    }
    List<List<FileSequence>> batches = Lists.partition(sequences, maxOpenCount);
    try (var sorter = new ExternalSorter(resources, policy)) {
      batches.stream().skip(1).forEach(batch -> sorter.addRun(openSequences(batch)));
      sorter.consolidateRuns();
      inputs.addAll(openSequences(batches.getFirst()));
      inputs.add(sorter.readBlocks(KeyRange.ALL));
      return reader.apply(new RecordCursor(inputs, policy));
    }
  }

  private long getBufferBytes() {
    return resources.memoryBytes() / 2;
  }

  /** Divides the buffer among {@code sequences} in proportion to their sizes. */
  private List<Iterator<byte[]>> openSequences(List<FileSequence> sequences) {
    double totalBytes = (double) sequences.stream().mapToLong(FileSequence::getSizeBytes).sum();
    int decodedAheadCount = BLOCKS_PER_THREAD * (resources.threadCount() - 1);
    return sequences.stream()
        .map(
            sequence -> {
              double share = (double) sequence.getSizeBytes() / totalBytes;
              return sequence.readBlocks(
                  backup::openFile,
                  Math.round(share * (double) getBufferBytes()),
                  (int) Math.ceil(share * decodedAheadCount));
            })
        .map(
            blocks ->
                Iterators.transform(
                    blocks,
                    block -> {
                      blockListener.accept(block);
                      return block;
                    }))
        .toList();
  }
}
