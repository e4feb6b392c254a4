package io.tidemark.coordinator.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps one subscription to every node for one incarnation, each on a virtual thread. Thread-safe.
 */
public final class SubscriptionSet implements AutoCloseable {
  private record Entry(NodeSubscription subscription, Thread thread) {}

  private final Map<Member, Entry> entries = new HashMap<>();
  private final ChannelPool channels;
  private final IncarnationId incarnation;
  private final Consumer<FlushReport> reportConsumer;

  public SubscriptionSet(
      CoordinatorContext context, IncarnationId incarnation, TaskCoverage coverage) {
    this.channels = context.channels();
    this.incarnation = incarnation;
    var validator =
        new ReportValidator(incarnation, context.metadata().getTimestampBound()::readBound);
    this.reportConsumer =
        report -> {
          validator.checkReport(report);
          coverage.mergeReport(report);
        };
  }

  /** Subscribes to exactly {@code nodes}. A node with a new address gets a new subscription. */
  public synchronized void setNodes(Set<Member> nodes) {
    for (Member departed : List.copyOf(Sets.difference(entries.keySet(), nodes))) {
      requireNonNull(entries.remove(departed)).thread().interrupt();
    }
    nodes.forEach(node -> entries.computeIfAbsent(node, this::startSubscription));
  }

  /** Returns the condition of each node, by name. */
  public synchronized Map<String, NodeCondition> getConditions() {
    Map<String, NodeCondition> conditions = HashMap.newHashMap(entries.size());
    // A node that changed its address is briefly listed twice. The connected subscription counts.
    entries.forEach(
        (node, entry) ->
            conditions.merge(
                node.name(),
                entry.subscription().getCondition(),
                (first, second) -> first.subscriptionError() == null ? first : second));
    return conditions;
  }

  /**
   * Cancels every subscription without waiting. A report in flight reaches only discarded state.
   */
  @Override
  public void close() {
    setNodes(Set.of());
  }

  private Entry startSubscription(Member node) {
    var subscription =
        new NodeSubscription(
            node.name(), channels.getChannel(node.address()), incarnation, reportConsumer);
    return new Entry(
        subscription, Thread.ofVirtual().name("subscription-" + node.name()).start(subscription));
  }
}
