package io.tidemark.coordinator.failover;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import io.tidemark.api.IncarnationId;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.subscription.SubscriptionSet;
import io.tidemark.metadata.election.Term;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the term of an owner that is cut off from backup storage, or from a group's leader, while a
 * standby is not. One instance serves all terms of a process. Thread-safe.
 */
public final class OwnerWatchdog {
  private static final Logger logger = LoggerFactory.getLogger(OwnerWatchdog.class);

  /** After a restart or a pause, a node may answer a standby this much earlier than the owner. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  /**
   * An overloaded owner looks cut off, and so would each successor. Within this interval the first
   * owner is elected again, which ends the rotation.
   */
  private static final Duration MIN_RESIGNATION_INTERVAL = Duration.ofSeconds(30);

  private final CoordinatorContext context;
  private final Ticker ticker;
  private long earliestResignationNanos;

  public OwnerWatchdog(CoordinatorContext context, Ticker ticker) {
    this.context = context;
    this.ticker = ticker;
    earliestResignationNanos = ticker.read();
  }

  /** Prevents resignations for at least {@code delay}. */
  public synchronized void postponeResignations(Duration delay) {
    earliestResignationNanos = Math.max(earliestResignationNanos, ticker.read() + delay.toNanos());
  }

  /**
   * Resigns if a standby can write every checkpoint that the owner can, and at least one more. A
   * shared outage therefore causes no failover, nor does a standby that would stall another task.
   */
  public void resignIfCutOffFromStorage(Term term) throws InterruptedException {
    for (Standby standby : Standby.listStandbys(context)) {
      if (canWriteMoreTasks(standby)) {
        resignUnlessThrottled(
            term, standby.name() + " can write a checkpoint that this coordinator cannot");
        return;
      }
    }
  }

  /**
   * Resigns if more leaders upload to the storage location of a standby than to the owner's.
   * Otherwise the nodes whose objects are missing hand off their groups.
   */
  public void resignIfInAnotherLocation(Term term, MissingObjects missing) {
    if (missing.objectNames().size() <= missing.foundLeaderCount()) {
      return;
    }
    for (Standby standby : Standby.listStandbys(context)) {
      int objectCount = standby.countObjects(missing.incarnation(), missing.objectNames());
      if (objectCount > missing.foundLeaderCount()) {
        resignUnlessThrottled(
            term,
            "%s finds the uploads of %d nodes that this coordinator's storage location lacks"
                .formatted(standby.name(), objectCount));
        return;
      }
    }
  }

  /**
   * Resigns if a standby reaches a leader that is silent in {@code subscriptions}, and also every
   * leader and checkpoint that the owner reaches. A dead node therefore causes no failover, nor
   * does a node without groups or a standby that would stall elsewhere.
   */
  public void resignIfCutOffFromLeader(Term term, SubscriptionSet subscriptions)
      throws InterruptedException {
    for (Standby standby : Standby.listStandbys(context)) {
      Set<String> leaders = listGainedLeaders(standby, subscriptions);
      if (!leaders.isEmpty()) {
        resignUnlessThrottled(
            term,
            "%s reaches %s, and this coordinator does not".formatted(standby.name(), leaders));
        return;
      }
    }
  }

  private synchronized void resignUnlessThrottled(Term term, String reason) {
    if (ticker.read() >= earliestResignationNanos) {
      postponeResignations(MIN_RESIGNATION_INTERVAL);
      logger.warn("Resigning: {}", reason);
      term.resignLeadership();
    }
  }

  private boolean canWriteMoreTasks(Standby standby) throws InterruptedException {
    Set<String> standbyTasks = standby.listWritableTasks();
    if (standbyTasks.isEmpty()) {
      return false;
    }
    // The owner probes last, so that the end of a shared outage does not favor the standby.
    List<String> ownerTasks = StorageProbeService.probeTasks(context).getIncarnationsList();
    return standbyTasks.size() > ownerTasks.size() && standbyTasks.containsAll(ownerTasks);
  }

  /**
   * Returns the leaders that only {@code standby} reaches, or none if a failover loses anything.
   */
  private Set<String> listGainedLeaders(Standby standby, SubscriptionSet subscriptions)
      throws InterruptedException {
    IncarnationId incarnation = subscriptions.getIncarnation();
    Set<String> candidates =
        standby.listReachableLeaders(incarnation, subscriptions.listSilentNodes());
    if (candidates.isEmpty()) {
      return Set.of();
    }
    Thread.sleep(RECONNECT_DELAY);
    Set<String> ownerLeaders = subscriptions.listConnectedLeaders();
    boolean losesNothing =
        standby.listReachableLeaders(incarnation, ownerLeaders).containsAll(ownerLeaders)
            && standby
                .listWritableTasks()
                .containsAll(StorageProbeService.probeTasks(context).getIncarnationsList());
    return losesNothing ? Sets.intersection(candidates, subscriptions.listSilentNodes()) : Set.of();
  }
}
