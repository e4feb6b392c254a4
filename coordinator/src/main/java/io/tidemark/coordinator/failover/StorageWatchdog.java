package io.tidemark.coordinator.failover;

import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.election.Term;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the term of an owner that is cut off from backup storage while a standby is not. */
public record StorageWatchdog(CoordinatorContext context, Term term) {

  private static final Logger logger = LoggerFactory.getLogger(StorageWatchdog.class);

  /**
   * Resigns if a standby can write every checkpoint that the owner can, and at least one more. A
   * shared outage therefore causes no failover, nor does a standby that would stall another task.
   */
  public void resignIfCutOff() throws InterruptedException {
    for (Standby standby : Standby.listStandbys(context)) {
      if (canWriteMoreTasks(standby)) {
        logger.warn(
            "Resigning: {} can write a checkpoint that this coordinator cannot", standby.name());
        term.resignLeadership();
        return;
      }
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
}
