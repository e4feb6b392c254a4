package io.tidemark.feedcontract;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.MergeOperand;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceCommit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/**
 * A store that keeps its complete state at every version, and logs only differences. Thread-safe.
 */
final class MemoryStore {
  private static final int KEYS_PER_SHARD = 30;
  private static final int MAX_PAGE_ROWS = 4;

  private final NavigableMap<Long, NavigableMap<Key, ByteString>> statesByVersion =
      new TreeMap<>(Map.of(0L, new TreeMap<>()));
  private final Map<KeyRange, NavigableMap<Long, SourceCommit>> logsByShard = new HashMap<>();

  synchronized long getLastVersion() {
    return statesByVersion.lastKey();
  }

  /** Commits a transaction that writes to each of {@code shards}. */
  synchronized void commitRandomWrites(long version, List<KeyRange> shards, Random random) {
    NavigableMap<Key, ByteString> state = new TreeMap<>(statesByVersion.lastEntry().getValue());
    for (KeyRange shard : shards) {
      KeyRanges deletedRanges = KeyRanges.of();
      if (random.nextInt(12) == 0) {
        int startIndex = random.nextInt(KEYS_PER_SHARD);
        var range =
            random.nextInt(8) == 0
                ? shard
                : new KeyRange(
                    getKey(shard, startIndex), getKey(shard, startIndex + 1 + random.nextInt(10)));
        deletedRanges = KeyRanges.of(range);
        state.subMap(range.startKey(), range.endKey()).clear();
      }
      Map<Key, Optional<ByteString>> writes = new HashMap<>();
      Map<Key, MergeOperand> merges = new HashMap<>();
      for (int index : random.ints(random.nextInt(5), 0, KEYS_PER_SHARD).distinct().toArray()) {
        Key key = getKey(shard, index);
        ByteString value = ByteString.copyFromUtf8(random.nextInt(1000) + ",");
        int choice = random.nextInt(10);
        if (choice == 0) {
          writes.put(key, Optional.empty());
          state.remove(key);
        } else if (choice == 1 && !state.containsKey(key)) {
          merges.put(key, new MergeOperand(AppendOperator.NAME, AppendOperator.ORPHAN_OPERAND));
        } else if (choice == 1 || !state.containsKey(key)) {
          writes.put(key, Optional.of(value));
          state.put(key, value);
        } else {
          merges.put(key, new MergeOperand(AppendOperator.NAME, value));
          state.merge(key, value, ByteString::concat);
        }
      }
      getLog(shard)
          .put(version, new SourceCommit(version, writes, Map.of(), merges, deletedRanges));
    }
    statesByVersion.put(version, state);
  }

  synchronized void deleteRange(long version, KeyRange shard) {
    NavigableMap<Key, ByteString> state = new TreeMap<>(statesByVersion.lastEntry().getValue());
    state.subMap(shard.startKey(), shard.endKey()).clear();
    getLog(shard)
        .put(version, new SourceCommit(version, Map.of(), Map.of(), Map.of(), KeyRanges.of(shard)));
    statesByVersion.put(version, state);
  }

  private static Key getKey(KeyRange shard, int index) {
    return Key.of(
        shard.startKey().toByteString().concat(ByteString.copyFromUtf8("/%02d".formatted(index))));
  }

  private NavigableMap<Long, SourceCommit> getLog(KeyRange shard) {
    return logsByShard.computeIfAbsent(shard, _ -> new TreeMap<>());
  }

  synchronized List<Row> readRows(long version, KeyRange range) {
    return statesByVersion
        .floorEntry(version)
        .getValue()
        .subMap(range.startKey(), range.endKey())
        .entrySet()
        .stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue()))
        .toList();
  }

  List<Row> readPage(long version, KeyRange range) {
    return readRows(version, range).stream().limit(MAX_PAGE_ROWS).toList();
  }

  private synchronized Optional<SourceCommit> findNextCommit(KeyRange shard, long afterVersion) {
    return Optional.ofNullable(getLog(shard).higherEntry(afterVersion)).map(Map.Entry::getValue);
  }

  CommitReader openReader(KeyRange shard, long afterVersion) {
    return new CommitReader() {
      private long version = afterVersion;

      @Override
      public Optional<SourceCommit> readCommit(long untilVersion) {
        Optional<SourceCommit> commit =
            findNextCommit(shard, version).filter(next -> next.version() <= untilVersion);
        commit.ifPresent(next -> version = next.version());
        return commit;
      }

      @Override
      public void close() {}
    };
  }
}
