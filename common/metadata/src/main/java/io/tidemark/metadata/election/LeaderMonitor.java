package io.tidemark.metadata.election;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.metadata.election.Election.Leader;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the heartbeat znode of an election, which every transaction of a term writes, and deposes
 * a leader that has stopped. Thread-safe.
 *
 * <p>A leader is deposed only if two paths fail together: its heartbeat is late, and it does not
 * answer a direct probe. So neither an outage of ZooKeeper nor a bad link between two candidates
 * ends a term. See journal/failover-time.md.
 */
final class LeaderMonitor implements AutoCloseable {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  /** The age at which a heartbeat is late, and the timeout of the probe that follows. */
  private static final Duration TIMEOUT = HEARTBEAT_INTERVAL.multipliedBy(3);

  /** Lookups are a second apart. Counting them leaves out the time in which ZooKeeper is down. */
  private static final int MAX_SILENT_LOOKUPS = 5;

  private static final Logger logger = LoggerFactory.getLogger(LeaderMonitor.class);

  /** One version of the heartbeat znode, and the monotonic time at which it was first seen. */
  private record Heartbeat(Stat stat, Optional<Leader> leader, long seenNanos) {
    boolean isOlderThan(Duration age) {
      return System.nanoTime() - seenNanos >= age.toNanos();
    }
  }

  private final ZooKeeperSession session;
  private final Election election;
  private final LeaderProbe probe;
  private final CuratorCache watch;
  private final RateLimiter lookupLimiter = RateLimiter.create(/* permitsPerSecond= */ 1);
  private Heartbeat lastHeartbeat = new Heartbeat(new Stat(), Optional.empty(), System.nanoTime());

  // Used only by the candidate's thread.
  private Optional<Leader> silentSuccessor = Optional.empty();
  private int silentLookupCount;

  LeaderMonitor(ZooKeeperSession session, Election election, LeaderProbe probe) {
    this.session = session;
    this.election = election;
    this.probe = probe;
    watch =
        CuratorCache.build(
            session.getCurator(),
            election.getHeartbeatPath(),
            CuratorCache.Options.SINGLE_NODE_CACHE);
    watch
        .listenable()
        .addListener(
            CuratorCacheListener.builder()
                .forCreatesAndChanges(
                    (_, znode) -> {
                      var _ = recordHeartbeat(znode.getStat(), znode.getData());
                    })
                .build());
    watch.start();
  }

  /**
   * Deposes the leader if it has stopped. The author of the last heartbeat is probed without a
   * request to ZooKeeper, which overlaps an election there when both leaders have failed together.
   */
  void checkLeader(String standbyName) {
    Heartbeat heartbeat = getLastHeartbeat();
    if (!heartbeat.isOlderThan(TIMEOUT) || probe.equals(LeaderProbe.NONE)) {
      return;
    }
    heartbeat
        .leader()
        .filter(author -> !author.name().equals(standbyName))
        .filter(author -> !probe.isRunning(author.name(), TIMEOUT))
        .ifPresent(author -> deposeLeader(author, heartbeat, "answers no probe"));
    if (getLastHeartbeat().isOlderThan(TIMEOUT.multipliedBy(2)) && lookupLimiter.tryAcquire()) {
      checkSuccessor(standbyName);
    }
  }

  /** A candidate can block before its first heartbeat, while it keeps its session and answers. */
  private void checkSuccessor(String standbyName) {
    Optional<Leader> elected = election.readLeader();
    Heartbeat heartbeat = readHeartbeat();
    Optional<Leader> silent =
        elected.filter(
            leader -> !leader.name().equals(standbyName) && !heartbeat.leader().equals(elected));
    silentLookupCount = silent.equals(silentSuccessor) ? silentLookupCount + 1 : 0;
    silentSuccessor = silent;
    if (silent.isPresent() && silentLookupCount >= MAX_SILENT_LOOKUPS) {
      deposeLeader(silent.get(), heartbeat, "has not begun its term");
    }
  }

  private void deposeLeader(Leader leader, Heartbeat heartbeat, String reason) {
    if (election.deposeLeader(leader.epoch(), heartbeat.stat().getVersion())) {
      logger.warn(
          "Deposed {} with epoch {}: it writes no heartbeat and {}",
          leader.name(),
          leader.epoch(),
          reason);
    }
  }

  /**
   * Returns a monotonic time that follows the start of every transaction of the terms that have
   * ended, or empty if there was none.
   */
  OptionalLong readLastHeartbeatNanos() {
    Heartbeat heartbeat = readHeartbeat();
    return heartbeat.stat().getVersion() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(heartbeat.seenNanos());
  }

  @Override
  public void close() {
    watch.close();
  }

  private Heartbeat readHeartbeat() {
    String path = election.getHeartbeatPath();
    return session.runOperation(
        "read " + path,
        curator -> {
          var stat = new Stat();
          byte[] content = new byte[0];
          try {
            content = curator.getData().storingStatIn(stat).forPath(path);
          } catch (KeeperException.NoNodeException _) {
            curator
                .create()
                .orSetData()
                .storingStatIn(stat)
                .creatingParentsIfNeeded()
                .forPath(path);
          }
          return recordHeartbeat(stat, content);
        });
  }

  private synchronized Heartbeat getLastHeartbeat() {
    return lastHeartbeat;
  }

  private synchronized Heartbeat recordHeartbeat(Stat stat, byte[] content) {
    if (stat.getMzxid() != lastHeartbeat.stat().getMzxid()) {
      Optional<Leader> leader =
          content.length == 0
              ? Optional.empty()
              : Optional.of(
                  DocumentCodec.decodeDocument(election.getHeartbeatPath(), content, Leader.class));
      lastHeartbeat = new Heartbeat(stat, leader, System.nanoTime());
    }
    return lastHeartbeat;
  }
}
