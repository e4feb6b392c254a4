package io.tidemark.placement;

import com.google.common.base.Ticker;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.election.TimestampBound;
import io.tidemark.metadata.topology.Member;
import io.tidemark.placement.fleet.FleetController;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.placement.timestamp.TimestampOracle;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.time.InstantSource;

/** The state and background work of one term as the placement leader. It is never reused. */
final class PlacementTerm implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(300);
  private static final Duration UPGRADE_CHECK_INTERVAL = Duration.ofSeconds(2);

  /** ZooKeeper's leader may have last seen the session one renewal before the latest one. */
  private static final Duration LEASE_DURATION =
      MetadataClient.ELECTION_SESSION_TIMEOUT.minus(RENEWAL_INTERVAL.multipliedBy(2));

  private final TimestampOracle oracle;
  private final RoutingTable routingTable;
  private final FleetController fleet;
  private final PeriodicTask leaseRenewal;
  private final PeriodicTask upgradeCheck;

  PlacementTerm(
      Term term,
      MetadataClient metadata,
      ClusterAdmin admin,
      ServerContext context,
      long predecessorBoundTs) {
    TimestampBound bound = metadata.getTimestampBound();
    oracle =
        new TimestampOracle(
            InstantSource.system(), Ticker.systemTicker(), LEASE_DURATION, predecessorBoundTs);
    routingTable =
        new RoutingTable(
            term.getEpoch(),
            node -> metadata.getMembership().findCachedMember(node).map(Member::address),
            context.getConfig().store().electionTimeout(),
            Ticker.systemTicker());
    fleet = new FleetController(metadata, routingTable, admin, context);
    leaseRenewal =
        PeriodicTask.start(
            "timestamp-lease",
            RENEWAL_INTERVAL,
            () -> oracle.renewLease(boundTs -> bound.raiseBound(term, boundTs)));
    upgradeCheck =
        PeriodicTask.start(
            "activate-protocol-version",
            UPGRADE_CHECK_INTERVAL,
            metadata.getClusterVersion()::activateLatestVersion);
  }

  TimestampOracle getOracle() {
    return oracle;
  }

  RoutingTable getRoutingTable() {
    return routingTable;
  }

  FleetController getFleet() {
    return fleet;
  }

  @Override
  public void close() {
    leaseRenewal.close();
    upgradeCheck.close();
    fleet.close();
  }
}
