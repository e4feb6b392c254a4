package io.tidemark.simulation.cluster;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.feed.Watermark;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.simulation.environment.Environment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What Raft provides: one log, a leader that has applied all of it, and a follower that lags by any
 * amount. After a leader change, the follower believes for a while that it still leads.
 */
public final class Group {
  private static final int BATCH_DELAY_MILLIS = 40;

  private record Entry(CommandBatch batch, List<CommandResult> results) {}

  private record Proposal(Command command, Consumer<CommandResult> callback) {}

  private final GroupId id;
  private final Environment environment;
  private final List<Entry> log = new ArrayList<>();
  private final List<Proposal> proposals = new ArrayList<>();
  private Replica leader;
  private Replica follower;
  private boolean isFollowerDeposedLeader;
  private long term;

  Group(
      GroupId id,
      Environment environment,
      String leaderNode,
      String followerNode,
      MachineFactory machineFactory) {
    this.id = id;
    this.environment = environment;
    leader = new Replica(this, leaderNode, machineFactory);
    follower = new Replica(this, followerNode, machineFactory);
  }

  public GroupId getId() {
    return id;
  }

  /** Returns the state machine that has applied every committed entry. */
  public GroupStateMachine getLeaderMachine() {
    return leader.getMachine();
  }

  int getEntryCount() {
    return log.size();
  }

  List<Replica> listReplicas() {
    return List.of(leader, follower);
  }

  /** Returns the replicas that act as the leader, rightly or not. */
  List<Replica> listActingLeaders() {
    return isFollowerDeposedLeader ? listReplicas() : List.of(leader);
  }

  /** Adds {@code command} to the next entry. */
  void proposeCommand(Command command, Consumer<CommandResult> callback) {
    if (proposals.isEmpty()) {
      environment.scheduleWithin(BATCH_DELAY_MILLIS, this::commitEntry);
    }
    proposals.add(new Proposal(command, callback));
  }

  /** Brings the follower up to date, and checks that it computes what the leader did. */
  public void replicateLog() {
    isFollowerDeposedLeader = false;
    for (Entry entry : log.subList(follower.getAppliedCount(), log.size())) {
      List<CommandResult> results = follower.applyEntry(entry.batch());
      checkProperty(
          results.equals(entry.results()),
          "the replicas of group %s diverged: %s became %s",
          id,
          entry,
          results);
    }
    Watermark expected = leader.getMachine().readWatermark();
    Watermark actual = follower.getMachine().readWatermark();
    checkProperty(
        actual.equals(expected),
        "the replicas of group %s diverged: %s became %s",
        id,
        expected,
        actual);
  }

  void changeLeader() {
    replicateLog();
    term++;
    Replica deposed = leader;
    leader = follower;
    follower = deposed;
    isFollowerDeposedLeader = true;
  }

  void restartFollower(Path scratchDirectory) {
    isFollowerDeposedLeader = false;
    follower.restartFrom(environment.drawElement(listReplicas()), scratchDirectory);
  }

  private void commitEntry() {
    List<Proposal> committed = List.copyOf(proposals);
    proposals.clear();
    var batch =
        CommandBatch.newBuilder()
            .setEpochId(term)
            .setProtocolVersion(ProtocolVersion.LATEST.getNumber())
            .addAllCommands(Lists.transform(committed, Proposal::command))
            // Every second leader follows a rejoin that has lost nothing, and so must fail no task.
            .addCommands(Command.newBuilder().setRecordRejoin(term / 2))
            .build();
    List<CommandResult> results = leader.applyEntry(batch);
    log.add(new Entry(batch, results));
    for (int index = 0; index < committed.size(); index++) {
      committed.get(index).callback().accept(results.get(index));
    }
  }
}
