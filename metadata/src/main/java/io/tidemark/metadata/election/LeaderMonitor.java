package io.tidemark.metadata.election;

import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.time.Duration;
import java.util.OptionalLong;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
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

  private static final Logger logger = LoggerFactory.getLogger(LeaderMonitor.class);

  /** One version of the heartbeat znode, and the monotonic time at which it was first seen. */
  private record Heartbeat(Stat stat, long seenNanos) {}

  private final ZooKeeperSession session;
  private final Election election;
  private final LeaderProbe probe;
  private final CuratorCache watch;
  private Heartbeat lastHeartbeat = new Heartbeat(new Stat(), System.nanoTime());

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
                      var _ = recordHeartbeat(znode.getStat());
                    })
                .build());
    watch.start();
  }

  /** Deposes the leader if it has stopped. Sends no request while its heartbeat is recent. */
  void checkLeader(String standbyName) {
    if (!isLate(getLastHeartbeat())) {
      return;
    }
    Heartbeat heartbeat = readHeartbeat();
    election
        .readLeader()
        .filter(_ -> isLate(heartbeat))
        .filter(leader -> !leader.name().equals(standbyName))
        .filter(leader -> !probe.isRunning(leader.name(), TIMEOUT))
        .filter(leader -> election.deposeLeader(leader.epoch(), heartbeat.stat().getVersion()))
        .ifPresent(
            leader ->
                logger.warn(
                    "Deposed {} with epoch {}: it writes no heartbeat and answers no probe",
                    leader.name(),
                    leader.epoch()));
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

  private static boolean isLate(Heartbeat heartbeat) {
    return System.nanoTime() - heartbeat.seenNanos() >= TIMEOUT.toNanos();
  }

  private Heartbeat readHeartbeat() {
    String path = election.getHeartbeatPath();
    return recordHeartbeat(
        session.runOperation(
            "read " + path,
            curator -> {
              Stat stat = curator.checkExists().forPath(path);
              if (stat == null) {
                stat = new Stat();
                curator
                    .create()
                    .orSetData()
                    .storingStatIn(stat)
                    .creatingParentsIfNeeded()
                    .forPath(path);
              }
              return stat;
            }));
  }

  private synchronized Heartbeat getLastHeartbeat() {
    return lastHeartbeat;
  }

  private synchronized Heartbeat recordHeartbeat(Stat stat) {
    if (stat.getMzxid() != lastHeartbeat.stat().getMzxid()) {
      lastHeartbeat = new Heartbeat(stat, System.nanoTime());
    }
    return lastHeartbeat;
  }
}
