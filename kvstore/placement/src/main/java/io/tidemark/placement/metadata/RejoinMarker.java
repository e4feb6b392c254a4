package io.tidemark.placement.metadata;

import io.tidemark.api.Timestamps;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * An empty znode that a restarted replica writes before it rejoins a group without a leader. Only
 * such a rejoin can lose committed entries. Thread-safe.
 */
public final class RejoinMarker {
  private static final String PATH = "/leaderless-rejoin";

  /** The largest tolerated difference between the clocks of ZooKeeper and of placement. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(30);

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

  /** Returns whether a rejoin may have begun after {@code timestamp}. Reads the latest state. */
  public boolean mayHaveRejoinedSince(long timestamp) {
    session.awaitSync();
    Instant earliestTime = Timestamps.toInstant(timestamp).minus(MAX_CLOCK_SKEW);
    return readVersion().filter(version -> version.time().isAfter(earliestTime)).isPresent();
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
