package io.tidemark.coordinator.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.coverage.RunUploads;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.EventLoops;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps one subscription to every node for one incarnation, and merges the reports. Thread-safe.
 */
public final class SubscriptionSet implements AutoCloseable {
  private static final Duration REPAIR_INTERVAL = Duration.ofMillis(200);

  /**
   * All streams look idle when this process is overloaded, and replacing them all would add a full
   * state from each to that load.
   */
  private static final int MAX_TIMEOUTS_PER_REPAIR = 32;

  private final Map<Member, NodeSubscription> subscriptions = new HashMap<>();
  private final ChannelPool channels;
  private final IncarnationId incarnation;
  private final ReportMerger merger;
  private final PeriodicTask repairTask;

  /**
   * Creates a set without nodes.
   *
   * @param boundReader reads the upper bound of all issued timestamps
   * @param batchConsumer receives the valid reports, on one thread
   */
  public SubscriptionSet(
      ChannelPool channels,
      IncarnationId incarnation,
      LongSupplier boundReader,
      Consumer<List<RunUploads>> batchConsumer) {
    this.channels = channels;
    this.incarnation = incarnation;
    merger = new ReportMerger(new ReportValidator(incarnation, boundReader), batchConsumer);
    repairTask =
        PeriodicTask.start("repair-subscriptions", REPAIR_INTERVAL, this::repairSubscriptions);
  }

  /** Subscribes to exactly {@code nodes}. A node with a new address gets a new subscription. */
  public synchronized void setNodes(Set<Member> nodes) {
    for (Member departed : List.copyOf(Sets.difference(subscriptions.keySet(), nodes))) {
      requireNonNull(subscriptions.remove(departed)).closeStream();
    }
    for (Member node : nodes) {
      subscriptions.computeIfAbsent(
          node,
          _ -> startSubscription(node, new NodeSubscription(node.name(), merger::submitReport)));
    }
  }

  /** Returns the condition of each node, by name. */
  public synchronized Map<String, NodeCondition> getConditions() {
    Map<String, NodeCondition> conditions = HashMap.newHashMap(subscriptions.size());
    // A node that changed its address is briefly listed twice. The connected subscription counts.
    subscriptions.forEach(
        (node, subscription) ->
            conditions.merge(
                node.name(),
                subscription.getCondition(),
                (first, second) -> first.subscriptionError() == null ? first : second));
    return conditions;
  }

  public synchronized boolean areAllNodesUnresponsive() {
    return !subscriptions.isEmpty()
        && subscriptions.values().stream().allMatch(NodeSubscription::isUnresponsive);
  }

  /** Returns the nodes that have sent no recent update from any of their addresses. */
  private synchronized Set<String> listUnresponsiveNodes() {
    Map<String, Boolean> isUnresponsiveByName = HashMap.newHashMap(subscriptions.size());
    subscriptions.forEach(
        (node, subscription) ->
            isUnresponsiveByName.merge(
                node.name(), subscription.isUnresponsive(), Boolean::logicalAnd));
    return Set.copyOf(
        Maps.filterValues(isUnresponsiveByName, isUnresponsive -> isUnresponsive).keySet());
  }

  /** Returns the nodes that are not silent and lead a group. */
  public Set<String> listConnectedLeaders() {
    Set<String> leaders =
        Maps.filterValues(getConditions(), condition -> condition.status().getStreamsCount() > 0)
            .keySet();
    return Sets.difference(leaders, listUnresponsiveNodes()).immutableCopy();
  }

  /** Cancels every subscription, and discards the pending reports. */
  @Override
  public void close() {
    setNodes(Set.of());
    repairTask.close();
    merger.close();
  }

  private void repairSubscriptions() throws InterruptedException {
    if (hasIdleSubscription()) {
      EventLoops.awaitPendingResponses();
    }
    replaceFailedSubscriptions();
  }

  private synchronized boolean hasIdleSubscription() {
    return subscriptions.values().stream().anyMatch(NodeSubscription::isIdle);
  }

  private synchronized void replaceFailedSubscriptions() {
    subscriptions.values().stream()
        .filter(NodeSubscription::isIdle)
        .limit(MAX_TIMEOUTS_PER_REPAIR)
        .forEach(
            idle ->
                idle.failStream(
                    new UnavailableException(
                        "no response for "
                            + Durations.formatDuration(NodeSubscription.IDLE_TIMEOUT))));
    subscriptions.replaceAll(
        (node, subscription) ->
            subscription.isClosed()
                ? startSubscription(node, subscription.createReplacement())
                : subscription);
  }

  private NodeSubscription startSubscription(Member node, NodeSubscription subscription) {
    subscription.openStream(channels.getChannel(node.name(), node.address()), incarnation);
    return subscription;
  }
}
