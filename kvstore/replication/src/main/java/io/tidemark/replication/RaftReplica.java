package io.tidemark.replication;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.ZeroByteStringHelper;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.api.proto.ReadChunkRequest;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.log.AttachmentFiles;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.LossDeclaration;
import io.tidemark.replication.rejoin.RejoinGate;
import io.tidemark.replication.rejoin.RejoinPoller;
import io.tidemark.replication.rejoin.RejoinRecords;
import io.tidemark.replication.staging.FileEntry;
import io.tidemark.replication.transport.RequestHandler;
import io.tidemark.runtime.rpc.EventLoops;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a Raft node to its state machine, transport and rejoin gate. */
final class RaftReplica<R> implements Replica<R>, StateMachineDriver.Observer {
  private static final Logger logger = LoggerFactory.getLogger(RaftReplica.class);
  private static final int READ_RETRY_DELAY_MILLIS = 2;

  private final HostContext host;
  private final GroupId group;
  private final Runnable closeListener;
  private final RejoinGate gate;
  private final StateMachineDriver<R> driver;
  private final FollowerTracker followers;
  private final RaftSnapshotTrigger snapshotTrigger;
  private final RaftNode node;
  private final AttachmentFiles attachments;
  private final ReplicaListener listener;
  private final AppendBatcher caller;
  private final TrialElection trialElection;
  private final OverrideExecutor lossOverride;
  private final Thread pollThread;
  private final RequestTracker requests;

  /** The last term that a forced election ended. A stalled Raft node learns of that late. */
  private final AtomicLong endedTerm = new AtomicLong();

  private boolean isClosed;
  private volatile List<String> members;

  RaftReplica(
      HostContext host,
      GroupId group,
      ReplicaDirectory directory,
      List<String> members,
      RejoinRecords records,
      ReplicatedStateMachine<R> stateMachine,
      ReplicaListener listener,
      Runnable closeListener) {
    checkMembers(members);
    this.host = host;
    this.group = group;
    this.members = List.copyOf(members);
    this.closeListener = closeListener;
    gate = new RejoinGate(host.localNode(), members, records, listener::prepareLeaderlessRejoin);
    this.listener = listener;
    attachments =
        new AttachmentFiles(
            directory.getLogPath(),
            stateMachine::locateAttachment,
            listener::onFailure,
            host.transfers().getStagingArea()::linkFile);
    driver = new StateMachineDriver<>(host, group, stateMachine, attachments, listener, this);
    followers = new FollowerTracker(driver::getAppliedIndex, host.config().electionTimeout());
    snapshotTrigger =
        new RaftSnapshotTrigger(host.config().snapshotLogBytes(), this::hasLaggingFollower);
    node = new RaftNode(host, group, directory, attachments, gate, driver::getSnapshotLogId);
    requests =
        new RequestTracker(
            group, () -> findLeader().filter(leader -> !leader.equals(host.localNode())));
    caller =
        new AppendBatcher(
            new OutgoingRequests(
                group, host.streams(), gate, followers, host.config().electionTimeout()),
            this::getMembers,
            EventLoops.getTimer());
    trialElection = new TrialElection(host, node, caller, directory);
    lossOverride = new OverrideExecutor(group, node, gate, caller, host.config().electionTimeout());
    var poll =
        new RejoinPoller(
            group, members, node, gate, records, caller, host.config().electionTimeout());
    pollThread = Thread.ofVirtual().name("rejoin-" + group).unstarted(() -> runPoll(poll));
  }

  /** Recovers from disk, and returns the handler for requests from peers. */
  RequestHandler startReplica() throws IOException {
    node.startNode(members, driver, caller);
    onGroupChanged();
    pollThread.start();
    return new IncomingRequests(
        node,
        gate,
        trialElection,
        driver::getAppliedIndex,
        new AttachmentGate(
            group, host.transfers().getStagingArea(), attachments, driver::getSnapshotLogId),
        new CatchUpBudget(RaftSettings.computeCatchUpBytes(host.config())),
        host.executor());
  }

  void setRebuildReservation(boolean hasRebuildReservation) {
    node.setRebuildReservation(hasRebuildReservation);
  }

  @Override
  public GroupId getGroup() {
    return group;
  }

  @Override
  public CompletableFuture<R> proposeEntry(ByteString data) {
    return submitProposal(data, /* isPaced= */ false);
  }

  @Override
  public CompletableFuture<R> proposePacedEntry(ByteString data) {
    return submitProposal(data, /* isPaced= */ true);
  }

  private CompletableFuture<R> submitProposal(ByteString data, boolean isPaced) {
    return requests.submitRequest(
        result -> {
          if (data.size() > MAX_ENTRY_BYTES) {
            throw new InvalidInputException(
                "a Raft entry of %d bytes exceeds the limit of %d bytes"
                    .formatted(data.size(), MAX_ENTRY_BYTES));
          }
          ByteBuffer buffer = ByteBuffer.wrap(ZeroByteStringHelper.getByteArray(data));
          long term = getLeaderTerm();
          caller.recordProposal(result, isPaced);
          node.apply(new Task(buffer, new Proposal<>(result, requests::toException), term));
        });
  }

  @Override
  public CompletableFuture<R> proposeFileEntry(ByteString data, FileLocation source) {
    long term = getLeaderTerm();
    host.transfers().copyToQuorum(source, members);
    if (getLeaderTerm() != term) {
      throw requests.createNotLeaderException(); // The data can depend on the term.
    }
    if (!host.transfers().getStagingArea().tryClaimFiles(List.of(source.getFile()))) {
      throw new UnavailableException("another entry has taken file " + source.getFile().getName());
    }
    return proposeEntry(new FileEntry(source.getFile(), data).encodeEntry());
  }

  /**
   * Returns the attachment that a follower downloads. A download whose checksum was wrong starts
   * again at offset 0, so damage that would stall the follower forever is found there.
   */
  Optional<Path> findAttachment(ReadChunkRequest request) {
    FileLocation source = request.getSource();
    var id = new LogId(source.getEntry().getIndex(), source.getEntry().getTerm());
    boolean wasLogged = node.hasStoredEntry(id);
    try {
      if (request.getOffset() == 0 || !attachments.hasFile(id)) {
        attachments.verifyFile(id, source.getFile());
      }
      return Optional.of(attachments.getPath(id));
    } catch (IOException e) {
      // The log links a file before it stores the entry, and deletes it afterward.
      if (wasLogged && node.hasStoredEntry(id) && DamagedFileException.isCauseOf(e)) {
        listener.onFailure(e);
      }
      return Optional.empty();
    }
  }

  @Override
  public boolean hasStoredEntry(LogId id) {
    return node.hasStoredEntry(id);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return requests.submitRequest(this::requestReadIndex);
  }

  /** A joint configuration ends within a commit, or else the leader steps down. */
  private void requestReadIndex(CompletableFuture<Void> result) {
    getLeaderTerm();
    node.readIndex(new byte[0], requests.createReadClosure(result, () -> retryReadIndex(result)));
  }

  private void retryReadIndex(CompletableFuture<Void> result) {
    var _ =
        CompletableFuture.runAsync(
                () -> requestReadIndex(result),
                CompletableFuture.delayedExecutor(READ_RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS))
            .exceptionally(
                _ -> {
                  result.completeExceptionally(requests.createNotLeaderException());
                  return null;
                });
  }

  @Override
  public OptionalLong findLeaderTerm() {
    // The driver alone would keep claiming an old term while its apply thread is stalled.
    OptionalLong term = driver.findLeaderTerm();
    return term.equals(findElectedTerm()) ? term : OptionalLong.empty();
  }

  @Override
  public long getRejoinTerm() {
    return gate.getRejoinTerm();
  }

  @Override
  public Optional<String> findLeader() {
    return driver.findLeader().filter(leader -> !leader.equals(host.localNode()) || isLeader());
  }

  @Override
  public List<String> getMembers() {
    return members;
  }

  @Override
  public boolean isCaughtUp() {
    return gate.hasRejoined()
        && findLeader().isPresent()
        && node.isVoter()
        && node.hasAppliedLog(FollowerTracker.MAX_CAUGHT_UP_LAG_ENTRIES);
  }

  @Override
  public Duration pollAppendLatency() {
    return node.pollAppendLatency();
  }

  @Override
  public boolean hasTerm() {
    return node.hasTerm();
  }

  @Override
  public boolean hasEntries() {
    return node.hasEntries();
  }

  @Override
  public long getDurableIndex() {
    return Math.min(driver.getAppliedIndex(), node.getSyncedIndex());
  }

  @Override
  public ReplicaStatus getStatus() {
    return new ReplicaStatus(
        node.getMemberState().getTerm(),
        findLeader().orElse(null),
        members,
        driver.getAppliedIndex(),
        !gate.hasRejoined(),
        gate.listAwaitedMembers(),
        listCaughtUpMembers());
  }

  @Override
  public List<String> listCaughtUpMembers() {
    return isLeader()
        ? members.stream()
            .filter(member -> member.equals(host.localNode()) || followers.isCaughtUp(member))
            .toList()
        : List.of();
  }

  @Override
  public List<String> listUnresponsiveMembers() {
    return isLeader()
        ? members.stream()
            .filter(member -> !member.equals(host.localNode()) && followers.isUnresponsive(member))
            .toList()
        : List.of();
  }

  @Override
  public List<String> listAwaitedMembers() {
    return gate.listAwaitedMembers();
  }

  @Override
  public CompletableFuture<Void> transferLeadership(String targetNode) {
    var transfer = new LeadershipTransfer(this, node, followers, host.config().electionTimeout());
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(
            () -> transfer.transferTo(targetNode), Thread::startVirtualThread);
    caller.suspendBatching(result); // The group refuses writes until the target has every entry.
    return result;
  }

  @Override
  public List<String> listSuccessors() {
    OptionalLong term = findElectedTerm();
    // Until a leader serves, an equal index can mean that it is waiting for its first commit.
    long index = driver.getAppliedIndex() + (isLeader() ? 0 : 1);
    return term.isPresent()
        ? followers.listFollowersAt(term.getAsLong(), index).stream()
            .filter(members::contains)
            .toList()
        : List.of();
  }

  @Override
  public CompletableFuture<Boolean> runTrialElection() {
    return trialElection.collectVotes(members);
  }

  @Override
  public CompletableFuture<Void> forceElection(String successor) {
    OptionalLong electedTerm = findElectedTerm();
    if (electedTerm.isEmpty()) {
      return CompletableFuture.failedFuture(requests.createNotLeaderException());
    }
    long term = electedTerm.getAsLong();
    return caller
        .callPeer(
            successor, node.createElectionRequest(successor, term), host.config().electionTimeout())
        .thenAccept(
            response -> {
              if (!(response instanceof TimeoutNowResponse answer && answer.getSuccess())) {
                throw new UnavailableException(
                    "node %s refused to start an election in group %s".formatted(successor, group));
              }
              endedTerm.accumulateAndGet(term, Math::max);
              // Raft must step down even if the successor fails before it asks for a vote.
              host.executor().execute(() -> node.adoptTerm(answer.getTerm()));
            });
  }

  @Override
  public CompletableFuture<Boolean> probeMember(String member) {
    return caller
        .callPeer(
            member, GetMemberStateRequest.getDefaultInstance(), host.config().electionTimeout())
        .handle((response, _) -> response instanceof MemberState state && state.getHasPolled());
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<String> newMembers) {
    return requests.submitRequest(
        result -> {
          checkMembers(newMembers);
          node.changePeers(PeerIds.toConfiguration(newMembers), requests.createClosure(result));
        });
  }

  @Override
  public void cancelCatchUp() {
    var _ = node.tryEndVoterChange();
  }

  @Override
  public void continueAfterLoss(LossDeclaration loss, Consumer<String> lossRiskListener) {
    lossOverride.applyOverride(loss, lossRiskListener);
  }

  @Override
  public synchronized Optional<MemberState> findShutdownState() {
    return node.findShutdownState();
  }

  @Override
  public CompletableFuture<Void> saveSnapshot() {
    return requests.submitRequest(result -> node.snapshot(requests.createClosure(result)));
  }

  @Override
  public boolean isSendingSnapshot() {
    return isLeader() && followers.hasInstallingFollower();
  }

  @Override
  public long getFollowerLagEntries() {
    return isLeader()
        ? Math.max(0, driver.getAppliedIndex() - followers.getMinimumAppliedIndex())
        : 0;
  }

  /**
   * A snapshot truncates the log up to the previous snapshot. With large entries, a follower that
   * is only a few entries behind can still need that part.
   */
  private boolean hasLaggingFollower() {
    return followers.hasLaggingFollower()
        || followers.getMinimumAppliedIndex() < driver.getSnapshotLogId().getIndex();
  }

  @Override
  public void onEntryApplied(int byteCount) {
    if (snapshotTrigger.recordEntry(byteCount)) {
      // Requesting a snapshot enqueues a task for the apply thread, which must not wait for itself.
      host.executor().execute(this::requestSnapshot);
    }
  }

  @Override
  public void onGroupChanged() {
    Optional.ofNullable(node.getCurrentConf())
        .ifPresent(configuration -> members = PeerIds.toNodes(configuration.getPeers()));
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    pollThread.interrupt();
    joinUninterruptibly(pollThread);
    requests.closeRequests(node::stopNode);
    closeListener.run();
  }

  private synchronized void requestSnapshot() {
    if (isClosed) {
      return;
    }
    driver.prepareSnapshot();
    node.snapshot(
        status -> {
          snapshotTrigger.finishSnapshot();
          if (!status.isOk()) {
            logger.warn("Group {} skipped a snapshot: {}", group, status);
          }
        });
  }

  private static void runPoll(RejoinPoller poll) {
    RaftMetrics.REJOINING_REPLICAS.inc();
    poll.run();
    RaftMetrics.REJOINING_REPLICAS.dec();
  }

  private OptionalLong findElectedTerm() {
    OptionalLong term = node.findElectedTerm();
    return term.isPresent() && term.getAsLong() > endedTerm.get() ? term : OptionalLong.empty();
  }

  private long getLeaderTerm() {
    return findLeaderTerm().orElseThrow(requests::createNotLeaderException);
  }

  private static void checkMembers(List<String> members) {
    members.forEach(member -> Names.checkName("member", member));
    if (members.isEmpty() || Set.copyOf(members).size() < members.size()) {
      throw new InvalidInputException("members must be distinct and not empty: " + members);
    }
  }
}
