package io.tidemark.coordinator.owner;

import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskOwnerGrpc;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.diagnosis.SourceDiagnosis;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.watchdog.TermWatchdog;
import io.tidemark.registry.task.GapRecords;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link OwnerTerm} whenever this process is elected, and answers queries about its tasks.
 */
public final class OwnerService extends TaskOwnerGrpc.TaskOwnerImplBase
    implements ElectionListener {
  private static final Gauge IS_OWNER =
      Gauge.builder()
          .name("tidemark_coordinator_owner")
          .help("1 while this coordinator is elected, otherwise 0")
          .register();
  private static final Counter TERMS =
      Counter.builder()
          .name("tidemark_coordinator_terms_total")
          .help("Terms that this coordinator has started")
          .register();

  private final CoordinatorContext context;
  private final HeapMonitor heapMonitor;
  private final TermWatchdog watchdog;
  private final GapRecords gaps;
  private volatile @Nullable OwnerTerm currentTerm;

  public OwnerService(CoordinatorContext context, TermWatchdog watchdog, HeapMonitor heapMonitor) {
    this.context = context;
    this.heapMonitor = heapMonitor;
    this.watchdog = watchdog;
    gaps = new GapRecords(context.metadata());
  }

  @Override
  public void startTerm(Term term) {
    TERMS.inc();
    IS_OWNER.inc();
    currentTerm = new OwnerTerm(context, term, watchdog, heapMonitor);
  }

  @Override
  public void endTerm(Term term) {
    Optional<OwnerTerm> endedTerm = Optional.ofNullable(currentTerm);
    currentTerm = null;
    endedTerm.ifPresent(OwnerTerm::close);
    IS_OWNER.dec();
  }

  @Override
  public void getTaskProgress(TaskReference task, StreamObserver<TaskProgress> observer) {
    RpcErrors.sendResponse(observer, () -> addSourceState(task, getDriver(task).reportProgress()));
  }

  private TaskProgress addSourceState(TaskReference task, TaskProgress progress) {
    return context
        .getRegistry()
        .getCachedState()
        .findTask(new IncarnationId(task.getIncarnation()))
        .map(TaskRecord::spec)
        .map(
            spec ->
                SourceDiagnosis.addSourceState(
                    progress,
                    spec,
                    context.sourceStore().getLogWindows(),
                    gaps.findCachedGap(spec),
                    Instant.now()))
        .orElse(progress);
  }

  public boolean isOwner() {
    return currentTerm != null;
  }

  @Override
  public void summarizeKeySpace(TaskReference task, StreamObserver<KeySpaceSummary> observer) {
    RpcErrors.sendResponse(observer, () -> getDriver(task).summarizeKeySpace());
  }

  private TaskDriver getDriver(TaskReference task) {
    return Optional.ofNullable(currentTerm)
        .flatMap(term -> term.findDriver(new IncarnationId(task.getIncarnation())))
        .orElseThrow(
            () ->
                new UnavailableException(
                    "%s does not own task '%s'".formatted(context.name(), task.getName())));
  }
}
