package io.tidemark.coordinator.diagnosis;

import com.google.common.collect.Iterables;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.StreamStatusMessage;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.coordinator.subscription.NodeCondition;
import io.tidemark.coverage.Blocker;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Refines what the reports say about a stalled range with what the nodes say about themselves. */
final class BlockerExplainer {
  /** An upload that is pending for longer counts as failing, even if no attempt has ended yet. */
  private static final Duration SLOW_UPLOAD = Duration.ofSeconds(2);

  private static final int MAX_LISTED_NODES = 5;

  private final Map<String, NodeCondition> conditions;
  private final List<String> unreachableNodes;
  private final Map<GroupId, String> leaders = new HashMap<>();

  BlockerExplainer(Map<String, NodeCondition> conditions) {
    this.conditions = conditions;
    this.unreachableNodes =
        conditions.entrySet().stream()
            .filter(entry -> entry.getValue().subscriptionError() != null)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    conditions.forEach(
        (node, condition) -> {
          for (StreamStatusMessage stream : condition.status().getStreamsList()) {
            leaders.put(new GroupId(stream.getGroup()), node);
          }
        });
  }

  /**
   * Returns the node that now says it leads {@code group}, or else {@code lastReporter}. Returns
   * empty if that one is healthy while others are unreachable, because a leader steps down when it
   * loses its followers.
   */
  Optional<String> findResponsibleNode(GroupId group, @Nullable String lastReporter) {
    return Optional.ofNullable(leaders.get(group))
        .or(
            () ->
                Optional.ofNullable(lastReporter)
                    .filter(node -> unreachableNodes.isEmpty() || !isHealthy(node)));
  }

  /** Returns up to {@code limit} nodes whose upload has been failing or pending for a while. */
  List<TaskProgress.UploadFailure> listUploadFailures(int limit) {
    return conditions.keySet().stream()
        .filter(
            node -> getCondition(node).status().getPendingUploadMillis() > SLOW_UPLOAD.toMillis())
        .sorted()
        .limit(limit)
        .map(
            node ->
                TaskProgress.UploadFailure.newBuilder()
                    .setNode(node)
                    .setDetail(findUploadProblem(node).orElseThrow())
                    .build())
        .toList();
  }

  /** Describes up to {@code limit} agents that the owner cannot reach, also those that stand by. */
  List<String> describeUnreachableAgents(int limit) {
    return unreachableNodes.stream()
        .limit(limit)
        .map(
            node ->
                "the owner cannot reach %s: %s"
                    .formatted(node, getCondition(node).subscriptionError()))
        .toList();
  }

  TaskBlocker explainBlocker(Blocker blocker) {
    GroupId group = blocker.group();
    String node =
        (group != null ? findResponsibleNode(group, blocker.node()) : findNodeWithUploadProblem())
            .orElse(null);
    Optional<String> uploadProblem = findUploadProblem(node);
    String cause =
        uploadProblem.orElseGet(
            () -> explainMissingReport(node != null ? node : blocker.node(), group));
    KeyRange range = blocker.range();
    return switch (blocker.reason()) {
      case NO_REPORT ->
          TaskBlockers.createRangeBlocker(
              range,
              node,
              uploadProblem.isPresent() ? Reason.UPLOAD_FAILING : Reason.NO_REPORT,
              cause);
      case LOCK ->
          TaskBlockers.createRangeBlocker(
              range,
              node,
              Reason.LOCK,
              "a lock in group %s is waiting for the group of its transaction's primary key"
                  .formatted(group));
      case PREDECESSOR ->
          TaskBlockers.createRangeBlocker(
              range,
              node,
              Reason.PREDECESSOR,
              "the range moved from group %s, which has not flushed its writes: %s"
                  .formatted(group, cause));
      case RETENTION ->
          TaskBlockers.createRangeBlocker(
              range,
              node,
              Reason.HISTORY_UNAVAILABLE,
              "group %s may have discarded changes that are newer than the stored checkpoint"
                  .formatted(group));
    };
  }

  /** Explains a range that no report has named: a node that cannot upload cannot report either. */
  private Optional<String> findNodeWithUploadProblem() {
    return conditions.keySet().stream()
        .filter(node -> findUploadProblem(node).isPresent())
        .min(Comparator.naturalOrder());
  }

  private boolean isHealthy(String node) {
    return getCondition(node).subscriptionError() == null && findUploadProblem(node).isEmpty();
  }

  private Optional<String> findUploadProblem(@Nullable String node) {
    AgentStatusMessage status = getCondition(node).status();
    if (status.hasUploadError()) {
      return Optional.of(status.getUploadError());
    }
    Duration pendingTime = Duration.ofMillis(status.getPendingUploadMillis());
    return pendingTime.compareTo(SLOW_UPLOAD) > 0
        ? Optional.of("an upload has been pending for %d s".formatted(pendingTime.toSeconds()))
        : Optional.empty();
  }

  private String explainMissingReport(@Nullable String node, @Nullable GroupId group) {
    if (node == null || group == null) {
      return "no node reports this range"
          + (unreachableNodes.isEmpty() ? "" : "; " + describeUnreachableNodes())
          + findFeedError().map(error -> "; " + error).orElse("");
    }
    String subscriptionError = getCondition(node).subscriptionError();
    // The loss of the last leader alone leaves a quorum.
    String quorumPrefix =
        unreachableNodes.stream().allMatch(node::equals)
            ? ""
            : "group %s has probably lost its quorum, because %s; "
                .formatted(group, describeUnreachableNodes());
    if (subscriptionError != null) {
      return quorumPrefix
          + "the owner cannot reach %s, which last led group %s: %s"
              .formatted(node, group, subscriptionError);
    }
    return findStream(node, group)
        .map(
            stream ->
                stream.hasFeedError()
                    ? describeFeedError(stream)
                    : "group %s has no newer flush".formatted(group))
        .orElse(quorumPrefix + "no reachable node leads group " + group);
  }

  /** A group that cannot close a timestamp, as without placement, has no first report. */
  private Optional<String> findFeedError() {
    return conditions.values().stream()
        .flatMap(condition -> condition.status().getStreamsList().stream())
        .filter(StreamStatusMessage::hasFeedError)
        .min(Comparator.comparingInt(StreamStatusMessage::getGroup))
        .map(BlockerExplainer::describeFeedError);
  }

  private static String describeFeedError(StreamStatusMessage stream) {
    return "group %d is unavailable: %s".formatted(stream.getGroup(), stream.getFeedError());
  }

  private String describeUnreachableNodes() {
    return "the owner has no connection to %d of %d nodes (%s%s)"
        .formatted(
            unreachableNodes.size(),
            conditions.size(),
            String.join(", ", Iterables.limit(unreachableNodes, MAX_LISTED_NODES)),
            unreachableNodes.size() > MAX_LISTED_NODES ? ", ..." : "");
  }

  private Optional<StreamStatusMessage> findStream(String node, GroupId group) {
    return getCondition(node).status().getStreamsList().stream()
        .filter(stream -> stream.getGroup() == group.value())
        .findFirst();
  }

  private NodeCondition getCondition(@Nullable String node) {
    return Optional.ofNullable(node)
        .map(conditions::get)
        .orElseGet(() -> NodeCondition.ofError("it is not a member of the cluster"));
  }
}
