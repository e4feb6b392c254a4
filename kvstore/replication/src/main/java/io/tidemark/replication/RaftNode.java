package io.tidemark.replication;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNullElseGet;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.NodeId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.protobuf.Message;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.log.AttachmentFiles;
import io.tidemark.replication.log.FileLogStorage;
import io.tidemark.replication.log.TermStorage;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.rejoin.RejoinPoller;
import io.tidemark.replication.snapshot.CheckedRaftSnapshotStorage;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.replication.transport.TransportNodeOptions;
import io.tidemark.runtime.config.ScrubSchedule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A SOFAJRaft node on Tidemark's storage, with the operations that the rejoin rule needs. */
final class RaftNode extends NodeImpl implements RejoinPoller.LocalMember {
  private static final int SEGMENTS_PER_SNAPSHOT = 4;

  /** The {@code idx} of the peer IDs in a configuration. */
  private static final int MEMBER_PEER_INDEX = 0;

  /** The {@code idx} of this node's own peer ID until {@link #enableElections}. */
  private static final int REJOINING_PEER_INDEX = 1;

  private final NodeId nodeId;
  private final HostContext host;
  private final ReplicaDirectory directory;
  private final RejoinGate gate;
  private final Supplier<LogId> snapshotLogId;
  private final RaftOptions protocolOptions;
  private final FileLogStorage log;
  private final TermStorage termStorage;
  private final ApplyPacer applyPacer = new ApplyPacer();
  private volatile @Nullable CheckedRaftSnapshotStorage snapshotStorage;

  private final VoterChanges voterChanges = new VoterChanges();

  /** The term in which the node stopped. Empty while it runs, and if it had failed. */
  private volatile OptionalLong finalTerm = OptionalLong.empty();

  private volatile boolean hasRebuildReservation;

  RaftNode(
      HostContext host,
      GroupId group,
      ReplicaDirectory directory,
      AttachmentFiles attachments,
      RejoinGate gate,
      Supplier<LogId> snapshotLogId) {
    super("group-" + group, PeerIds.toPeerId(host.localNode()));
    nodeId = new NodeId(getGroupId(), PeerIds.toPeerId(host.localNode()));
    setPeerIndex(REJOINING_PEER_INDEX);
    GroupExecutor.registerGroup(getGroupId());
    this.host = host;
    this.directory = directory;
    this.gate = gate;
    this.snapshotLogId = snapshotLogId;
    protocolOptions = RaftSettings.createRaftOptions(host.config());
    log =
        new FileLogStorage(
            directory.getLogPath(),
            host.config().snapshotLogBytes() / SEGMENTS_PER_SNAPSHOT,
            attachments);
    termStorage = new TermStorage(directory.path(), this::onError);
  }

  /** Recovers from disk and starts the timers. */
  void startNode(List<String> members, StateMachineDriver<?> driver, PeerCaller caller)
      throws IOException {
    CheckedRaftSnapshotStorage snapshots =
        driver.createSnapshotStorage(directory.getSnapshotPath(), caller);
    snapshotStorage = snapshots;
    openStorage(snapshots);
    NodeOptions options =
        new TransportNodeOptions(
            voterChanges.interceptCalls(caller),
            host.executor(),
            () -> voterChanges.computeCatchUpMargin(getLastStoredLogId().getIndex()));
    RaftSettings.configureNode(options, host.config());
    options.setRaftOptions(protocolOptions);
    options.setInitialConf(PeerIds.toConfiguration(members));
    options.setFsm(driver);
    options.setSnapshotUri(directory.getSnapshotPath().toString());
    options.setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
            return log;
          }

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
            return snapshots;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
            return termStorage;
          }
        });
    if (!init(options)) {
      throw new IOException("its snapshot is unreadable or does not match its log");
    }
    snapshots.startScrubbing(new ScrubSchedule(host.config().scrubPeriod()));
  }

  /** Stops the node and waits for its threads, also after a failed start. */
  void stopNode() {
    gate.closeGate();
    if (getOptions() != null) {
      finalTerm = findActiveTerm();
      var stopped = new CompletableFuture<Status>();
      shutdown(stopped::complete);
      stopped.join();
    }
    log.shutdown();
    Optional.ofNullable(snapshotStorage).ifPresent(CheckedRaftSnapshotStorage::shutdown);
  }

  /** See {@link Replica#findShutdownState}. */
  Optional<MemberState> findShutdownState() {
    if (!gate.hasPolled()) {
      return gate.findPreviousShutdownState(); // This run has neither voted nor acknowledged.
    }
    return finalTerm.isPresent() && gate.hasRejoined()
        ? Optional.of(describeLog(finalTerm.getAsLong(), getLastStoredLogId()).build())
        : Optional.empty();
  }

  private OptionalLong findActiveTerm() {
    readLock.lock();
    try {
      return getNodeState().isActive()
          ? OptionalLong.of(termStorage.getTerm())
          : OptionalLong.empty();
    } finally {
      readLock.unlock();
    }
  }

  /** Runs before {@link #init}, because a node that fails to open these cannot be shut down. */
  private void openStorage(CheckedRaftSnapshotStorage snapshots) throws IOException {
    directory.createDirectories();
    termStorage.recoverTerm();
    log.recoverSegments(snapshots.recoverSnapshot(), gate.getRecordedIndex());
  }

  /** Returns whether the node runs and at most {@code maxUnappliedCount} entries are unapplied. */
  boolean hasAppliedLog(long maxUnappliedCount) {
    readLock.lock();
    try {
      return getNodeState().isActive()
          && getLastLogIndex() - getLastAppliedLogIndex() <= maxUnappliedCount;
    } finally {
      readLock.unlock();
    }
  }

  /**
   * Defers reads during joint consensus. SOFAJRaft would confirm its leadership with the new voters
   * alone, although a quorum of the old voters can have elected another leader.
   */
  @Override
  public void handleReadIndexRequest(
      ReadIndexRequest request, RpcResponseClosure<ReadIndexResponse> done) {
    readLock.lock();
    try {
      if (getLastConfiguration().isStable()) {
        super.handleReadIndexRequest(request, done);
      } else {
        done.run(new Status(RaftError.EAGAIN, "the group is in joint consensus"));
      }
    } finally {
      readLock.unlock();
    }
  }

  /**
   * Also supports a candidate with a newer log that this node's configuration does not name.
   * SOFAJRaft refuses it, although an old disk may lack the entry that made it a voter, and no
   * other voter may be left to send that entry.
   */
  @Override
  public Message handlePreVoteRequest(RequestVoteRequest request) {
    Message response = super.handlePreVoteRequest(request);
    var candidateLogId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    if (response instanceof RequestVoteResponse vote
        && !vote.getGranted()
        && request.getTerm() >= vote.getTerm()
        && getLeaderId() == null
        && candidateLogId.compareTo(getLastStoredLogId()) > 0) {
      return vote.toBuilder().setGranted(true).build();
    }
    return response;
  }

  @Override
  public void changePeers(Configuration voters, Closure done) {
    var change =
        new VoterChange(
            Sets.difference(
                Set.copyOf(PeerIds.toNodes(voters.getPeers())),
                Set.copyOf(PeerIds.toNodes(getCurrentConf().getPeers()))),
            getLastStoredLogId().getIndex());
    voterChanges.startChange(change, closure -> super.changePeers(voters, closure), done);
  }

  /** Returns whether no change of voters is in progress. Otherwise it cancels its catch-up. */
  boolean tryEndVoterChange() {
    return voterChanges.tryEndChange();
  }

  /**
   * SOFAJRaft rejects an append that starts before the log, and its leader then only lowers the
   * index. A leader that probed this node during a snapshot load would never reach the log.
   */
  @Override
  public @Nullable Message handleAppendEntriesRequest(
      AppendEntriesRequest request, RpcRequestClosure done) {
    LogId snapshot = snapshotLogId.get();
    long index = request.getPrevLogIndex();
    boolean startsBeforeLog =
        (index > 0 || request.getEntriesCount() > 0)
            && index < snapshot.getIndex()
            && (index < log.getFirstLogIndex() || index > log.getLastLogIndex());
    AppendEntriesRequest append =
        startsBeforeLog ? AppendRequests.skipSnapshotEntries(request, snapshot) : request;
    return super.handleAppendEntriesRequest(
        applyPacer.paceRequest(append, System.nanoTime()), done);
  }

  /**
   * Runs {@code handler} if handling {@code request} waits for no lock and no disk. That is so if
   * it continues this follower's log in the current term.
   */
  boolean tryRunWithoutBlocking(AppendEntriesRequest request, Runnable handler) {
    if (!writeLock.tryLock()) {
      return false;
    }
    try {
      boolean isContinuation =
          getNodeState() == State.STATE_FOLLOWER
              && getLeaderId() != null
              && request.getTerm() == termStorage.getTerm()
              && request.getPrevLogIndex() == getLastLogIndex()
              && request.getPrevLogIndex() >= snapshotLogId.get().getIndex();
      if (isContinuation) {
        handler.run();
      }
      return isContinuation;
    } finally {
      writeLock.unlock();
    }
  }

  /** Replaces the configuration in memory, without the consent of a quorum. */
  void resetVoters(List<String> voters) {
    List<String> otherVoters = Stream.concat(voters.stream(), Stream.of("placeholder")).toList();
    // The lock hides the intermediate configuration.
    writeLock.lock();
    try {
      // SOFAJRaft keeps a joint configuration whose new voters equal the argument.
      for (List<String> nodes : List.of(otherVoters, voters)) {
        Status status = resetPeers(PeerIds.toConfiguration(nodes));
        if (!status.isOk()) {
          throw new UnavailableException(
              "cannot reset the voters of %s to %s: %s".formatted(getGroupId(), voters, status));
        }
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Sets the claim that later calls of {@link #getMemberState} report. */
  void setRebuildReservation(boolean hasRebuildReservation) {
    this.hasRebuildReservation = hasRebuildReservation;
  }

  boolean hasTerm() {
    return termStorage.getTerm() > 0;
  }

  boolean hasEntries() {
    return !log.isEmpty() || snapshotLogId.get().getIndex() > 0;
  }

  boolean isVoter() {
    return getCurrentConf().contains(nodeId.getPeerId());
  }

  /** Returns the term in which this node is the elected leader. It takes no lock. */
  OptionalLong findElectedTerm() {
    // The term is stored before the volatile state becomes that of a leader.
    return isLeader(/* blocking= */ false)
        ? OptionalLong.of(termStorage.getTerm())
        : OptionalLong.empty();
  }

  Duration pollAppendLatency() {
    return log.pollAppendLatency();
  }

  boolean hasStoredEntry(LogId id) {
    LogEntry entry = log.getEntry(id.getIndex());
    return entry != null && entry.getId().equals(id);
  }

  long getSyncedIndex() {
    return log.getSyncedIndex();
  }

  @Override
  public String getName() {
    return host.localNode();
  }

  @Override
  public MemberState getMemberState() {
    readLock.lock();
    try {
      State state = getNodeState();
      if (!state.isActive()) {
        throw new UnavailableException(
            "%s is not running: state=%s".formatted(getGroupId(), state));
      }
      boolean isLeading = state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
      long term = termStorage.getTerm();
      // A leader counts acknowledgements of entries that it has not yet written itself.
      LogId lastLogId = isLeading ? new LogId(getLastLogIndex(), term) : getLastStoredLogId();
      return describeLog(term, lastLogId)
          .setIsLeader(isLeading)
          .setHasPolled(gate.hasPolled())
          .setHasRejoined(gate.hasRejoined())
          .setHasLostEntries(gate.hasLostEntries(lastLogId.getIndex()))
          .setRecordedIndex(gate.getRecordedIndex())
          .setHasRebuildReservation(hasRebuildReservation)
          .build();
    } finally {
      readLock.unlock();
    }
  }

  @Override
  public void adoptTerm(long term) {
    // The request carries the term, and is never granted: its log is older than an empty one.
    handleRequestVoteRequest(
        RequestVoteRequest.newBuilder()
            .setGroupId(getGroupId())
            .setServerId(getServerId().toString())
            .setPeerId(getServerId().toString())
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(-1)
            .setLastLogIndex(-1)
            .build());
  }

  @Override
  public void enableElections() {
    boolean isSoleVoter;
    long term;
    writeLock.lock();
    try {
      setPeerIndex(MEMBER_PEER_INDEX);
      isSoleVoter = isVoter() && getCurrentConf().size() == 1;
      term = termStorage.getTerm();
    } finally {
      writeLock.unlock();
    }
    if (isSoleVoter) {
      startElection(term);
    }
  }

  /**
   * SOFAJRaft elects a sole voter without any message, even during {@link #init}, so the gate
   * cannot stop that election. But it never lets a node campaign whose ID is not in the
   * configuration.
   */
  private void setPeerIndex(int index) {
    verify(getServerId().parse(getServerId().getEndpoint() + ":" + index));
  }

  /** SOFAJRaft uses the ID as a map key, so it must not follow {@link #setPeerIndex}. */
  @Override
  public NodeId getNodeId() {
    return nodeId;
  }

  @Override
  public void startElection(long term) {
    handleTimeoutNowRequest(createElectionRequest(getName(), term), new ResponseClosure(_ -> {}));
  }

  /**
   * Returns a request that makes {@code candidate} campaign, if it is a follower in {@code term}.
   */
  TimeoutNowRequest createElectionRequest(String candidate, long term) {
    return TimeoutNowRequest.newBuilder()
        .setGroupId(getGroupId())
        .setServerId(nodeId.getPeerId().toString())
        .setPeerId(PeerIds.toPeerId(candidate).toString())
        .setTerm(term)
        .build();
  }

  private ConfigurationEntry getLastConfiguration() {
    ConfigurationManager configurations = log.getConfigurations();
    // The lookup returns null if a snapshot truncates the last configuration concurrently.
    return requireNonNullElseGet(
        configurations.getLastConfiguration(), configurations::getSnapshot);
  }

  private LogId getLastStoredLogId() {
    return Comparators.max(log.getLastLogId(), snapshotLogId.get());
  }

  private MemberState.Builder describeLog(long term, LogId lastLogId) {
    ConfigurationEntry configuration = getLastConfiguration();
    MemberState.Builder state =
        MemberState.newBuilder()
            .setTerm(term)
            .setLastLogTerm(lastLogId.getTerm())
            .setLastLogIndex(lastLogId.getIndex())
            .addAllMembers(
                PeerIds.toNodes(
                    configuration.isEmpty()
                        ? getCurrentConf().getPeers()
                        : configuration.listPeers()));
    if (!configuration.isStable()) {
      state
          .addAllOldVoters(PeerIds.toNodes(configuration.getOldConf().getPeers()))
          .addAllNewVoters(PeerIds.toNodes(configuration.getConf().getPeers()));
    }
    return state;
  }
}
