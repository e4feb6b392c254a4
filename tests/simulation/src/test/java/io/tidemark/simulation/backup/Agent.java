package io.tidemark.simulation.backup;

import io.tidemark.agent.flush.Segment;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Replica;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import io.tidemark.simulation.environment.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The backup agent of one node. It acts on a copy of the registry that may be out of date. */
public final class Agent {
  private static final int MAX_OUTAGE_MILLIS = 12_000;

  private final Environment environment;
  private final Network network;
  private final Cluster cluster;
  private final Tasks tasks;
  private final Coordinators coordinators;
  private final String node;
  private final Map<IncarnationId, AgentRun> runs = new LinkedHashMap<>();
  private RegistryState registry = RegistryState.EMPTY;
  private long outageEndMillis;
  private long wrongLocationEndMillis;

  public Agent(
      Environment environment,
      Cluster cluster,
      Tasks tasks,
      Coordinators coordinators,
      String node) {
    this.environment = environment;
    this.network = new Network(environment);
    this.cluster = cluster;
    this.tasks = tasks;
    this.coordinators = coordinators;
    this.node = node;
  }

  public void scheduleWork() {
    coordinators.registerAgent(this);
    environment.scheduleRepeatedly(1000, this::injectFaults);
    environment.scheduleRepeatedly(1500, () -> registry = tasks.getRegistry());
    environment.scheduleRepeatedly(1000, this::flushTasks);
  }

  String getNode() {
    return node;
  }

  /** Makes one attempt. The callback gets the sequence of the segment, or empty after a timeout. */
  void uploadSegment(Backup backup, Segment segment, Consumer<Optional<Long>> callback) {
    network.sendRequest(
        replySender -> {
          if (environment.getNowMillis() >= outageEndMillis) {
            if (environment.getNowMillis() >= wrongLocationEndMillis) {
              backup.storeSegment(segment);
            }
            replySender.accept(segment.sequence());
          }
        },
        callback);
  }

  void sendUploads(IncarnationId incarnation, RunUploads uploads) {
    coordinators.broadcastUploads(incarnation, uploads);
  }

  void applyFeedback(UploadFeedback feedback) {
    AgentRun run = runs.get(new IncarnationId(feedback.getIncarnation()));
    if (run != null) {
      run.applyFeedback(feedback);
    }
  }

  private void injectFaults() {
    if (environment.drawFault(Fault.AGENT_CRASH)) {
      runs.values().forEach(AgentRun::stopRun);
      runs.clear();
    }
    if (environment.drawFault(Fault.WRONG_NODE_LOCATION)) {
      wrongLocationEndMillis = environment.getNowMillis() + environment.drawInt(MAX_OUTAGE_MILLIS);
    }
    if (environment.drawFault(Fault.UPLOAD_OUTAGE)) {
      outageEndMillis = environment.getNowMillis() + environment.drawInt(MAX_OUTAGE_MILLIS);
    }
  }

  private void flushTasks() {
    List<Replica> ledReplicas =
        cluster.listActingLeaders().stream()
            .filter(replica -> replica.getNode().equals(node))
            .toList();
    for (TaskRecord task : registry.listLiveTasks()) {
      if (task.intent() == TaskIntent.RUN) {
        runs.compute(
                task.getIncarnation(),
                (_, run) ->
                    run == null || run.isStopped()
                        ? new AgentRun(environment, cluster, this, tasks.getBackup(task), run)
                        : run)
            .startFlush(task, ledReplicas);
      }
    }
  }
}
