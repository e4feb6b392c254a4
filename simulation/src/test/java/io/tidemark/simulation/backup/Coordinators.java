package io.tidemark.simulation.backup;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import io.tidemark.simulation.environment.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Elects owners. A deposed owner carries on for a while, as if it had been paused. */
public final class Coordinators {
  private record Term(Owner owner, Map<IncarnationId, TaskOwner> taskOwners) {}

  private final Environment environment;
  private final Cluster cluster;
  private final Tasks tasks;
  private final List<Term> terms = new ArrayList<>();
  private long lastEpoch;

  public Coordinators(Environment environment, Cluster cluster, Tasks tasks) {
    this.environment = environment;
    this.cluster = cluster;
    this.tasks = tasks;
    electOwner();
    environment.scheduleRepeatedly(1000, this::injectFaults);
    environment.scheduleRepeatedly(400, () -> advanceTasks(environment.drawElement(terms)));
  }

  /** Sends a report to its incarnation's owners, and sometimes to those of other incarnations. */
  void broadcastReport(FlushReport report) {
    boolean isMisrouted = environment.drawFault(Fault.MISROUTED_REPORT);
    for (Term term : terms) {
      term.taskOwners()
          .forEach(
              (incarnation, taskOwner) -> {
                if (isMisrouted || incarnation.equals(report.incarnation())) {
                  taskOwner.sendReport(report);
                }
              });
    }
  }

  private void injectFaults() {
    if (environment.drawFault(Fault.OWNER_CHANGE)) {
      Term deposed = terms.getLast();
      environment.scheduleWithin(Network.MAX_DELAY_MILLIS, () -> terms.remove(deposed));
      electOwner();
    }
  }

  private void electOwner() {
    var owner = new Owner("coordinator-" + environment.drawInt(2), ++lastEpoch);
    terms.add(new Term(owner, new LinkedHashMap<>()));
  }

  private void advanceTasks(Term term) {
    RegistryState registry = tasks.getRegistry();
    term.taskOwners().keySet().removeIf(incarnation -> registry.findTask(incarnation).isEmpty());
    for (TaskRecord task : registry.tasks()) {
      TaskOwner taskOwner =
          term.taskOwners()
              .computeIfAbsent(
                  task.getIncarnation(),
                  _ -> new TaskOwner(environment, cluster, tasks.getBackup(task), term.owner()));
      taskOwner.advanceTask(task);
      if (taskOwner.hasStoredRemoval()) {
        tasks.finishRemoval(task);
      }
    }
  }
}
