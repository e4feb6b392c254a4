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

  private final ZooKeeperSession session;
  private final String path;

  public Election(ZooKeeperSession session, String path) {
    this.session = session;
    this.path = path;
  }

  /**
   * Keeps {@code processName} a candidate, also after it loses a term, until the result is closed.
   */
  public Candidate joinElection(String processName, ElectionListener listener) {
    return Candidate.start(session, path, processName, listener);
  }

  /** Reads the current leader, which may not have started its term yet. */
  public Optional<Leader> readLeader() {
    return readCandidates().findFirst();
  }

  /** Reads the names of all candidates, the leader's first. */
  public List<String> readCandidateNames() {
    return readCandidates().map(Leader::name).toList();
  }

  private Stream<Leader> readCandidates() {
    return session.listChildren(path).stream()
        .sorted(Comparator.comparing(ZKPaths::extractSequentialSuffix))
        .map(child -> readCandidate(ZKPaths.makePath(path, child)))
        .flatMap(Optional::stream);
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
