package io.tidemark.coverage;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;

/**
 * Merges the sorted ranges that many groups wait to attach into one sorted sequence.
 *
 * <p>Taking one range at a time from thousands of sources misses the CPU cache several times for
 * each. So it takes short runs, and sorts a batch of them. A batch has a few runs of each source,
 * so a rebuild never has all regions in memory as objects.
 */
final class AttachmentQueue {
  private static final int RUN_LENGTH = 8;
  private static final int RUNS_PER_SOURCE = 2;

  /** Makes a batch worth a second thread. The changes of an ordinary flush are one batch. */
  private static final int MIN_RUN_COUNT = 512;

  private record Attachment(KeyRange range, SharedTimestamp shared) {}

  /** No range of {@code ranges} starts before {@code minKey}. */
  private record Source(Key minKey, Iterator<KeyRange> ranges, SharedTimestamp shared) {}

  private final PriorityQueue<Source> sources =
      new PriorityQueue<>(Comparator.comparing(Source::minKey));

  /** Ranges that were taken from the sources and start after the last batch. */
  private final List<Attachment> pendingRanges = new ArrayList<>();

  void addRanges(Iterator<KeyRange> sortedRanges, SharedTimestamp shared) {
    if (sortedRanges.hasNext()) {
      sources.add(new Source(Key.MINIMUM, sortedRanges, shared));
    }
  }

  /**
   * Empties the queue into {@code consumer}, in the order of the start keys. {@code runner} may
   * sort the next batch meanwhile, so {@code consumer} must not use this queue.
   */
  void drainRanges(BiConsumer<KeyRange, SharedTimestamp> consumer, PairRunner runner) {
    List<Attachment> batch = takeBatch();
    while (!sources.isEmpty()) {
      List<Attachment> current = batch;
      List<Attachment> next = new ArrayList<>();
      runner.runBoth(() -> consumeBatch(current, consumer), () -> next.addAll(takeBatch()));
      batch = next;
    }
    consumeBatch(batch, consumer);
  }

  private static void consumeBatch(
      List<Attachment> batch, BiConsumer<KeyRange, SharedTimestamp> consumer) {
    batch.forEach(attachment -> consumer.accept(attachment.range(), attachment.shared()));
  }

  /** Returns, in order, ranges that start no later than any that remains. */
  private List<Attachment> takeBatch() {
    if (sources.isEmpty()) {
      return List.of();
    }
    for (int count = Math.max(MIN_RUN_COUNT, RUNS_PER_SOURCE * sources.size());
        count > 0 && !sources.isEmpty();
        count--) {
      takeRun(sources.remove(), pendingRanges);
    }
    List<Attachment> sorted = sortBatch(pendingRanges);
    Key endKey = sources.isEmpty() ? Key.MAXIMUM : sources.element().minKey();
    int endIndex = sorted.size();
    while (endIndex > 0 && sorted.get(endIndex - 1).range().startKey().compareTo(endKey) > 0) {
      endIndex--;
    }
    pendingRanges.clear();
    pendingRanges.addAll(sorted.subList(endIndex, sorted.size()));
    return sorted.subList(0, endIndex);
  }

  private void takeRun(Source source, List<Attachment> batch) {
    for (int count = 0; count < RUN_LENGTH && source.ranges().hasNext(); count++) {
      batch.add(new Attachment(source.ranges().next(), source.shared()));
    }
    if (source.ranges().hasNext()) {
      sources.add(new Source(batch.getLast().range().endKey(), source.ranges(), source.shared()));
    }
  }

  /** Sorts words that hold the first distinguishing bits of a key, and then an index. */
  private static List<Attachment> sortBatch(List<Attachment> batch) {
    int prefixLength = findCommonPrefixLength(batch);
    long indexMask = 2L * Integer.highestOneBit(batch.size()) - 1;
    long[] words = new long[batch.size()];
    for (int index = 0; index < words.length; index++) {
      long keyBits = readWord(batch.get(index).range().startKey().getBytes(), prefixLength);
      words[index] = ((keyBits ^ Long.MIN_VALUE) & ~indexMask) | index;
    }
    Arrays.sort(words);
    List<Attachment> sorted = new ArrayList<>(words.length);
    int firstTiedIndex = 0;
    for (int index = 0; index < words.length; index++) {
      sorted.add(batch.get((int) (words[index] & indexMask)));
      if (index + 1 == words.length || ((words[index] ^ words[index + 1]) & ~indexMask) != 0) {
        if (firstTiedIndex < index) {
          sorted.subList(firstTiedIndex, index + 1).sort(Comparator.comparing(Attachment::range));
        }
        firstTiedIndex = index + 1;
      }
    }
    return sorted;
  }

  private static int findCommonPrefixLength(List<Attachment> batch) {
    byte[] firstKey = batch.getFirst().range().startKey().getBytes();
    int length = firstKey.length;
    for (Attachment attachment : batch) {
      byte[] key = attachment.range().startKey().getBytes();
      int mismatchIndex =
          Arrays.mismatch(firstKey, 0, length, key, 0, Math.min(length, key.length));
      length = mismatchIndex < 0 ? length : mismatchIndex;
    }
    return length;
  }

  /** Returns 8 bytes of {@code key} in big-endian order, padded with zeros. */
  private static long readWord(byte[] key, int offset) {
    long word = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      word = (word << Byte.SIZE) | (index < key.length ? key[index] & 0xff : 0);
    }
    return word;
  }
}
