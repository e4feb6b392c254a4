package io.tidemark.client.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupRollbackGrpc;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.RollbackStepRequest;
import io.tidemark.api.proto.RollbackStepResponse;
import io.tidemark.client.routing.LeaderCaller;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Runs the steps of one rollback of key ranges in the groups. Thread-safe. */
public record RollbackAdmin(
    String rollbackId, LeaderCaller caller, LongSupplier timestamps, Duration timeout) {
  private static final int CONCURRENT_CALLS = 64;

  /** Returns the progress of {@code group}, or empty if it does not hold the step's ranges. */
  public Optional<RollbackProgress> tryRunStep(GroupId group, RollbackStep.Builder step) {
    var request =
        RollbackStepRequest.newBuilder()
            .setGroup(group.value())
            .setStep(step.build().toBuilder().setRollbackId(rollbackId))
            .build();
    RollbackStepResponse response =
        caller
            .callLeader(
                group,
                Deadlines.createDeadline(timeout),
                GroupRollbackGrpc::newBlockingStub,
                stub -> stub.runStep(request),
                RollbackStepResponse::getRedirect)
            .response();
    return response.hasRedirect() ? Optional.empty() : Optional.of(response.getProgress());
  }

  public RollbackProgress runStep(GroupId group, RollbackStep.Builder step) {
    return tryRunStep(group, step)
        .orElseThrow(() -> new UnavailableException("group " + group + " is not available"));
  }

  @CanIgnoreReturnValue
  public List<RollbackProgress> runStep(Collection<GroupId> groups, RollbackStep.Builder step) {
    RollbackStep message = step.build();
    return ConcurrentCalls.mapAll(
        groups, CONCURRENT_CALLS, group -> runStep(group, message.toBuilder()));
  }

  /**
   * Prepares every group, and gives all of them the commit timestamp that the first one accepted
   * first. Any number of callers may do that at once.
   */
  @CanIgnoreReturnValue
  public long commitRollback(RollbackPlan plan) {
    List<GroupId> groups = plan.getGroupsList().stream().map(GroupId::new).toList();
    // An abort also reaches the first group before the others, so that group decides between them.
    List<RollbackProgress> answers =
        new ArrayList<>(runStep(groups.subList(0, 1), RollbackStep.newBuilder().setPrepare(plan)));
    answers.addAll(
        runStep(groups.subList(1, groups.size()), createStepAfter(answers).setPrepare(plan)));
    long proposedTs =
        Timestamps.plus(timestamps.getAsLong(), Duration.ofMillis(plan.getLeadMillis()));
    RollbackProgress decision =
        runStep(groups.getFirst(), createStepAfter(answers).setCommit(proposedTs));
    answers.add(decision);
    List<RollbackProgress> commits =
        runStep(groups, createStepAfter(answers).setCommit(decision.getCommitTs()));
    // A finished group forgets the timestamp, so one that then loses its commit step would choose
    // another. The repeated step makes every group depend on those entries.
    runStep(groups, createStepAfter(commits).setCommit(decision.getCommitTs()));
    return decision.getCommitTs();
  }

  /** Returns a step that relies on the entries that gave {@code answers}. */
  private static RollbackStep.Builder createStepAfter(List<RollbackProgress> answers) {
    return RollbackStep.newBuilder()
        .addAllDependencies(
            answers.stream()
                .filter(RollbackProgress::hasPosition)
                .map(RollbackProgress::getPosition)
                .toList());
  }
}
