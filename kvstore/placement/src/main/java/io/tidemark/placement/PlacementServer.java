package io.tidemark.placement;

import com.google.common.base.Ticker;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.routing.PlacementAddresses;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Candidate;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.metadata.watchdog.TermWatchdog;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.placement.timestamp.BoundCopy;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.Role;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The placement role of a process: a candidate in the election that serves while it leads. */
public final class PlacementServer implements AutoCloseable {
  private static final Duration PROGRESS_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration INDEX_CHECK_INTERVAL = Duration.ofMillis(200);

  /** Leaves about half of the time of the routing table's lock to lookups and heartbeats. */
  private static final Duration INDEX_PAUSE = Duration.ofMillis(5);

  private final ServerContext context;
  private final Predicate<MetadataClient> restoreCheck;
  private final MetadataClient metadata;
  private final TidemarkClient client;
  private final AtomicReference<@Nullable PlacementTerm> currentTerm = new AtomicReference<>();
  private final Membership.Registration registration;
  private final PlacementHealthChecks duties;
  private final TermWatchdog watchdog;
  private final PeriodicTask progressCheck;
  private final RoutingTable routingTable;
  private final PeriodicTask indexer;
  private final BoundCopy boundCopy;
  private final Candidate candidate;

  /**
   * Connects to the metadata servers, adds the service and joins the election.
   *
   * @param restoreCheck reads whether a restore is running, which suspends region moves
   */
  public PlacementServer(ServerContext context, Predicate<MetadataClient> restoreCheck) {
    this.restoreCheck = restoreCheck;
    this.context = context;
    metadata =
        MetadataClient.connectServer(context.getConfig(), MetadataClient.ELECTION_SESSION_TIMEOUT);
    registration = metadata.registerServer(context, MemberRole.PLACEMENT);
    client = TidemarkClient.connect(context.getConfig(), context.getChannelPool());
    duties = new PlacementHealthChecks(metadata.getMembership(), context.getChannelPool());
    watchdog =
        new TermWatchdog(
            metadata,
            MemberRole.PLACEMENT,
            context.getChannelPool(),
            _ -> duties.probeDuties(),
            NodeSample.TIMEOUT,
            Ticker.systemTicker());
    context.getRpcServer().addService(watchdog, Role.NODE);
    progressCheck =
        PeriodicTask.start("check-progress", PROGRESS_CHECK_INTERVAL, this::checkProgress);
    routingTable =
        new RoutingTable(
            new SecureRandom().nextLong(1, Long.MAX_VALUE),
            node -> metadata.getMembership().findCachedMember(node).map(Member::address),
            context.getConfig().store().electionTimeout(),
            Ticker.systemTicker());
    indexer = PeriodicTask.start("index-routes", INDEX_CHECK_INTERVAL, this::indexRoutes);
    boundCopy =
        new BoundCopy(
            context.getDataDirectory(), StoreMetadata.of(metadata).getTimestampBound()::readBound);
    PlacementMetrics.IS_LEADER.set(0);
    context
        .getRpcServer()
        .addDirectService(
            new PlacementService(
                this::getCurrentTerm,
                routingTable,
                boundCopy,
                new ServerProbe(metadata.getMembership(), context.getChannelPool())),
            Role.READER,
            Map.of(
                PlacementGrpc.getReportGroupsMethod(),
                Role.NODE,
                PlacementGrpc.getDrainNodeMethod(),
                Role.ADMIN,
                PlacementGrpc.getRemoveNodeMethod(),
                Role.ADMIN,
                PlacementGrpc.getOverrideGroupMethod(),
                Role.ADMIN));
    candidate = metadata.joinElection(context, MemberRole.PLACEMENT, new TermListener());
  }

  @Override
  public void close() {
    candidate.close();
    progressCheck.close();
    indexer.close();
    boundCopy.close();
    registration.close();
    client.close();
    metadata.close();
  }

  /** A standby probes too, so that it knows the nodes' clocks when it is elected. */
  private void checkProgress() {
    var _ = duties.probeDuties();
    PlacementTerm current = currentTerm.get();
    if (current != null) {
      watchdog.checkProgress(
          current.getTerm(), duties::listStalledChecks, ProbeDutiesRequest.getDefaultInstance());
    }
  }

  private void indexRoutes() throws InterruptedException {
    while (routingTable.indexNextGroup()) {
      Thread.sleep(INDEX_PAUSE);
    }
    routingTable.prepareNextPage();
  }

  private PlacementTerm getCurrentTerm() {
    PlacementTerm term = currentTerm.get();
    if (term == null) {
      throw PlacementAddresses.createStandbyError(
          context.getName(),
          metadata.getMembership().getCachedMembers(MemberRole.PLACEMENT).stream()
              .map(Member::address)
              .toList());
    }
    return term;
  }

  private final class TermListener implements ElectionListener {
    @Override
    public void startTerm(Term term) {
      currentTerm.set(
          new PlacementTerm(
              term,
              metadata,
              client.getAdmin(),
              context,
              routingTable,
              boundCopy,
              duties,
              () -> restoreCheck.test(metadata)));
      PlacementMetrics.IS_LEADER.set(1);
    }

    @Override
    public void endTerm(Term term) {
      PlacementTerm endedTerm = currentTerm.getAndSet(null);
      PlacementMetrics.IS_LEADER.set(0);
      if (endedTerm != null) {
        endedTerm.close();
      }
    }
  }
}
