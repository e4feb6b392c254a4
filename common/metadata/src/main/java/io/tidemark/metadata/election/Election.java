package io.tidemark.metadata.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/** An election in which the candidate with the oldest ephemeral znode leads. Thread-safe. */
public final class Election {
  /** The elected process and the epoch of its term. */
  public record Leader(String name, long epoch) {}

  private static final int ANY_VERSION = -1;

  private final ZooKeeperSession session;
  private final String path;

  public Election(ZooKeeperSession session, String path) {
    this.session = session;
    this.path = path;
  }

  /** Joins the election without a probe; see {@link LeaderProbe#NONE}. */
  public Candidate joinElection(String processName, ElectionListener listener) {
    return joinElection(processName, listener, LeaderProbe.NONE);
  }

  /**
   * Keeps {@code processName} a candidate, also after it loses a term, until the result is closed.
   */
  public Candidate joinElection(String processName, ElectionListener listener, LeaderProbe probe) {
    return Candidate.start(session, this, processName, listener, probe);
  }

  /** Reads the current leader, which may not have started its term yet. */
  public Optional<Leader> readLeader() {
    return readCandidates().findFirst();
  }

  /** Reads the names of all candidates, the leader's first. */
  public List<String> readCandidateNames() {
    return readCandidates().map(Leader::name).toList();
  }

  /**
   * Ends the term with {@code epoch} without its leader's help, or returns false if it is not
   * current.
   */
  public boolean deposeLeader(long epoch) {
    return deposeLeader(epoch, ANY_VERSION);
  }

  /** Also returns false if the heartbeat znode no longer has {@code heartbeatVersion}. */
  boolean deposeLeader(long epoch, int heartbeatVersion) {
    Optional<String> leaderPath =
        listCandidatePaths()
            .findFirst()
            .filter(first -> readCandidate(first).filter(it -> it.epoch() == epoch).isPresent());
    return leaderPath.isPresent()
        && session.runOperation(
            "depose epoch " + epoch,
            curator -> {
              try {
                curator
                    .transaction()
                    .forOperations(
                        curator
                            .transactionOp()
                            .check()
                            .withVersion(heartbeatVersion)
                            .forPath(getHeartbeatPath()),
                        curator.transactionOp().delete().forPath(leaderPath.get()));
                return true;
              } catch (KeeperException.BadVersionException | KeeperException.NoNodeException _) {
                return false;
              }
            });
  }

  String getPath() {
    return path;
  }

  /** A write of the leader's own znode would consume the watch of its successor's latch. */
  String getHeartbeatPath() {
    return path + "-heartbeat";
  }

  private Stream<Leader> readCandidates() {
    return listCandidatePaths().map(this::readCandidate).flatMap(Optional::stream);
  }

  private Stream<String> listCandidatePaths() {
    return session.listChildren(path).stream()
        .sorted(Comparator.comparing(ZKPaths::extractSequentialSuffix))
        .map(child -> ZKPaths.makePath(path, child));
  }

  private Optional<Leader> readCandidate(String candidatePath) {
    return session.runOperation(
        "read " + candidatePath,
        curator -> {
          try {
            var stat = new Stat();
            byte[] name = curator.getData().storingStatIn(stat).forPath(candidatePath);
            return Optional.of(new Leader(new String(name, UTF_8), stat.getCzxid()));
          } catch (KeeperException.NoNodeException _) {
            return Optional.empty();
          }
        });
  }
}
