package io.tidemark.restore.standby;

import io.tidemark.api.restore.StandbyStore;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Candidate;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.worker.LiveNodes;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.Role;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a node a worker, and a candidate to read the backup, while its cluster has a standby. The
 * election only avoids duplicate work: the writes of a deposed reader are harmless.
 */
public final class StandbyService implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The records that a worker reads ahead. Its sealed periods can take as much again. */
  private static final long BUFFER_BYTES = SortResources.PROCESS_BUDGET_BYTES / 2;

  private final ServerContext context;
  private final MetadataClient metadata;
  private final Supplier<StandbyStore> targetOpener;
  private final BooleanSupplier isEligible;
  private final SortResources resources;
  private final StandbyWorkerService worker;
  private final PeriodicTask candidacyTask;
  private @Nullable Candidate candidate;

  /** {@code isEligible} selects a few nodes, so that the election does not grow with a cluster. */
  public StandbyService(
      ServerContext context,
      MetadataClient metadata,
      Supplier<StandbyStore> targetOpener,
      BooleanSupplier isEligible) {
    this.context = context;
    this.metadata = metadata;
    this.targetOpener = targetOpener;
    this.isEligible = isEligible;
    resources =
        SortResources.forProcess(context.getDataDirectory().resolve("standby"))
            .withDiskReserve(context.getDiskReserve());
    worker =
        new StandbyWorkerService(
            context.getName(),
            context.getChannelPool()::getChannel,
            (spec, incarnation) -> StandbyBackup.open(spec, incarnation, spec.storageUrl()),
            targetOpener,
            resources,
            BUFFER_BYTES);
    context.getRpcServer().addService(worker, Role.ADMIN);
    candidacyTask = PeriodicTask.start("standby-candidacy", CHECK_INTERVAL, this::updateCandidacy);
    TaskRegistry.of(metadata).addListener(candidacyTask::requestRun);
  }

  private void updateCandidacy() {
    boolean hasStandby = TaskRegistry.of(metadata).getCachedState().findStandby().isPresent();
    if (!hasStandby) {
      worker.releaseResources();
    }
    if (!hasStandby || !isEligible.getAsBoolean()) {
      leaveElection();
    } else if (candidate == null) {
      candidate =
          metadata.joinElection(
              context,
              MemberRole.NODE,
              metadata.getElection(StandbyRegistry.ELECTION_NAME),
              new TermListener());
    }
  }

  private StandbyWorkers openWorkers(StandbyRecord record) {
    return new StandbyWorkers(
        () -> LiveNodes.listAddresses(metadata),
        context.getChannelPool()::getChannel,
        record.spec(),
        record.incarnation(),
        resources);
  }

  private void leaveElection() {
    if (candidate != null) {
      candidate.close();
      candidate = null;
    }
  }

  @Override
  public void close() {
    candidacyTask.close();
    leaveElection();
    worker.releaseResources();
  }

  private final class TermListener implements ElectionListener {
    private Runnable termCloser = () -> {};

    @Override
    public void startTerm(Term term) {
      StandbyStore target = targetOpener.get();
      var work = new StandbyTerm(context, metadata, target, term, StandbyService.this::openWorkers);
      termCloser =
          () -> {
            work.close();
            target.close();
          };
    }

    @Override
    public void endTerm(Term term) {
      termCloser.run();
      termCloser = () -> {};
    }
  }
}
