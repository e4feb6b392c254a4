package io.tidemark.metadata.zookeeper;

import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A block of ZooKeeper epochs. An operator's override can lose acknowledged writes, so it starts
 * the next block. A record whose validity depends on every later write, such as a shutdown record,
 * is void unless it was written in the current generation.
 */
public record MetadataGeneration(long number) {
  private static final int EPOCH_BITS = 16;
  private static final int GROUP_IDS_PER_GENERATION = 100_000;

  public static MetadataGeneration fromZxid(long zxid) {
    return fromEpoch(ZxidUtils.getEpochFromZxid(zxid));
  }

  public static MetadataGeneration fromEpoch(long epoch) {
    return new MetadataGeneration(epoch >> EPOCH_BITS);
  }

  /** Returns whether {@code groupId} starts a generation's IDs, which are consecutive. */
  public static boolean isFirstGroupId(int groupId) {
    return groupId % GROUP_IDS_PER_GENERATION == 1;
  }

  /** Returns the highest group ID that an earlier generation can have assigned. */
  public int getMaxEarlierGroupId() {
    return Math.toIntExact(number * GROUP_IDS_PER_GENERATION);
  }

  /** Returns the first epoch of the next generation. */
  public long getEndEpoch() {
    return (number + 1) << EPOCH_BITS;
  }
}
