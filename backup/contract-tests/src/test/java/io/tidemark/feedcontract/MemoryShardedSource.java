package io.tidemark.feedcontract;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.source.SourceWatermark;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A {@link MemoryStore} with its own timestamps, whose shards come and go and can fail.
 * Thread-safe.
 */
final class MemoryShardedSource implements ShardedSource {
  private static final int MAX_SHARD_COUNT = 5;

  final MemoryStore store = new MemoryStore();
  final Set<GroupId> unreachableGroups = ConcurrentHashMap.newKeySet();
  private final List<Shard> shards = new ArrayList<>();
  private final Map<GroupId, Long> discardedTsByGroup = new HashMap<>();

  /** Stands for the hashes of a shard's log entries, which all change when it is restored. */
  private final Map<GroupId, ByteString> hashesByGroup = new HashMap<>();

  private final Random scanRandom = new Random(0);
  private long lastTs;

  @Override
  public synchronized long readTimestamp() {
    lastTs = Math.max(lastTs + 1, Timestamps.fromInstant(Instant.now()));
    return lastTs;
  }

  /** Adds a shard that already has rows, which its log lacks. */
  @CanIgnoreReturnValue
  synchronized Shard addShard(Random random) {
    int number = shards.size() + 1;
    KeyRange range = KeyRange.ofPrefix(Key.ofUtf8("shard-%03d".formatted(number)));
    var shard = new Shard(new GroupId(number), range, readTimestamp(), OptionalLong.empty());
    store.commitRandomWrites(shard.addedTs(), Collections.nCopies(8, range), random);
    shards.add(shard);
    return shard;
  }

  synchronized long removeShard(Shard shard) {
    long removedTs = readTimestamp();
    shards.set(
        shards.indexOf(shard),
        new Shard(shard.group(), shard.range(), shard.addedTs(), OptionalLong.of(removedTs)));
    return removedTs;
  }

  synchronized void restoreShard(Shard shard) {
    hashesByGroup.put(shard.group(), ByteString.copyFromUtf8("restored"));
  }

  synchronized void discardLog(Shard shard) {
    discardedTsByGroup.put(shard.group(), readTimestamp());
  }

  private List<Shard> listLiveShards() {
    return shards.stream().filter(shard -> shard.removedTs().isEmpty()).toList();
  }

  synchronized void commitRandomWrites(Random random) {
    store.commitRandomWrites(
        readTimestamp(),
        listLiveShards().stream().filter(_ -> random.nextBoolean()).map(Shard::range).toList(),
        random);
  }

  synchronized void changeRandomShard(Random random) {
    List<Shard> live = listLiveShards();
    if (live.size() < 2 || (live.size() < MAX_SHARD_COUNT && random.nextBoolean())) {
      addShard(random);
    } else {
      Shard removed = live.get(random.nextInt(live.size()));
      store.deleteRange(readTimestamp(), removed.range());
      var _ = removeShard(removed);
    }
  }

  @Override
  public synchronized ShardDirectory readDirectory(
      long afterTs, Optional<ShardDirectory> previous) {
    return new ShardDirectory(
        readTimestamp(), shards.stream().filter(shard -> !shard.isRemovedAt(afterTs)).toList());
  }

  @Override
  public synchronized SourceWatermark readWatermark(Shard shard) {
    if (unreachableGroups.contains(shard.group())) {
      throw new UnavailableException("shard " + shard.group() + " is unreachable");
    }
    return new SourceWatermark(
        "memory",
        readTimestamp(),
        List.of(hashesByGroup.getOrDefault(shard.group(), ByteString.EMPTY)));
  }

  @Override
  public boolean isContinuation(Shard shard, SourceWatermark earlier, SourceWatermark later) {
    return earlier.positions().equals(later.positions());
  }

  @Override
  public synchronized CommitReader openReader(Shard shard, long afterTs) {
    if (afterTs < discardedTsByGroup.getOrDefault(shard.group(), 0L)) {
      throw new HistoryUnavailableException("the log has rolled over");
    }
    return store.openReader(shard.range(), afterTs);
  }

  /**
   * Commits a transaction with each page, so that the pages of a snapshot contradict each other.
   */
  @Override
  public List<Row> scanSnapshot(
      Shard shard, SourceWatermark watermark, long timestamp, KeyRange range, int maxBytes) {
    commitRandomWrites(scanRandom);
    return store.readPage(timestamp, range);
  }

  @Override
  public void close() {}
}
