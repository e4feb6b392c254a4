package io.tidemark.replication;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.LossDeclaration;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * This process's member of one Raft group. Thread-safe. Members are identified by node name.
 *
 * <p>Every future completes. It fails with {@link NotLeaderException} if the request definitely had
 * no effect, and with a plain {@link UnavailableException} if its outcome is unknown. Futures
 * complete on Raft's threads, so dependent actions must not block.
 *
 * @param <R> the result of applying one entry
 */
public interface Replica<R> extends AutoCloseable {
  int MAX_ENTRY_BYTES = 16 << 20;

  GroupId getGroup();

  /**
   * Appends {@code data} to the log. Proposals from one thread keep their order. On success the
   * future completes on the apply thread, after this entry and before the next one is applied.
   *
   * <p>The caller bounds the number and size of its outstanding proposals.
   */
  CompletableFuture<R> proposeEntry(ByteString data);

  /**
   * As {@link #proposeEntry}, for one of a steady series of entries. It costs less and commits
   * slightly later, because the slower follower receives it together with the next ones.
   */
  CompletableFuture<R> proposePacedEntry(ByteString data);

  /**
   * As {@link #proposeEntry}, with a file that the entry only names. It blocks until this node and
   * a quorum have downloaded and synced the file. The other members do so before they append the
   * entry. Needs protocol version 4.
   *
   * @throws UnavailableException if the transfer fails; the call then had no effect
   */
  CompletableFuture<R> proposeFileEntry(ByteString data, FileLocation source);

  /**
   * Completes once this leader has applied every entry that was committed before the call. It costs
   * one round of heartbeats and no disk write, and does not depend on clocks.
   */
  CompletableFuture<Void> awaitReadBarrier();

  /** Returns the term in which this replica believes it leads. Never blocks. */
  OptionalLong findLeaderTerm();

  /**
   * Returns the first term after the last leaderless rejoin of this replica or of one that has
   * voted for it since it started, or 0. Only such a rejoin can lose committed entries. Never
   * blocks.
   */
  long getRejoinTerm();

  default boolean isLeader() {
    return findLeaderTerm().isPresent();
  }

  /** Returns the node that this replica believes to be the leader. Never blocks. */
  Optional<String> findLeader();

  /** Returns the voters in the last applied configuration. Never blocks. */
  List<String> getMembers();

  /**
   * On a leader, returns the members (itself included) that answer, may vote and have applied
   * nearly all of the log. On a follower, returns none. Never blocks.
   */
  List<String> listCaughtUpMembers();

  /**
   * On a leader, returns the voters that have not answered for an election timeout. On a follower,
   * returns none. Never blocks.
   */
  List<String> listUnresponsiveMembers();

  /** Returns the members that must answer before this replica can catch up. Never blocks. */
  List<String> listAwaitedMembers();

  /**
   * On a leader, returns how many applied entries the slowest answering follower has yet to apply.
   * On a follower, returns zero. Never blocks.
   */
  long getFollowerLagEntries();

  /** Returns whether a follower is downloading this leader's snapshot. Never blocks. */
  boolean isSendingSnapshot();

  /**
   * Returns the longest local log append that is running or has finished since the previous call.
   * Never blocks.
   */
  Duration pollAppendLatency();

  /**
   * Returns whether this replica may vote, knows a leader and has applied nearly all of its log.
   */
  boolean isCaughtUp();

  /** Returns whether the replica has ever voted or followed a leader. Never blocks. */
  boolean hasTerm();

  /** Returns whether the replica stores a log entry or a snapshot. Never blocks. */
  boolean hasEntries();

  /** Returns a committed entry that this replica has synced. An intact disk never loses it. */
  long getDurableIndex();

  /** Throws {@link UnavailableException} if the replica has failed or is closed. */
  ReplicaStatus getStatus();

  /**
   * Hands leadership to {@code targetNode}, and completes once that node is seen to lead. A {@link
   * #changeMembers} call that still waits for an added node fails.
   */
  CompletableFuture<Void> transferLeadership(String targetNode);

  /**
   * On an elected leader, also one that does not serve yet, returns the followers that answer and
   * are not the cause of its delay: they have applied all that it has. Never blocks.
   */
  List<String> listSuccessors();

  /**
   * On a follower, completes within an election timeout with whether it could collect a majority of
   * votes in time. It changes no Raft state. Never blocks.
   */
  CompletableFuture<Boolean> runTrialElection();

  /**
   * Makes {@code successor} start an election, and ends this replica's term once it has. Unlike a
   * transfer, this needs no lock, disk or apply thread of this replica. The successor can lose the
   * election, which leaves the group without a leader for an election timeout. Never blocks.
   */
  CompletableFuture<Void> forceElection(String successor);

  /**
   * Completes within an election timeout with whether {@code node} runs a replica of the group that
   * accepts entries. Never blocks.
   */
  CompletableFuture<Boolean> probeMember(String node);

  /**
   * Replaces the voters by joint consensus. Each added node must already run a replica of the
   * group, and is caught up before the change takes effect. A leader that is not in {@code members}
   * steps down.
   */
  CompletableFuture<Void> changeMembers(List<String> members);

  /**
   * Makes a change of members fail within two election timeouts, if an added node is still catching
   * up.
   */
  void cancelCatchUp();

  /**
   * The operator's override for members that will never return. If the group cannot elect a leader
   * without them, the replica stops waiting for their answers, and if the remaining voters are no
   * quorum, the survivors become the voters. Call it on every survivor until the group has a
   * leader. It blocks, and throws {@link UnavailableException} while a survivor does not answer.
   *
   * @param lossRiskListener receives the reason first, if a committed entry may be lost. If it
   *     throws, the call has no effect.
   */
  void continueAfterLoss(LossDeclaration loss, Consumer<String> lossRiskListener);

  /**
   * After {@link #close}, returns a term and a last entry that cover every vote and acknowledgement
   * of this replica. Empty if it was catching up, had failed, or was polling without such a state
   * from its previous run.
   */
  Optional<MemberState> findShutdownState();

  /** Saves a snapshot now and truncates the log. This also happens as the log grows. */
  CompletableFuture<Void> saveSnapshot();

  /** Stops the replica and keeps its files. The state machine receives no call afterward. */
  @Override
  void close();
}
