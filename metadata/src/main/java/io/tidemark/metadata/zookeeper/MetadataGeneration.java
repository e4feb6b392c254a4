package io.tidemark.metadata.zookeeper;

import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A block of ZooKeeper epochs. An operator's override can lose acknowledged writes, so it starts
 * the next block. A record whose validity depends on every later write, such as a shutdown record,
 * is void unless it was written in the current generation.
 */
public record MetadataGeneration(long number) {
  private static final int EPOCH_BITS = 16;

  public static MetadataGeneration fromZxid(long zxid) {
    return fromEpoch(ZxidUtils.getEpochFromZxid(zxid));
  }

  public static MetadataGeneration fromEpoch(long epoch) {
    return new MetadataGeneration(epoch >> EPOCH_BITS);
  }

  /** Returns the first epoch of the next generation. */
  public long getEndEpoch() {
    return (number + 1) << EPOCH_BITS;
  }
}
