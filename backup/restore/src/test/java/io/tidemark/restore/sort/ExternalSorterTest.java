package io.tidemark.restore.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.runtime.file.DiskReserve;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExternalSorterTest {
  private static final byte[] KEY_BYTES = {0, 1, (byte) 0x80, (byte) 0xff};

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void matchesInMemorySortThroughSeveralMergePasses(VersionPolicy policy) {
    var random = new Random(7);
    List<List<Change>> sequences =
        Stream.generate(() -> createSequence(random)).limit(300).toList();
    Comparator<Change> identity =
        policy == VersionPolicy.ALL ? Change.STORAGE_ORDER : Comparator.comparing(Change::key);
    Set<Change> expected = new TreeSet<>(identity);
    sequences.stream().flatMap(List::stream).sorted(Change.STORAGE_ORDER).forEach(expected::add);

    try (var sorter = new ExternalSorter(new SortResources(directory, 512 << 10, 2), policy)) {
      sequences.parallelStream()
          .forEach(
              sequence ->
                  sorter.addSequence(
                      Lists.transform(
                          Lists.partition(sequence, 17), ExternalSorterTest::encodeBlock)));
      sorter.finishInput();
      sorter.consolidateRuns();

      assertThat(readChanges(sorter.openCursor(KeyRange.ALL))).isEqualTo(List.copyOf(expected));
      List<KeyRange> slices = sorter.splitKeySpace(200_000);
      assertThat(slices).hasSizeGreaterThan(3);
      assertThat(new KeyRanges(slices)).isEqualTo(KeyRanges.ALL);
      for (KeyRange slice : slices) {
        List<Change> expectedSlice =
            expected.stream().filter(change -> slice.contains(change.key())).toList();
        assertThat(readChanges(sorter.openCursor(slice))).isEqualTo(expectedSlice);
        assertThat(
                Streams.stream(sorter.readBlocks(slice))
                    .flatMap(block -> Records.decodeChanges(block).stream())
                    .toList())
            .isEqualTo(expectedSlice);
      }
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void readsAllVersionsOfKeyThatSpansBlocks() {
    Key key = Key.ofUtf8("hot");
    List<Change> versions =
        LongStream.range(0, 20_000).mapToObj(age -> new Change(key, 20_000 - age, null)).toList();
    try (var sorter =
        new ExternalSorter(new SortResources(directory, 1 << 20, 1), VersionPolicy.ALL)) {
      sorter.addSequence(List.of(encodeBlock(versions)));
      sorter.finishInput();

      assertThat(readChanges(sorter.openCursor(new KeyRange(key, key.getSuccessor()))))
          .isEqualTo(versions);
      assertThat(readChanges(sorter.openCursor(new KeyRange(Key.MINIMUM, key)))).isEmpty();
    }
  }

  @Test
  void readsNoBlocksAfterConsolidatingEmptyInput() {
    try (var sorter =
        new ExternalSorter(new SortResources(directory, 1 << 20, 1), VersionPolicy.ALL)) {
      sorter.consolidateRuns();

      assertThat(sorter.readBlocks(KeyRange.ALL)).isExhausted();
    }
  }

  @Test
  void closedSorterFailsInsteadOfAppearingEmpty() {
    var sorter = new ExternalSorter(new SortResources(directory, 1 << 20, 1), VersionPolicy.ALL);
    sorter.finishInput();
    assertThat(readChanges(sorter.openCursor(KeyRange.ALL))).isEmpty();

    sorter.close();

    assertThatThrownBy(() -> sorter.openCursor(KeyRange.ALL))
        .isInstanceOf(UnavailableException.class);
  }

  /** A scan that the proof no longer needs can fail, and leave a producer running. */
  @Test
  void lateInputDoesNotChangeTheResult() {
    var newest = new Change(Key.ofUtf8("key"), 2, ByteString.EMPTY);
    var older = new Change(newest.key(), 1, ByteString.copyFrom(new byte[600 << 10]));
    try (var sorter =
        new ExternalSorter(new SortResources(directory, 1 << 20, 1), VersionPolicy.NEWEST)) {
      sorter.addSequence(List.of(encodeBlock(List.of(newest))));
      sorter.finishInput();
      sorter.consolidateRuns();

      assertThatThrownBy(() -> sorter.addSequence(List.of(encodeBlock(List.of(older)))))
          .hasMessageContaining("has ended");
      assertThat(Streams.stream(sorter.readBlocks(KeyRange.ALL)))
          .flatMap(Records::decodeChanges)
          .map(Change::commitTs)
          .containsExactly(newest.commitTs());
    }
  }

  @Test
  void endOfInputKeepsTheBufferThatAProducerIsStillFilling() {
    var newest = new Change(Key.ofUtf8("key"), 2, ByteString.EMPTY);
    var older = new Change(newest.key(), 1, ByteString.EMPTY);
    var started = new CompletableFuture<Boolean>();
    var finished = new CompletableFuture<Boolean>();
    List<byte[]> slowSequence =
        Lists.transform(
            List.of(older),
            change -> {
              started.complete(true);
              finished.completeOnTimeout(true, 300, TimeUnit.MILLISECONDS).join();
              return encodeBlock(List.of(change));
            });
    try (var sorter =
        new ExternalSorter(new SortResources(directory, 1 << 20, 1), VersionPolicy.NEWEST)) {
      sorter.addSequence(List.of(encodeBlock(List.of(newest))));
      Thread.startVirtualThread(() -> sorter.addSequence(slowSequence));
      started.join();

      sorter.finishInput();
      finished.complete(true);

      assertThat(readChanges(sorter.openCursor(KeyRange.ALL))).containsExactly(newest);
    }
  }

  /** Keys are often prefixes of each other, and differ on both sides of the cached 16 bytes. */
  private static List<Change> createSequence(Random random) {
    return Stream.generate(
            () -> {
              byte[] key = new byte[random.nextInt(1, 24)];
              Arrays.fill(key, KEY_BYTES[random.nextInt(KEY_BYTES.length)]);
              random
                  .ints(2, 0, key.length)
                  .forEach(index -> key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)]);
              int commitTs = random.nextInt(8);
              return new Change(
                  Key.wrap(key),
                  commitTs,
                  commitTs == 5 ? null : ByteString.copyFrom(new byte[commitTs * 50]));
            })
        .limit(random.nextInt(200))
        .sorted(Change.STORAGE_ORDER)
        .toList();
  }

  private static byte[] encodeBlock(List<Change> changes) {
    var buffer = new RecordBuffer(0);
    changes.forEach(buffer::addChange);
    return buffer.toByteArray();
  }

  private static List<Change> readChanges(RecordCursor cursor) {
    List<Change> changes = new ArrayList<>();
    while (cursor.advanceRecord()) {
      changes.add(cursor.decodeChange());
    }
    return changes;
  }

  @Test
  void stopsAtTheDiskReserve() {
    var resources =
        new SortResources(directory, 1 << 20, 1).withDiskReserve(new DiskReserve(1000, () -> 1001));
    try (var sorter = new ExternalSorter(resources, VersionPolicy.ALL)) {
      var records = new RecordBuffer(100);
      records.addChange(new Change(Key.ofUtf8("key"), 1, ByteString.copyFromUtf8("value")));
      Iterator<byte[]> blocks = List.of(records.toByteArray()).iterator();

      assertThatThrownBy(() -> sorter.addRun(List.of(blocks)))
          .hasMessageContainingAll("disk space", "1001 bytes are free", "1000 bytes for commits");
    }
  }
}
