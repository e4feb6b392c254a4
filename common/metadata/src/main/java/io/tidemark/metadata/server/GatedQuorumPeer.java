package io.tidemark.metadata.server;

import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper peer whose elections obey a {@link VoteGate}.
 *
 * <p>Without a required state it presents the zxid of an empty disk. ZooKeeper then ignores its
 * vote, and lets it join only a leader that a quorum of the other servers follows.
 */
final class GatedQuorumPeer extends QuorumPeer implements AddressCheck.Replication {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration LEADER_POLL_DELAY = Duration.ofMillis(20);

  /**
   * ZooKeeper never times out an election connection. After a partition, TCP would wait for up to
   * two minutes before it retransmits.
   */
  private static final Duration CONNECTION_RESET_INTERVAL = Duration.ofSeconds(2);

  private final ServerDisk disk;
  private final VoteGate gate;
  private final Object roundLock = new Object();

  /** The zxid that the running round of the election presents. Written under roundLock. */
  private volatile @Nullable Long roundZxid;

  private volatile boolean isQuorumPortOpen;

  GatedQuorumPeer(ServerDisk disk, VoteGate gate) throws SaslException {
    this.disk = disk;
    this.gate = gate;
    gate.setRequiredStateListener(this::interruptRound);
    gate.setLeaderStartCheck(this::isStartingToLead);
    gate.getAddressCheck().setReplication(this);
  }

  @Override
  public OptionalInt findLeaderId() {
    return follower == null ? OptionalInt.empty() : OptionalInt.of((int) getCurrentVote().getId());
  }

  /**
   * A follower calls this just before it acknowledges its leader, and follows only without error.
   */
  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    OptionalInt leaderId = findLeaderId();
    if (leaderId.isPresent() && !gate.getAddressCheck().reportToLeader(leaderId.getAsInt())) {
      throw new IOException(
          "leader %d does not answer on its election port, or it or this server has lost its address"
              .formatted(leaderId.getAsInt()));
    }
    super.setCurrentEpoch(epoch);
  }

  /**
   * Ends the replication with an earlier run of {@code serverId}, whose acknowledgements would
   * count as those of the new run. It learns of that run before it joins a leader again.
   */
  @Override
  public void disconnectServer(int serverId) {
    Leader currentLeader = leader;
    if (currentLeader != null) {
      currentLeader.getLearners().stream()
          .filter(
              handler -> Long.valueOf(serverId).equals(handler.getLearnerHandlerInfo().get("sid")))
          .forEach(handler -> closeSocket(handler.getSocket()));
    }
    Follower currentFollower = follower;
    if (currentFollower != null && getCurrentVote().getId() == serverId) {
      closeSocket(currentFollower.getSocket());
    }
  }

  /** Does not wait, because closing a TLS socket waits for a blocked write. */
  private static void closeSocket(@Nullable Socket socket) {
    if (socket != null) {
      Thread.startVirtualThread(() -> IOUtils.closeStream(socket));
    }
  }

  /** Returns whether {@code state}, read from the disk of this stopped peer, lacks nothing. */
  boolean isHeldBy(VoterState state) throws IOException {
    long zxid = getZkDb().getDataTreeLastProcessedZxid();
    // A leader's first zxid only names its epoch, and is in no log.
    return state.acceptedEpoch() == getAcceptedEpoch()
        && state.position().epoch() == getCurrentEpoch()
        && (state.position().zxid() >= zxid || ZxidUtils.getCounterFromZxid(zxid) == 0);
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog storage) {
    try {
      super.setTxnFactory(disk.openStorage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long getLastLoggedZxid() {
    Long zxid = roundZxid;
    return zxid == null ? super.getLastLoggedZxid() : zxid;
  }

  /** ZooKeeper calls this once the server has synchronized with a quorum. */
  @Override
  protected void updateElectionVote(long newEpoch) {
    super.updateElectionVote(newEpoch);
    gate.markRejoined();
  }

  /** The constructor of {@link Leader} opens the quorum port. */
  @Override
  protected synchronized void setLeader(@Nullable Leader newLeader) {
    super.setLeader(newLeader);
    isQuorumPortOpen = newLeader != null;
  }

  @Override
  public QuorumCnxManager createCnxnManager() {
    return new QuorumCnxManager(
        this,
        getMyId(),
        getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        getTickTime() * getSyncLimit(),
        getQuorumListenOnAllIPs(),
        quorumCnxnThreadsSize,
        /* quorumSaslAuthEnabled= */ false) {
      @Override
      public void receiveConnection(Socket socket) {
        gate.acceptConnection(socket).ifPresent(super::receiveConnection);
      }

      @Override
      public void toSend(Long peerId, ByteBuffer notification) {
        if (getPeerState() != ServerState.LOOKING) {
          // This reply lets the peer join the leader, even if its poll did not arrive.
          gate.voidRecord(peerId.intValue());
        }
        super.toSend(peerId, notification);
      }
    };
  }

  @Override
  protected Election makeLEStrategy() {
    Election election = super.makeLEStrategy();
    return new Election() {
      @Override
      public @Nullable Vote lookForLeader() throws InterruptedException {
        var isFirstRun = new AtomicBoolean(true);
        try (var _ =
            PeriodicTask.start(
                "election-connections",
                CONNECTION_RESET_INTERVAL,
                () -> {
                  if (!isFirstRun.getAndSet(false)) {
                    getQuorumCnxManager().softHalt();
                  }
                })) {
          return runRounds(election);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        } finally {
          gate.endElection();
        }
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  private @Nullable Vote runRounds(Election election) throws IOException, InterruptedException {
    while (isRunning()) {
      Optional<VoterState> requiredState = beginRound();
      Vote vote;
      try {
        vote = election.lookForLeader();
      } catch (InterruptedException _) {
        continue;
      } finally {
        endRound();
      }
      if (vote == null) {
        return null;
      }
      setCurrentVote(vote); // ZooKeeper already answers its peers as a leader or follower.
      if (requiredState.isPresent()
          && !new LogPosition(vote.getPeerEpoch(), vote.getZxid())
              .covers(requiredState.get().position())) {
        gate.discardRequiredState();
      } else if (gate.getAddressCheck().mayJoinLeader(gate.hasRejoined())) {
        awaitLeaderStart(vote);
        return vote;
      }
      setPeerState(ServerState.LOOKING);
      Thread.sleep(RETRY_DELAY);
    }
    return null;
  }

  /**
   * A ZooKeeper follower gives its leader only 400 ms to open the quorum port, and then starts
   * another election. A slower leader would never get a follower.
   */
  private void awaitLeaderStart(Vote vote) {
    if (vote.getId() != getMyId()) {
      var _ =
          RetryPolicy.ofFixedDelay(LEADER_POLL_DELAY)
              .withTimeout(Duration.ofMillis((long) getTickTime() * getInitLimit()))
              .waitUntil(
                  () ->
                      !isRunning()
                          || !gate.isStartingToLead((int) vote.getId(), vote.getElectionEpoch()));
    }
  }

  private boolean isStartingToLead(long electionRound) {
    return !isQuorumPortOpen
        && getElectionAlg() instanceof FastLeaderElection election
        && election.getLogicalClock() == electionRound
        && election.getVote().getId() == getMyId();
  }

  private Optional<VoterState> beginRound() throws IOException {
    var position = new LogPosition(getCurrentEpoch(), super.getLastLoggedZxid());
    synchronized (roundLock) {
      Optional<VoterState> requiredState = gate.findRequiredState();
      if (requiredState.isPresent() && requiredState.get().acceptedEpoch() > getAcceptedEpoch()) {
        setAcceptedEpoch(requiredState.get().acceptedEpoch());
      }
      if (requiredState.isPresent() && !position.hasData()) {
        createEmptyDatabase();
      }
      gate.beginElection(new VoterState(getAcceptedEpoch(), position));
      if (requiredState.isPresent() && position.covers(requiredState.get().position())) {
        gate.markRejoined();
      }
      roundZxid =
          requiredState.isPresent() ? Math.max(0, position.zxid()) : LogPosition.EMPTY.zxid();
      return requiredState;
    }
  }

  /** After an override. A leader does not count a follower that has no database. */
  private void createEmptyDatabase() throws IOException {
    setCurrentEpoch(0);
    getZkDb().setlastProcessedZxid(0);
    getTxnFactory()
        .save(getZkDb().getDataTree(), getZkDb().getSessionWithTimeOuts(), /* syncSnap= */ true);
  }

  private void endRound() {
    synchronized (roundLock) {
      roundZxid = null;
      var _ = Thread.interrupted();
    }
  }

  private void interruptRound() {
    synchronized (roundLock) {
      if (roundZxid != null) {
        interrupt();
      }
    }
  }
}
