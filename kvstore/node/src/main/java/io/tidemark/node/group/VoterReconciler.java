package io.tidemark.node.group;

import com.google.common.base.Stopwatch;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.Replica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Demotes a silent voter of a led group to a learner, and promotes a learner that answers. A
 * learner is a replica in the group table that the Raft configuration does not name. It keeps its
 * disk, and no restarted replica waits for it. Only one thread at a time may act on one group.
 */
final class VoterReconciler {
  private static final Logger logger = LoggerFactory.getLogger(VoterReconciler.class);

  /** With fewer, an entry would be committed on one disk. */
  private static final int MIN_VOTER_COUNT = 2;

  private static final int DEMOTION_DELAY_ELECTION_TIMEOUTS = 2;

  private final MetadataClient metadata;
  private final Duration checkInterval;
  private final Duration demotionDelay;

  /** How long each voter has been silent without a shutdown record. */
  private final Map<GroupId, Map<String, Stopwatch>> unresponsiveTimes = new ConcurrentHashMap<>();

  VoterReconciler(MetadataClient metadata, Duration electionTimeout) {
    this.metadata = metadata;
    checkInterval = electionTimeout;
    demotionDelay = electionTimeout.multipliedBy(DEMOTION_DELAY_ELECTION_TIMEOUTS);
  }

  /** Makes at most one change, and blocks until it has committed. */
  void reconcileVoters(Replica<?> replica, GroupAssignment cachedAssignment) {
    Optional<String> unresponsiveVoter = findVoterToDemote(replica);
    if (unresponsiveVoter.isPresent()) {
      demoteVoter(replica, unresponsiveVoter.get());
    } else if (replica.isLeader() && replica.getMembers().size() < GroupAssignment.REPLICA_COUNT) {
      // Beside a full set of voters, a learner is a former member that a rebuilt table lists.
      listLearners(replica, cachedAssignment).stream()
          .filter(learner -> replica.probeMember(learner).join())
          .findFirst()
          .ifPresent(learner -> promoteLearner(replica, learner));
    }
  }

  /**
   * Changes the voters, and blocks until that has committed. Raft allows one change at a time, so
   * it gives up the catch-up of an added node, which can take hours, if a voter must be demoted
   * first.
   */
  void changeVoters(Replica<?> replica, List<String> voters) {
    CompletableFuture<Void> change = replica.changeMembers(voters);
    while (!change
        .thenApply(_ -> true)
        .completeOnTimeout(false, checkInterval.toNanos(), TimeUnit.NANOSECONDS)
        .join()) {
      try {
        if (findVoterToDemote(replica).isPresent()) {
          replica.cancelCatchUp();
        }
      } catch (UnavailableException e) {
        logger.info("Group {} will check its voters again: {}", replica.getGroup(), e.getMessage());
      }
    }
  }

  /** Returns the voters after the change of {@code assignment}, which no learner must hold up. */
  List<String> listTargetVoters(Replica<?> replica, GroupAssignment assignment) {
    List<String> learners = listLearners(replica, assignment);
    List<String> voters =
        assignment.listTargetMembers().stream().filter(node -> !learners.contains(node)).toList();
    return voters.size() >= MIN_VOTER_COUNT ? voters : assignment.listTargetMembers();
  }

  /**
   * A member with a shutdown record stays a voter. Its record answers for it, and if another voter
   * dies, the group can elect a leader as soon as it returns.
   */
  private Optional<String> findVoterToDemote(Replica<?> replica) {
    List<String> unresponsiveVoters = replica.listUnresponsiveMembers();
    Map<String, Stopwatch> times =
        unresponsiveTimes.computeIfAbsent(replica.getGroup(), _ -> new HashMap<>());
    times.keySet().retainAll(unresponsiveVoters);
    for (String voter : unresponsiveVoters) {
      Stopwatch unresponsiveTime = times.computeIfAbsent(voter, _ -> Stopwatch.createStarted());
      if (StoreMetadata.of(metadata)
          .getShutdownRecords()
          .readRecord(voter, replica.getGroup())
          .isPresent()) {
        times.remove(voter);
      } else if (unresponsiveTime.elapsed().compareTo(demotionDelay) >= 0
          && replica.listCaughtUpMembers().size() >= MIN_VOTER_COUNT) {
        return Optional.of(voter);
      }
    }
    return Optional.empty();
  }

  private static void demoteVoter(Replica<?> replica, String voter) {
    List<String> remainingVoters =
        replica.getMembers().stream().filter(member -> !member.equals(voter)).toList();
    if (remainingVoters.size() >= MIN_VOTER_COUNT) {
      replica.changeMembers(remainingVoters).join();
      logger.warn("Group {} demoted the silent node {} to a learner", replica.getGroup(), voter);
    }
  }

  private void promoteLearner(Replica<?> replica, String learner) {
    // A cached table can still name a node that has left the group.
    GroupAssignment assignment =
        StoreMetadata.of(metadata)
            .getGroupTable()
            .readValue()
            .findGroup(replica.getGroup())
            .orElseThrow();
    if (!listLearners(replica, assignment).contains(learner)) {
      return;
    }
    try {
      replica
          .changeMembers(Stream.concat(replica.getMembers().stream(), Stream.of(learner)).toList())
          .join();
      logger.info("Group {} promoted the learner {} to a voter", replica.getGroup(), learner);
    } catch (CompletionException e) {
      // A learner that cannot catch up must not keep the group from its other changes.
      logger.info(
          "Group {} cannot promote {} yet: {}", replica.getGroup(), learner, e.getMessage());
    }
  }

  /** Omits a node that is joining or departing, because the change itself decides about it. */
  private static List<String> listLearners(Replica<?> replica, GroupAssignment assignment) {
    return assignment.listTargetMembers().stream()
        .filter(node -> !replica.getMembers().contains(node))
        .filter(
            node -> assignment.change() == null || !node.equals(assignment.change().joiningNode()))
        .toList();
  }
}
