package io.tidemark.simulation.cluster;

import com.google.common.collect.Iterables;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.AdvanceRetention;
import io.tidemark.engine.proto.Command;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/** What nodes do by themselves, and the faults that strike their replicas. */
public record BackgroundWork(Environment environment, Cluster cluster) {
  private static final Duration OLD_LOCK_AGE = Duration.ofMillis(250);

  /** Readers push some locks. The others stay long enough for their floors to matter. */
  private static final double PUSH_PROBABILITY = 0.3;

  public void scheduleWork(Supplier<RegistryState> registry, Path scratchDirectory) {
    new CleanupJobs(environment, cluster).scheduleWork();
    for (Group group : cluster.listGroups()) {
      environment.scheduleRepeatedly(1000, () -> injectFaults(group, scratchDirectory));
      environment.scheduleRepeatedly(5000, group::replicateLog);
      environment.scheduleRepeatedly(1000, () -> resolveOldLocks(group));
      environment.scheduleRepeatedly(
          1000,
          () ->
              group
                  .listActingLeaders()
                  .forEach(replica -> new FloorRound(environment, cluster, replica).startRound()));
      environment.scheduleRepeatedly(2000, () -> advanceRetention(group, registry.get()));
      environment.scheduleRepeatedly(
          500, () -> group.listActingLeaders().forEach(this::driveMoves));
    }
    for (Replica replica : cluster.listReplicas()) {
      environment.scheduleRepeatedly(2000, () -> replica.getMachine().collectGarbage());
    }
  }

  private void injectFaults(Group group, Path scratchDirectory) {
    if (environment.drawFault(Fault.REPLICA_CRASH)) {
      group.restartFollower(scratchDirectory);
    }
    if (environment.drawFault(Fault.LEADER_CHANGE)) {
      group.changeLeader();
    }
  }

  private void driveMoves(Replica replica) {
    replica
        .getMachine()
        .listOutgoingMoves()
        .forEach(new MoveAttempt(environment, cluster, replica)::copyPhase);
  }

  private void resolveOldLocks(Group group) {
    long currentTs = environment.issueTimestamp();
    for (LockInfo lock :
        group.getLeaderMachine().listBlockingLocks(Timestamps.minus(currentTs, OLD_LOCK_AGE))) {
      if (!environment.drawChance(PUSH_PROBABILITY)) {
        continue;
      }
      var check =
          CheckTransactionRequest.newBuilder()
              .setStartTs(lock.getStartTs())
              .setPrimaryKey(lock.getPrimaryKey())
              .setCurrentTs(currentTs)
              .setLockExpiryTs(lock.getExpiryTs())
              .setPush(true);
      cluster.sendCommand(
          cluster.findGroup(Key.of(lock.getPrimaryKey())),
          Command.newBuilder().setKv(KvOperation.newBuilder().setCheckTransaction(check)),
          reply ->
              reply.ifPresent(result -> resolveLocks(group, lock, result.getKv().getStatus())));
    }
  }

  private void resolveLocks(Group group, LockInfo lock, TransactionStatus status) {
    var request = ResolveLocksRequest.newBuilder().setStartTs(lock.getStartTs()).setStatus(status);
    cluster.sendCommand(
        group, Command.newBuilder().setKv(KvOperation.newBuilder().setResolveLocks(request)));
  }

  private void advanceRetention(Group group, RegistryState registry) {
    var command =
        AdvanceRetention.newBuilder()
            .setRetentionTs(registry.retentionTs())
            .setGcTs(registry.gcTs())
            .setRegistryVersion(registry.version())
            .addAllLiveIncarnations(
                Iterables.transform(registry.listLiveIncarnations(), IncarnationId::value));
    cluster.sendCommand(group, Command.newBuilder().setAdvanceRetention(command));
  }
}
