package io.tidemark.simulation.cluster;

import io.tidemark.api.Key;
import io.tidemark.engine.proto.Command;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;

/** Generates transactions, reads, splits, merges and moves. */
public final class Workload {
  private final Environment environment;
  private final Cluster cluster;
  private boolean isRunning = true;

  private Workload(Environment environment, Cluster cluster) {
    this.environment = environment;
    this.cluster = cluster;
  }

  public Workload(Environment environment, Cluster cluster, CommitHistory history) {
    this(environment, cluster);
    repeatWhileRunning(
        100 + environment.drawInt(300),
        () -> new ClientTransaction(environment, cluster, history).startCommit());
    repeatWhileRunning(100, this::readKey);
    repeatWhileRunning(200 + environment.drawInt(800), this::changeRegions);
  }

  public static Workload startRegionChanges(Environment environment, Cluster cluster) {
    var workload = new Workload(environment, cluster);
    workload.repeatWhileRunning(200 + environment.drawInt(800), workload::changeRegions);
    return workload;
  }

  public void stopWorkload() {
    isRunning = false;
  }

  /** With stale timestamps, backups must stay exact, but only closed times are repeatable. */
  private void readKey() {
    Key key = drawKey();
    long readTs = environment.drawPastTimestamp(5000);
    if (environment.isFaultEnabled(Fault.STALE_COMMIT_TIMESTAMP)) {
      readTs = Math.min(readTs, cluster.findGroup(key).getLeaderMachine().getStatus().closedTs());
    }
    cluster.checkRead(key, readTs);
  }

  private void changeRegions() {
    Key key = drawKey();
    var command = Command.newBuilder();
    switch (environment.drawInt(4)) {
      case 0 -> command.getSplitRegionsBuilder().addSplitKeys(key.toByteString());
      case 1 ->
          command.getMergeRegionsBuilder().setBoundaryKey(findRegionStart(key).toByteString());
      default -> {
        int target = environment.drawElement(cluster.listGroups()).getId().value();
        command.getBeginMoveBuilder().setKey(key.toByteString()).setTargetGroup(target);
        if (environment.drawChance(0.4)) {
          command.getBeginMoveBuilder().setReleaseTs(environment.issueTimestamp());
        }
      }
    }
    cluster.sendCommand(cluster.findGroup(key), command);
  }

  private Key findRegionStart(Key key) {
    return cluster
        .findGroup(key)
        .getLeaderMachine()
        .findRegion(key)
        .map(region -> region.range().startKey())
        .orElse(key);
  }

  private Key drawKey() {
    return environment.drawElement(CommitHistory.KEYS);
  }

  private void repeatWhileRunning(int meanIntervalMillis, Runnable action) {
    environment.scheduleRepeatedly(
        meanIntervalMillis,
        () -> {
          if (isRunning) {
            action.run();
          }
        });
  }
}
