package io.tidemark.backupadapter.retention;

import io.tidemark.api.IncarnationId;
import io.tidemark.engine.GroupStatus;
import io.tidemark.engine.proto.AdvanceRetention;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.StreamState;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import java.util.List;
import java.util.function.Predicate;

/**
 * Carries the task registry into a group, which then truncates its changelog, collects old versions
 * and drops the streams of ended tasks. A stale registry state is safe: it only retains more.
 */
final class RetentionPropagator {
  private RetentionPropagator() {}

  /**
   * Replicates {@code registry} in {@code group}, unless that would change nothing.
   *
   * @param hasEnded whether a record names the end of an incarnation that the registry lacks
   */
  static void advanceRetention(
      HostedGroup group, RegistryState registry, Predicate<IncarnationId> hasEnded) {
    GroupStatus status = group.getStore().getStatus();
    List<StreamState> streams = group.getStore().listStreams();
    AdvanceRetention advance = planAdvance(streams, registry, hasEnded);
    if (streams.stream()
            .anyMatch(
                stream -> !advance.getLiveIncarnationsList().contains(stream.getIncarnation()))
        || advance.getRetentionTs() > status.retentionTs()
        || advance.getGcTs() > status.gcTs()) {
      group.executeCommand(
          Command.newBuilder().setAdvanceRetention(advance), ProposalPriority.DEFERRED);
    }
  }

  /**
   * A stream whose task is merely absent keeps all history, since the metadata may have lost it.
   */
  static AdvanceRetention planAdvance(
      List<StreamState> streams, RegistryState registry, Predicate<IncarnationId> hasEnded) {
    AdvanceRetention.Builder advance =
        AdvanceRetention.newBuilder()
            .setRegistryVersion(registry.version())
            .setRetentionTs(registry.retentionTs())
            .setGcTs(registry.gcTs());
    for (TaskRecord task : registry.listLiveTasks()) {
      // The registry may have raised its timestamps while it lacked the task.
      advance
          .addLiveIncarnations(task.getIncarnation().value())
          .setRetentionTs(Math.min(advance.getRetentionTs(), task.holdTs()));
      if (task.holdTs() == task.spec().startTs()) {
        advance.setGcTs(Math.min(advance.getGcTs(), task.holdTs()));
      }
    }
    for (StreamState stream : streams) {
      var incarnation = new IncarnationId(stream.getIncarnation());
      if (registry.findTask(incarnation).isPresent()) {
        continue;
      }
      if (hasEnded.test(incarnation)) {
        advance.setRegistryVersion(
            Math.max(advance.getRegistryVersion(), stream.getRegistryVersion()));
      } else {
        advance.addLiveIncarnations(incarnation.value()).setRetentionTs(0).setGcTs(0);
      }
    }
    return advance.build();
  }
}
