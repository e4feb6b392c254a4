package io.tidemark.restore.worker;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The records of one worker. Input 0 has its share of the backup, and each later input its part of
 * a lost worker's share, which can arrive while the earlier inputs are being read. Thread-safe.
 */
final class SortedInputs implements AutoCloseable {
  private static final int MERGED_BLOCK_BYTES = 32 << 10;

  private record Input(ExternalSorter sorter, LocalFileScanner scanner) {}

  private final SortResources resources;
  private final Function<ExternalSorter, LocalFileScanner> scannerFactory;
  private final NavigableMap<Integer, Input> inputsByIndex = new TreeMap<>();
  private final Set<ExternalSorter> finishedSorters = ConcurrentHashMap.newKeySet();
  private boolean isClosed;

  SortedInputs(SortResources resources, Function<ExternalSorter, LocalFileScanner> scannerFactory) {
    this.resources = resources;
    this.scannerFactory = scannerFactory;
  }

  synchronized LocalFileScanner getScanner(int inputIndex) {
    checkOpen();
    return inputsByIndex
        .computeIfAbsent(
            inputIndex,
            _ -> {
              var sorter = new ExternalSorter(resources, VersionPolicy.NEWEST);
              return new Input(sorter, scannerFactory.apply(sorter));
            })
        .scanner();
  }

  /** Does a bounded step, and returns whether the inputs up to {@code lastIndex} are readable. */
  boolean sortNextRound(int lastIndex) {
    for (ExternalSorter sorter : listSorters(lastIndex)) {
      if (!sorter.consolidateNextRound()) {
        return false;
      }
      finishedSorters.add(sorter);
    }
    return true;
  }

  List<KeySample> listSamples() {
    return finishedSorters.stream()
        .flatMap(sorter -> sorter.listSamples().stream())
        .sorted(Comparator.comparing(KeySample::key))
        .toList();
  }

  /** Returns the newest version of each key in {@code ranges}, from the readable inputs. */
  Iterator<byte[]> readBlocks(KeyRanges ranges) {
    checkOpen();
    List<Iterator<byte[]>> sequences =
        finishedSorters.stream()
            .map(
                sorter ->
                    Iterators.concat(Iterators.transform(ranges.iterator(), sorter::readBlocks)))
            .toList();
    return sequences.size() == 1
        ? sequences.getFirst()
        : copyBlocks(new RecordCursor(sequences, VersionPolicy.NEWEST));
  }

  /** Keeps deletes, because another worker or the snapshot can have an older version. */
  private static Iterator<byte[]> copyBlocks(RecordCursor cursor) {
    return new AbstractIterator<>() {
      @Override
      protected byte @Nullable [] computeNext() {
        var records = new RecordBuffer(MERGED_BLOCK_BYTES);
        while (records.getSize() < MERGED_BLOCK_BYTES && cursor.advanceRecord()) {
          records.addRecord(cursor.getBlock(), cursor.getOffset());
        }
        return records.isEmpty() ? endOfData() : records.toByteArray();
      }
    };
  }

  private synchronized List<ExternalSorter> listSorters(int lastIndex) {
    checkOpen();
    return inputsByIndex.headMap(lastIndex, /* inclusive= */ true).values().stream()
        .map(Input::sorter)
        .toList();
  }

  private synchronized void checkOpen() {
    if (isClosed) {
      throw new UnavailableException("the sort has been canceled");
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    for (Input input : inputsByIndex.values()) {
      input.scanner().close();
      input.sorter().close();
    }
  }
}
