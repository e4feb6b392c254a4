package io.tidemark.simulation.cluster;

import io.tidemark.api.Change;
import io.tidemark.api.FingerprintedRanges;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RoleStep;
import io.tidemark.api.proto.StandbyWrite;
import io.tidemark.engine.proto.Command;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A second cluster that follows the published writes of the first, while its own regions change.
 * Two readers write at once, as a deposed one can, and each divides its periods differently. Every
 * read must be refused or match the source's history.
 */
public final class Standby {
  private static final int READER_COUNT = 2;
  private static final Duration HISTORY_WINDOW = Duration.ofSeconds(2);

  private record Period(long afterTs, long untilTs) {}

  private final Environment environment;
  private final CommitHistory history;
  private final Cluster cluster;
  private final long seedTs;
  private long appliedTs;

  /** Seeds an empty cluster. The source must have committed nothing yet. */
  public Standby(Environment environment, CommitHistory history, MachineFactory machineFactory) {
    this.environment = environment;
    this.history = history;
    cluster = new Cluster(environment, history, machineFactory);
    environment.runFor(Duration.ofSeconds(1));
    seedTs = environment.issueTimestamp();
    appliedTs = seedTs;
    for (Group group : cluster.listGroups()) {
      RoleStep.Builder seed =
          createStep(seedTs).addAllRanges(readHeldRanges(group).toMessages()).setFinishRewind(true);
      group.proposeCommand(Command.newBuilder().setRoleStep(seed).build(), _ -> {});
    }
    environment.runFor(Duration.ofSeconds(1));
  }

  public Cluster getCluster() {
    return cluster;
  }

  public long getAppliedTs() {
    return appliedTs;
  }

  /** {@code publishedTs} returns a time up to which a backup has all keys. */
  public void scheduleWork(LongSupplier publishedTs) {
    for (int index = 0; index < READER_COUNT; index++) {
      applyNextPeriod(seedTs, publishedTs);
    }
    environment.scheduleRepeatedly(100, this::readKey);
  }

  private void readKey() {
    long readTs =
        environment.drawChance(0.5)
            ? appliedTs - Timestamps.fromMillis(environment.drawInt(3000))
            : environment.drawPastTimestamp(5000);
    if (cluster.checkRead(environment.drawElement(CommitHistory.KEYS), readTs)) {
      environment.incrementCounter("standby reads");
    }
  }

  private void applyNextPeriod(long afterTs, LongSupplier publishedTs) {
    long limitTs = publishedTs.getAsLong();
    Consumer<Long> continueAfter =
        timestamp ->
            environment.scheduleWithin(1000, () -> applyNextPeriod(timestamp, publishedTs));
    if (limitTs <= afterTs) {
      continueAfter.accept(afterTs);
      return;
    }
    var period =
        new Period(afterTs, environment.drawChance(0.7) ? limitTs : (afterTs + limitTs + 1) / 2);
    Key splitKey = environment.drawElement(CommitHistory.KEYS);
    var remainingShares = new AtomicInteger(2);
    for (KeyRange share :
        List.of(new KeyRange(Key.MINIMUM, splitKey), new KeyRange(splitKey, Key.MAXIMUM))) {
      writeRanges(
          period,
          KeyRanges.of(share),
          () -> {
            if (remainingShares.decrementAndGet() == 0) {
              appliedTs = Math.max(appliedTs, period.untilTs());
              continueAfter.accept(environment.drawChance(0.5) ? appliedTs : period.untilTs());
            }
          });
    }
  }

  /** Writes to one group at a time, whose regions can change before the command arrives. */
  private void writeRanges(Period period, KeyRanges remaining, Runnable onWritten) {
    if (remaining.isEmpty()) {
      onWritten.run();
      return;
    }
    Group group = cluster.findGroup(remaining.getSpan().startKey());
    KeyRanges held = readHeldRanges(group).intersect(remaining);
    List<Change> changes = history.listWrites(held, period.afterTs(), period.untilTs());
    RoleStep.Builder step = createStep(period.afterTs());
    if (environment.drawChance(0.7)) {
      step.addAllRanges(remaining.toMessages())
          .setHeldFingerprint(new FingerprintedRanges(held).computeFingerprint(remaining));
    } else {
      step.addAllRanges(held.toMessages());
    }
    int splitIndex = environment.drawChance(0.7) ? 0 : environment.drawInt(changes.size() + 1);
    Runnable retry =
        () -> environment.scheduleWithin(300, () -> writeRanges(period, remaining, onWritten));
    Runnable writeLastPart =
        () ->
            sendWrite(
                group,
                step,
                period,
                changes.subList(splitIndex, changes.size()),
                () -> writeRanges(period, remaining.subtract(held), onWritten),
                retry);
    if (splitIndex == 0) {
      writeLastPart.run();
    } else {
      var unfinished = new Period(period.afterTs(), period.afterTs());
      sendWrite(group, step, unfinished, changes.subList(0, splitIndex), writeLastPart, retry);
    }
  }

  private void sendWrite(
      Group group,
      RoleStep.Builder step,
      Period period,
      List<Change> changes,
      Runnable onSuccess,
      Runnable onFailure) {
    var write = StandbyWrite.newBuilder().setAfterTs(period.afterTs()).setUntilTs(period.untilTs());
    changes.forEach(change -> write.addChanges(change.toMessage()));
    cluster.sendCommand(
        group,
        Command.newBuilder().setRoleStep(step.setWrite(write).build()),
        reply -> (reply.isPresent() ? onSuccess : onFailure).run());
  }

  private RoleStep.Builder createStep(long afterTs) {
    return RoleStep.newBuilder()
        .setRole(
            RangeRole.newBuilder()
                .setId("standby")
                .setPhase(RangeRole.Phase.STANDBY)
                .addAllRanges(KeyRanges.ALL.toMessages())
                .setSeedTs(seedTs)
                .setIsRewind(true)
                .setGcTs(Timestamps.minus(afterTs, HISTORY_WINDOW)));
  }

  private static KeyRanges readHeldRanges(Group group) {
    return new KeyRanges(group.getLeaderMachine().getRegions().stream().toList());
  }
}
