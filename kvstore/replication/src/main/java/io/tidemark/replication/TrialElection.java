package io.tidemark.replication;

import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.transport.PeerCaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Performs the calls and disk syncs of an election without changing a term or a vote. An election
 * that takes longer than the election timeout repeats until the slow members recover, and the
 * previous leader cannot resume its term. Thread-safe. See journal/slow-nodes.md.
 */
final class TrialElection {
  /** A candidate saves its term and vote together. SOFAJRaft's voter saves them separately. */
  private static final int CANDIDATE_SAVE_COUNT = 1;

  private static final int VOTER_SAVE_COUNT = 2;

  private static final GetMemberStateRequest VOTE_REQUEST =
      GetMemberStateRequest.newBuilder().setIsTrialVote(true).build();

  private final HostContext host;
  private final RaftNode node;
  private final PeerCaller caller;
  private final Path votePath;
  private final Duration timeout;

  /** Keeps repeated trials from accumulating threads on a stalled disk or Raft lock. */
  private final Semaphore votePermit = new Semaphore(1);

  TrialElection(HostContext host, RaftNode node, PeerCaller caller, ReplicaDirectory directory) {
    this.host = host;
    this.node = node;
    this.caller = caller;
    votePath = directory.path().resolve("trial_vote");
    // The last quarter is a margin for a real election that is slower than its trial.
    timeout = host.config().electionTimeout().multipliedBy(3).dividedBy(4);
  }

  /** Completes with whether this replica and a majority of {@code members} voted in time. */
  CompletableFuture<Boolean> collectVotes(List<String> members) {
    var result = new CompletableFuture<Boolean>();
    var _ =
        CompletableFuture.runAsync(() -> saveVote(CANDIDATE_SAVE_COUNT), host.executor())
            .thenRun(() -> requestVotes(members, result));
    return result.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Answers another member's trial. Blocks for as long as a real vote would. */
  MemberState castVote() {
    return saveVote(VOTER_SAVE_COUNT);
  }

  private void requestVotes(List<String> members, CompletableFuture<Boolean> result) {
    var voteCount = new AtomicInteger(1);
    for (String member : members) {
      if (member.equals(host.localNode())) {
        continue;
      }
      var _ =
          caller
              .callPeer(member, VOTE_REQUEST, timeout)
              .thenAccept(
                  response -> {
                    if (response instanceof MemberState voter
                        && voter.getHasPolled()
                        && voteCount.incrementAndGet() > members.size() / 2) {
                      result.complete(true);
                    }
                  });
    }
  }

  private MemberState saveVote(int saveCount) {
    if (!votePermit.tryAcquire()) {
      throw new UnavailableException("the previous trial vote has not finished: " + votePath);
    }
    try {
      MemberState state = node.getMemberState();
      for (int index = 0; index < saveCount; index++) {
        new ProtoBufFile(votePath.toString()).save(state, /* sync= */ true);
      }
      return state;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + votePath, e);
    } finally {
      votePermit.release();
    }
  }
}
