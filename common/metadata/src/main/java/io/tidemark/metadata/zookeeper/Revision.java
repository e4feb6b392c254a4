package io.tidemark.metadata.zookeeper;

import org.apache.zookeeper.data.Stat;

/** One stored value of a {@link Document}. */
record Revision<T>(T value, Stamp stamp, int version) {
  /** Identifies a write. The time tells apart the zxids that ZooKeeper reuses on an old disk. */
  record Stamp(long zxid, long timeMillis) {
    static Stamp of(Stat stat) {
      return new Stamp(stat.getMzxid(), stat.getMtime());
    }
  }

  Revision(T value, Stat stat) {
    this(value, Stamp.of(stat), stat.getVersion());
  }

  long getZxid() {
    return stamp.zxid();
  }
}
