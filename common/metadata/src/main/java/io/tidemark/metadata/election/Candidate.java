package io.tidemark.metadata.election;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.concurrent.ThreadLostError;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process's participation in an election. Its thread runs one term after another. */
public final class Candidate implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Candidate.class);

  /** How often the latch's local state is polled. Polling sends no request. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final Duration REJOIN_DELAY = Duration.ofMillis(200);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final ZooKeeperSession session;
  private final Election election;
  private final String electionPath;
  private final String processName;
  private final ElectionListener listener;
  private final LeaderMonitor monitor;
  private final CountDownLatch closeRequested = new CountDownLatch(1);
  private final Thread thread;

  private Candidate(
      ZooKeeperSession session,
      Election election,
      String processName,
      ElectionListener listener,
      LeaderProbe probe) {
    this.session = session;
    this.election = election;
    electionPath = election.getPath();
    this.processName = processName;
    this.listener = listener;
    monitor = new LeaderMonitor(session, election, probe);
    thread =
        Thread.ofVirtual().name("election").unstarted(ThreadLostError.guardLoop(this::runTerms));
  }

  static Candidate start(
      ZooKeeperSession session,
      Election election,
      String processName,
      ElectionListener listener,
      LeaderProbe probe) {
    var candidate = new Candidate(session, election, processName, listener, probe);
    candidate.thread.start();
    return candidate;
  }

  /** Ends the current term, if any, and leaves the election so that a successor starts at once. */
  @Override
  public void close() {
    closeRequested.countDown();
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    monitor.close();
  }

  private void runTerms() {
    do {
      // A latch per term gives every term its own znode, and therefore its own epoch.
      var latch = new LeaderLatch(session.getCurator(), electionPath, processName);
      try {
        awaitTerm(latch).ifPresent(term -> runTerm(latch, term));
      } catch (RuntimeException e) {
        logger.warn("Rejoining election {} after a failure", electionPath, e);
      } finally {
        ZooKeeperSession.closeRecipe(latch);
      }
    } while (!awaitClose(REJOIN_DELAY));
  }

  private Optional<Term> awaitTerm(LeaderLatch latch) {
    return session.runOperation(
        "join " + electionPath,
        curator -> {
          latch.start();
          while (!latch.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
            if (closeRequested.getCount() == 0) {
              return Optional.empty();
            }
            checkLeader();
          }
          // A znode that was once the oldest stays the oldest for as long as it exists.
          String path = latch.getLastPathIsLeader();
          return Optional.ofNullable(curator.checkExists().forPath(path))
              .map(
                  stat ->
                      new Term(
                          session,
                          path,
                          election.getHeartbeatPath(),
                          new Election.Leader(processName, stat.getCzxid()),
                          monitor.readLastHeartbeatNanos()));
        });
  }

  /** An outage of ZooKeeper must not cost a standby its position in the election. */
  private void checkLeader() {
    try {
      monitor.checkLeader(processName);
    } catch (UnavailableException e) {
      logger.debug("Cannot check the leader of {}", electionPath, e);
    }
  }

  private void runTerm(LeaderLatch latch, Term term) {
    logger.info("Elected in {} with epoch {}", electionPath, term.getEpoch());
    // A platform thread, because the term's work can occupy every carrier of the virtual ones.
    PeriodicTask heartbeats =
        PeriodicTask.start(
            Thread.ofPlatform().name("election-heartbeat").daemon(),
            LeaderMonitor.HEARTBEAT_INTERVAL,
            term::confirmLeadership);
    try {
      listener.startTerm(term);
      while (latch.hasLeadership()
          && term.getPath().equals(latch.getOurPath())
          && !term.hasResigned()) {
        if (awaitClose(POLL_INTERVAL)) {
          return;
        }
      }
    } finally {
      logger.info("Ending the term with epoch {} in {}", term.getEpoch(), electionPath);
      heartbeats.close();
      listener.endTerm(term);
    }
  }

  private boolean awaitClose(Duration timeout) {
    return Uninterruptibles.awaitUninterruptibly(closeRequested, timeout);
  }
}
