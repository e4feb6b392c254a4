package io.tidemark.sidecar;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The newest directory, on the metadata servers. Each is derived from the previous one, so all
 * sidecars agree on the groups of a store that does not number its shards. Thread-safe.
 */
final class DirectoryHistory {
  /** The stored document. {@code closedTs} is 0 before the first directory. */
  record State(long originTs, long closedTs, List<StoredShard> shards) {
    static final State EMPTY = new State(0, 0, List.of());

    static State of(ShardDirectory directory) {
      return new State(
          directory.originTs(),
          directory.closedTs(),
          directory.shards().stream().map(StoredShard::of).toList());
    }

    ShardDirectory toDirectory() {
      return new ShardDirectory(
          closedTs, shards.stream().map(StoredShard::toShard).toList(), originTs);
    }
  }

  record StoredShard(
      int group,
      String startKeyHex,
      String endKeyHex,
      long addedTs,
      @Nullable Long removedTs,
      String name,
      String address) {
    static StoredShard of(Shard shard) {
      return new StoredShard(
          shard.group().value(),
          shard.range().startKey().toHex(),
          shard.range().endKey().toHex(),
          shard.addedTs(),
          shard.removedTs().isPresent() ? shard.removedTs().getAsLong() : null,
          shard.name(),
          shard.address());
    }

    Shard toShard() {
      return new Shard(
          new GroupId(group),
          KeyRange.ofBounds(Key.parseHex(startKeyHex), Key.parseHex(endKeyHex)),
          addedTs,
          removedTs == null ? OptionalLong.empty() : OptionalLong.of(removedTs),
          name,
          address);
    }
  }

  private final ShardedSource source;
  private final Document<State> document;

  DirectoryHistory(MetadataClient metadata, ShardedSource source) {
    this.source = source;
    document = metadata.openDocument("shard-directory", State.class, State.EMPTY);
  }

  /** Records and returns a recent directory with the shards since {@code afterTs}. */
  ShardDirectory advanceDirectory(long afterTs) {
    return document
        .updateValue(
            stored ->
                State.of(
                    source.readDirectory(
                        afterTs,
                        stored.closedTs() == 0
                            ? Optional.empty()
                            : Optional.of(stored.toDirectory()))))
        .toDirectory();
  }
}
