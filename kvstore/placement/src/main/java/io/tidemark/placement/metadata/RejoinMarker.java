package io.tidemark.placement.metadata;

import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.time.Instant;
import java.util.Optional;

/**
 * An empty znode that a restarted replica writes before it rejoins a group without a leader. Only
 * such a rejoin can lose committed entries. Thread-safe.
 */
public final class RejoinMarker {
  private static final String PATH = "/leaderless-rejoin";

  /** Identifies one write of the marker. {@code time} is by the clock of ZooKeeper's leader. */
  public record Version(long zxid, Instant time) {}

  private final ZooKeeperSession session;

  public RejoinMarker(ZooKeeperSession session) {
    this.session = session;
  }

  public void writeMarker() {
    session.runOperation(
        "write " + PATH, curator -> curator.create().orSetData().forPath(PATH, new byte[0]));
  }

  /**
   * Returns the latest version, or empty if the marker was never written. The result includes every
   * write that preceded this session's last transaction.
   */
  public Optional<Version> readVersion() {
    return session.runOperation(
        "read " + PATH,
        curator ->
            Optional.ofNullable(curator.checkExists().forPath(PATH))
                .map(stat -> new Version(stat.getMzxid(), Instant.ofEpochMilli(stat.getMtime()))));
  }
}
