package io.tidemark.simulation.environment;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.proto.MoveSection;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReadView;
import io.tidemark.engine.storage.Table;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Stands in for RocksDB, which takes longer to open than a whole run takes. */
public final class InMemoryStorage implements Storage {
  private final Map<Table, NavigableMap<Key, byte[]>> tables =
      Maps.toMap(List.of(Table.values()), _ -> new TreeMap<>());

  @Override
  public byte[] findValue(Table table, Key key) {
    return tables.get(table).get(key);
  }

  @Override
  public RowIterator openIterator(Table table, List<KeyRange> ranges) {
    Iterator<Map.Entry<Key, byte[]>> rows =
        Iterables.concat(Lists.transform(ranges, range -> findRows(table, range).entrySet()))
            .iterator();
    return new RowIterator() {
      private Map.Entry<Key, byte[]> row;

      @Override
      public boolean advanceRow() {
        row = Iterators.getNext(rows, null);
        return row != null;
      }

      @Override
      public Key getKey() {
        return row.getKey();
      }

      @Override
      public byte[] getValue() {
        return row.getValue();
      }

      @Override
      public void close() {}
    };
  }

  /** Returns a live view, which is enough: a single thread cannot write during a read. */
  @Override
  public StorageReadView openSnapshot(Set<Table> readableTables) {
    return new StorageReadView() {
      @Override
      public RowIterator openIterator(Table table, List<KeyRange> ranges) {
        return InMemoryStorage.this.openIterator(table, ranges);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public long estimateBytes(Table table, KeyRange range) {
    return findRows(table, range).values().stream().mapToLong(value -> value.length).sum();
  }

  @Override
  public void putRow(Table table, Key key, byte[] value) {
    tables.get(table).put(key, value);
  }

  @Override
  public void deleteRow(Table table, Key key) {
    tables.get(table).remove(key);
  }

  @Override
  public void deleteRanges(Table table, List<KeyRange> ranges) {
    ranges.forEach(range -> discardRange(table, range));
  }

  @Override
  public void discardRange(Table table, KeyRange range) {
    findRows(table, range).clear();
  }

  @Override
  public void compactRange(Table table, KeyRange range) {}

  @Override
  public ByteString createFile(List<Map.Entry<Key, byte[]>> rows) {
    return encodeRows(rows).toByteString();
  }

  @Override
  public void ingestFile(
      Table table, KeyRanges ranges, ByteString contents, Optional<Path> existingFile) {
    try {
      decodeRows(MoveSection.parseFrom(contents), tables.get(table));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void ingestAttachment(
      Table table, KeyRanges ranges, Path file, int checksum, List<Mutation> overlay) {
    throw new UnsupportedOperationException("simulated entries contain their files");
  }

  @Override
  public void completeIngestion(Table table, KeyRange range) {}

  @Override
  public void completeIngestion() {}

  @Override
  public Runnable startCheckpoint(Path file) throws IOException {
    try (var output = new BufferedOutputStream(Files.newOutputStream(file))) {
      for (Map<Key, byte[]> rows : tables.values()) {
        encodeRows(rows.entrySet()).writeDelimitedTo(output);
      }
    }
    return () -> {};
  }

  @Override
  public void loadCheckpoint(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (Map<Key, byte[]> rows : tables.values()) {
        rows.clear();
        decodeRows(MoveSection.parseDelimitedFrom(input), rows);
      }
    }
  }

  @Override
  public void flushMemtables() {}

  @Override
  public void close() {}

  private static MoveSection encodeRows(Iterable<Map.Entry<Key, byte[]>> rows) {
    var section = MoveSection.newBuilder();
    rows.forEach(
        row ->
            section
                .addKeys(row.getKey().toByteString())
                .addValues(ByteString.copyFrom(row.getValue())));
    return section.build();
  }

  private static void decodeRows(MoveSection section, Map<Key, byte[]> rows) {
    for (int index = 0; index < section.getKeysCount(); index++) {
      rows.put(Key.of(section.getKeys(index)), section.getValues(index).toByteArray());
    }
  }

  private SortedMap<Key, byte[]> findRows(Table table, KeyRange range) {
    return tables.get(table).subMap(range.startKey(), range.endKey());
  }
}
