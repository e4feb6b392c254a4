package io.tidemark.placement.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.List;
import java.util.OptionalLong;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * The replicated upper bound of every timestamp that has been issued. Thread-safe.
 *
 * <p>The bound never decreases, and only a current term can raise it. A leader that reads it after
 * its election therefore sees the last bound of every predecessor.
 */
public final class TimestampBound {
  private static final String PATH = "/timestamp-bound";

  /**
   * States that the leader has stopped, and that no timestamp above {@code lastTs} has been issued.
   * It holds until the bound is written again, which changes its zxid from {@code boundZxid}.
   */
  record Release(long boundZxid, long lastTs) {}

  private final ZooKeeperSession session;
  private final Document<Release> release;

  public TimestampBound(ZooKeeperSession session) {
    this.session = session;
    release = new Document<>(session, "/timestamp-release", Release.class, new Release(0, 0));
  }

  /** Reads the bound, which is 0 in a new cluster. */
  public long readBound() {
    // A coordinator rejects reports above the bound, so it must not read from a lagging server.
    session.awaitSync();
    return session.runOperation("read " + PATH, curator -> readOrCreateBound(curator, new Stat()));
  }

  /** Raises the bound to at least {@code boundTs}, or returns false if {@code term} has ended. */
  public boolean raiseBound(Term term, long boundTs) {
    return term.commitTransaction(
        "raise " + PATH,
        curator -> {
          var stat = new Stat();
          byte[] newBound = encodeBound(Math.max(boundTs, readOrCreateBound(curator, stat)));
          return List.of(
              curator
                  .transactionOp()
                  .setData()
                  .withVersion(stat.getVersion())
                  .forPath(PATH, newBound));
        });
  }

  /**
   * Lets the successor of {@code term} start just above {@code lastTs}, unless the term has ended.
   * The caller must have stopped issuing timestamps, and the leases of earlier terms must be over.
   */
  public void releaseBound(Term term, long lastTs) {
    var stat = new Stat();
    var _ = session.runOperation("read " + PATH, curator -> readOrCreateBound(curator, stat));
    // A term that is current after the read was also the last to write that bound.
    if (term.confirmLeadership()) {
      release.updateValue(_ -> new Release(stat.getMzxid(), lastTs));
    }
  }

  /**
   * Returns the last timestamp that was issued, if the bound is {@code boundTs} and has been
   * released. Call it after an election, before the bound is raised.
   */
  public OptionalLong readReleasedTs(long boundTs) {
    Release latest = release.readValue();
    var stat = new Stat();
    long storedTs =
        session.runOperation("read " + PATH, curator -> readOrCreateBound(curator, stat));
    return storedTs == boundTs && stat.getMzxid() == latest.boundZxid()
        ? OptionalLong.of(latest.lastTs())
        : OptionalLong.empty();
  }

  private static long readOrCreateBound(CuratorFramework curator, Stat stat) throws Exception {
    try {
      return Long.parseLong(new String(curator.getData().storingStatIn(stat).forPath(PATH), UTF_8));
    } catch (KeeperException.NoNodeException _) {
      curator.create().idempotent().storingStatIn(stat).forPath(PATH, encodeBound(0));
      return 0;
    }
  }

  private static byte[] encodeBound(long boundTs) {
    return Long.toString(boundTs).getBytes(UTF_8);
  }
}
