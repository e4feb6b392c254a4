package io.tidemark.runtime.rpc;

import com.google.common.collect.Maps;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the path of a link that gets no response by one that does: a new connection, or else a
 * relay. A server that is dead, paused or overloaded answers no path sooner, and keeps its
 * connections. Thread-safe. See journal/partial-failures.md.
 *
 * @param connector opens a new connection to an address
 * @param relayLister returns the links to some servers that may reach an address, the best first
 */
record PathSelector(
    Function<String, ManagedChannel> connector, Function<String, List<Link>> relayLister) {
  /** How long the callers of a link wait for any response before its path is tested. */
  static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A path that has not failed is tested alone for this long, so that a slow call costs a single
   * probe.
   */
  private static final Duration COMPARISON_DELAY = Duration.ofMillis(400);

  /**
   * How long a connection with large requests may be silent before a new one replaces it. On a slow
   * network a probe waits behind them, and a new connection answers only because it has no queue.
   */
  private static final Duration BULK_RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CANDIDATE_TIMEOUT = Duration.ofMillis(800);

  /** Ends last, so that a server that resumes from a pause can still answer the current path. */
  private static final Duration CURRENT_PATH_TIMEOUT = Duration.ofSeconds(1);

  private static final Logger logger = LoggerFactory.getLogger(PathSelector.class);

  private static final Counter PATH_CHANGES =
      Counter.builder()
          .name("tidemark_rpc_path_changes_total")
          .help("Connections that were replaced by a direct or a relayed one that answered.")
          .labelNames("path")
          .register();

  private static final Gauge RELAYED_LINKS =
      Gauge.builder()
          .name("tidemark_rpc_relayed_links")
          .help("Connections to the address that pass through a relay, because its link fails.")
          .labelNames("address")
          .register();

  /** Tests the path of a link whose callers are waiting. Blocks for up to two seconds. */
  void repairLink(Link link) throws InterruptedException {
    Duration delay = link.hasFailedProbe() ? Duration.ZERO : COMPARISON_DELAY;
    var current = new PathProbe(link.getPathChannel(), delay.plus(CURRENT_PATH_TIMEOUT));
    Thread.sleep(delay);
    EventLoops.awaitPendingResponses();
    if (!current.hasSucceeded() && link.hasWaitedFor(RESPONSE_TIMEOUT)) {
      comparePaths(link, current);
    }
    link.recordProbe(current.hasSucceeded() || !link.hasWaitedFor(RESPONSE_TIMEOUT));
    // A stream whose window is full sends nothing more, so a failed path is tested again unasked.
    if (current.hasSucceeded() || !link.hasOpenCall()) {
      link.restartWait();
    }
  }

  /** Ends the use of a relay if a direct connection answers. */
  void restoreDirectPath(Link link) throws InterruptedException {
    ManagedChannel direct = connector.apply(link.getAddress());
    try {
      if (new PathProbe(direct, CANDIDATE_TIMEOUT).awaitSuccess()) {
        replacePath(link, direct, null);
      }
    } finally {
      closeUnlessUsed(link, direct);
    }
  }

  private void comparePaths(Link link, PathProbe current) throws InterruptedException {
    String address = link.getAddress();
    ManagedChannel direct = connector.apply(address);
    try {
      var directProbe = new PathProbe(direct, CANDIDATE_TIMEOUT);
      // An overloaded server can miss one probe, and would gain nothing from a relay.
      List<Link> relays = link.hasFailedProbe() ? relayLister.apply(address) : List.of();
      Map<Link, PathProbe> relayProbes = Maps.toMap(relays, relay -> probeRelay(relay, address));
      if (current.awaitSuccess()) {
        return;
      }
      // A direct connection is preferred, and a failed probe may have ended at once.
      boolean isDirect = directProbe.awaitSuccess();
      EventLoops.awaitPendingResponses();
      for (Map.Entry<Link, PathProbe> relay : relayProbes.entrySet()) {
        if (!isDirect && relay.getValue().awaitSuccess() && link.hasWaitedFor(RESPONSE_TIMEOUT)) {
          String relayAddress = relay.getKey().getAddress();
          replacePath(link, connector.apply(relayAddress), relayAddress);
          return;
        }
      }
      boolean isBulk = link.hasSentLargeRequestWithin(BULK_RESPONSE_TIMEOUT.multipliedBy(2));
      if (isDirect && link.hasWaitedFor(isBulk ? BULK_RESPONSE_TIMEOUT : RESPONSE_TIMEOUT)) {
        replacePath(link, direct, null);
      }
    } finally {
      closeUnlessUsed(link, direct);
    }
  }

  private static PathProbe probeRelay(Channel relay, String address) {
    return new PathProbe(Relay.createChannel(relay, address), CANDIDATE_TIMEOUT);
  }

  private static void replacePath(
      Link link, ManagedChannel connection, @Nullable String relayAddress) {
    if (link.findRelayAddress().isPresent() != (relayAddress != null)) {
      RELAYED_LINKS.labelValues(link.getAddress()).inc(relayAddress == null ? -1 : 1);
    }
    link.replacePath(connection, relayAddress);
    PATH_CHANGES.labelValues(relayAddress == null ? "direct" : "relayed").inc();
    if (relayAddress == null) {
      logger.info("Calling {} over a new direct connection", link.getAddress());
    } else {
      logger.warn("The link to {} fails; relaying through {}", link.getAddress(), relayAddress);
    }
  }

  private static void closeUnlessUsed(Link link, ManagedChannel connection) {
    if (!connection.equals(link.getConnection())) {
      connection.shutdownNow();
    }
  }
}
