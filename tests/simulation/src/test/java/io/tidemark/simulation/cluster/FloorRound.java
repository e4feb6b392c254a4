package io.tidemark.simulation.cluster;

import io.tidemark.api.GroupId;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.engine.watermark.FloorTracker;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Network;

/** One leader's collection of floors, from replicas that lag by any amount, and its close. */
record FloorRound(Environment environment, Cluster cluster, Replica replica) {
  private static final int MAX_WAIT_MILLIS = 300;
  private static final int MAX_TARGET_AGE_MILLIS = 500;
  private static final int MAX_OVERDUE_AGE_MILLIS = 3000;

  void startRound() {
    FloorTracker tracker = replica.getFloorTracker();
    long targetTs = environment.drawPastTimestamp(MAX_TARGET_AGE_MILLIS);
    tracker.beginRound(replica.getMachine().listUnboundedTransactions(targetTs), targetTs);
    tracker.limitDueGroups(
        1 + environment.drawInt(3), environment.drawPastTimestamp(MAX_OVERDUE_AGE_MILLIS));
    sendChecks(tracker);
    environment.scheduleWithin(MAX_WAIT_MILLIS, () -> closeTimestamp(tracker));
  }

  private void sendChecks(FloorTracker tracker) {
    for (Group group : cluster.listGroups()) {
      tracker.takeCheck(group.getId()).ifPresent(check -> sendCheck(tracker, group, check));
    }
  }

  private void sendCheck(FloorTracker tracker, Group group, FloorTracker.Check check) {
    FloorRequest request = check.buildRequest();
    Replica target = environment.drawElement(group.listReplicas());
    new Network(environment)
        .<FloorResponse>sendRequest(
            replySender -> replySender.accept(target.getMachine().readFloors(request)),
            reply -> reply.ifPresent(response -> applyResponse(tracker, check, response)));
  }

  private void applyResponse(
      FloorTracker tracker, FloorTracker.Check check, FloorResponse response) {
    environment.incrementCounter("floor responses");
    for (FloorTracker.MovedPrimary moved : tracker.applyResponse(check, response)) {
      GroupId group = cluster.findGroup(moved.primaryKey()).getId();
      tracker.relocatePrimary(moved.startTs(), group);
    }
    sendChecks(tracker);
  }

  private void closeTimestamp(FloorTracker tracker) {
    Group group = replica.getGroup();
    FloorTracker.Close close = tracker.prepareClose(environment.issueTimestamp());
    close.commands().stream()
        .filter(command -> !command.hasCloseTimestamp())
        .forEach(command -> cluster.sendCommand(group, command.toBuilder()));
    cluster.sendCommand(
        group,
        close.commands().getLast().toBuilder(),
        reply -> reply.ifPresent(_ -> replica.addFloors(group.getEntryCount(), close.floors())));
  }
}
