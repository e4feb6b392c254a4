package io.tidemark.simulation.backup;

import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import io.tidemark.simulation.environment.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Elects owners. A deposed owner carries on for a while, as if it had been paused. */
public final class Coordinators {
  /** With a wrong location, the storage URL leads the owner to an outdated copy. */
  record Term(Owner owner, boolean hasWrongLocation, Map<IncarnationId, SimulatedDriver> drivers) {}

  private final Environment environment;
  private final Cluster cluster;
  private final Tasks tasks;
  private final List<Term> terms = new ArrayList<>();
  private final Map<String, Agent> agents = new HashMap<>();
  private long lastEpoch;

  public Coordinators(Environment environment, Cluster cluster, Tasks tasks) {
    this.environment = environment;
    this.cluster = cluster;
    this.tasks = tasks;
    electOwner();
    environment.scheduleRepeatedly(1000, this::injectFaults);
    environment.scheduleRepeatedly(400, () -> advanceTasks(environment.drawElement(terms)));
  }

  void registerAgent(Agent agent) {
    agents.put(agent.getNode(), agent);
  }

  /** Sends uploads to their incarnation's owners, and sometimes to those of other incarnations. */
  void broadcastUploads(IncarnationId uploadIncarnation, RunUploads uploads) {
    boolean isMisrouted = environment.drawFault(Fault.MISROUTED_REPORT);
    for (Term term : terms) {
      term.drivers()
          .forEach(
              (incarnation, driver) -> {
                if (isMisrouted || incarnation.equals(uploadIncarnation)) {
                  driver.sendUploads(uploads);
                }
              });
    }
  }

  void sendFeedback(String node, UploadFeedback feedback) {
    new Network(environment).sendMessage(() -> agents.get(node).applyFeedback(feedback));
  }

  boolean isElected(Owner owner) {
    return terms.getLast().owner().equals(owner);
  }

  /** An owner in a wrong location resigns after a few seconds. */
  private void injectFaults() {
    if (environment.drawFault(Fault.OWNER_CHANGE)
        || (terms.getLast().hasWrongLocation() && environment.drawChance(0.5))) {
      Term deposed = terms.getLast();
      environment.scheduleWithin(
          Network.MAX_DELAY_MILLIS,
          () -> {
            terms.remove(deposed);
            deposed.drivers().values().forEach(SimulatedDriver::closeDriver);
          });
      electOwner();
    }
  }

  private void electOwner() {
    var owner = new Owner("coordinator-" + environment.drawInt(2), ++lastEpoch);
    terms.add(
        new Term(owner, environment.drawFault(Fault.WRONG_OWNER_LOCATION), new LinkedHashMap<>()));
  }

  private void advanceTasks(Term term) {
    RegistryState registry = tasks.getRegistry();
    Map<IncarnationId, SimulatedDriver> endedDrivers =
        Maps.filterKeys(term.drivers(), incarnation -> registry.findTask(incarnation).isEmpty());
    endedDrivers.values().forEach(SimulatedDriver::closeDriver);
    endedDrivers.clear();
    for (TaskRecord task : registry.tasks()) {
      term.drivers()
          .computeIfAbsent(
              task.getIncarnation(),
              _ -> new SimulatedDriver(environment, cluster, tasks, this, task, term))
          .updateTask(task);
    }
  }
}
