package io.tidemark.api.source;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.GroupId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * States that no shard but {@code shards} is added at or before {@code closedTs}.
 *
 * @param originTs the shards before this time are unknown, so a task that started earlier fails
 */
public record ShardDirectory(long closedTs, List<Shard> shards, long originTs) {
  /** The group that reports the keys of no shard. */
  public static final GroupId GROUP = new GroupId(Integer.MAX_VALUE);

  public ShardDirectory(long closedTs, List<Shard> shards) {
    this(closedTs, shards, 0);
  }

  /** Refuses shards that overlap, because the checkpoint would follow the faster of them. */
  public ShardDirectory {
    shards = shards.stream().sorted(Comparator.comparing(Shard::range)).toList();
    Set<GroupId> groups = new HashSet<>();
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      checkArgument(groups.add(shard.group()), "two shards have group=%s", shard.group());
      checkArgument(
          index == 0 || !shards.get(index - 1).range().overlaps(shard.range()),
          "the range of shard %s overlaps that of another shard",
          shard.group());
    }
  }
}
