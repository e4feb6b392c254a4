package io.tidemark.placement;

import com.google.common.base.Ticker;
import io.tidemark.api.UnavailableException;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Term;
import io.tidemark.placement.fleet.FleetController;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.placement.metadata.TimestampBound;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.placement.timestamp.BoundCopy;
import io.tidemark.placement.timestamp.TimestampOracle;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state and background work of one term as the placement leader. It is never reused. */
final class PlacementTerm implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(300);
  private static final Duration UPGRADE_CHECK_INTERVAL = Duration.ofSeconds(2);

  /**
   * The time without timestamps after a leader has failed, and the longest outage of ZooKeeper that
   * stops none.
   */
  private static final Duration LEASE_DURATION = Duration.ofSeconds(2);

  private static final Logger logger = LoggerFactory.getLogger(PlacementTerm.class);

  private final Term term;
  private final TimestampBound bound;
  private final TimestampOracle oracle;
  private final FleetController fleet;
  private final PeriodicTask leaseRenewal;
  private final PeriodicTask upgradeCheck;

  PlacementTerm(
      Term term,
      MetadataClient metadata,
      ClusterAdmin admin,
      ServerContext context,
      RoutingTable routingTable,
      BoundCopy boundCopy,
      PlacementHealthChecks duties,
      BooleanSupplier restoreCheck) {
    this.term = term;
    long predecessorBoundTs = boundCopy.readBound();
    bound = StoreMetadata.of(metadata).getTimestampBound();
    OptionalLong releasedTs = bound.readReleasedTs(predecessorBoundTs);
    OptionalLong renewalNanos = term.findPredecessorNanos();
    oracle =
        new TimestampOracle(
            InstantSource.system(),
            Ticker.systemTicker(),
            LEASE_DURATION,
            releasedTs.orElse(predecessorBoundTs),
            releasedTs.isEmpty() && renewalNanos.isPresent()
                ? renewalNanos.getAsLong() + LEASE_DURATION.toNanos()
                : System.nanoTime());
    fleet = new FleetController(metadata, routingTable, admin, context, restoreCheck);
    leaseRenewal =
        PeriodicTask.start(
            "timestamp-lease",
            RENEWAL_INTERVAL,
            () ->
                oracle.renewLease(
                    boundTs -> {
                      duties.checkClock();
                      boolean isRaised = bound.raiseBound(term, boundTs);
                      if (isRaised) {
                        boundCopy.secureBound(boundTs);
                      }
                      return isRaised;
                    }));
    upgradeCheck =
        PeriodicTask.start(
            "activate-protocol-version",
            UPGRADE_CHECK_INTERVAL,
            metadata.getClusterVersion()::activateLatestVersion);
  }

  Term getTerm() {
    return term;
  }

  TimestampOracle getOracle() {
    return oracle;
  }

  FleetController getFleet() {
    return fleet;
  }

  @Override
  public void close() {
    leaseRenewal.close();
    upgradeCheck.close();
    fleet.close();
    try {
      oracle.stopAllocation().ifPresent(lastTs -> bound.releaseBound(term, lastTs));
    } catch (UnavailableException e) {
      logger.info("The next leader must wait for the timestamp lease: {}", e.getMessage());
    }
  }
}
