package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.coverage.Advancer;
import io.tidemark.coverage.Blocker;
import io.tidemark.coverage.DependencyAudit;
import io.tidemark.coverage.ForkDetector;
import io.tidemark.coverage.GroupReport;
import io.tidemark.registry.task.TaskSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The {@link Advancer} of one owner epoch and incarnation, shared between threads. The lock is
 * never held across I/O.
 */
public final class TaskCoverage {
  private final Advancer advancer;
  private final KeyRange span;
  private Optional<GroupReport> truncatedStream = Optional.empty();

  /**
   * Until the first {@link #raiseBaseline}, the advancer's baseline is only the task's start time.
   */
  private boolean isBaselineKnown;

  public TaskCoverage(TaskSpec spec) {
    advancer =
        new Advancer(
            spec.incarnation(),
            spec.ranges(),
            spec.startTs(),
            (first, second) -> Stream.of(first, second).parallel().forEach(Runnable::run));
    span = spec.ranges().getSpan();
  }

  public synchronized void mergeReports(List<FlushReport> reports) {
    advancer.mergeReports(reports);
  }

  /** Records, for diagnosis only, a report that has a hole and retention above the baseline. */
  synchronized void recordTruncatedStream(GroupReport report) {
    truncatedStream = Optional.of(report);
  }

  synchronized void recordLineages(FlushReport report) {
    for (StreamFlush stream : report.streams()) {
      advancer.getForkDetector().recordWatermark(stream.watermark());
    }
  }

  /**
   * Records that storage holds a checkpoint at {@code baselineTs}, which can release gated spans.
   */
  public synchronized void raiseBaseline(long baselineTs) {
    isBaselineKnown = true;
    advancer.raiseBaseline(baselineTs);
  }

  /** Records lineages that were read from storage. */
  public synchronized void inheritLineages(Map<GroupId, Lineage> lineages) {
    lineages.forEach(advancer.getForkDetector()::recordLineage);
  }

  /** See {@link ForkDetector#recordEarlierLineages}. */
  public synchronized void inheritLateLineages(List<Map<GroupId, Lineage>> lineages) {
    advancer.getForkDetector().recordEarlierLineages(lineages);
  }

  public synchronized Optional<ForkDetector.Fork> findFork() {
    return advancer.getForkDetector().findFork();
  }

  public synchronized OptionalLong findMinimumTs() {
    return advancer.findMinimumTs();
  }

  /** See {@link ForkDetector#extendLineages}. */
  synchronized Map<GroupId, Lineage> extendLineages(Map<GroupId, Lineage> prefixes) {
    return advancer.getForkDetector().extendLineages(prefixes);
  }

  synchronized Map<GroupId, Lineage> exportLineages() {
    return advancer.getForkDetector().exportLineages();
  }

  /**
   * See {@link Advancer#findBlockers(int, long)}. Omits {@code RETENTION} blockers until {@link
   * #raiseBaseline} has supplied the stored checkpoint, because retention above the start time is
   * normal.
   */
  public synchronized List<Blocker> findBlockers(int limit, long targetTs) {
    Stream<Blocker> truncation =
        truncatedStream.stream()
            .filter(report -> report.getWatermark().retentionTs() > advancer.getBaselineTs())
            .map(
                report ->
                    new Blocker(
                        span,
                        OptionalLong.empty(),
                        Blocker.Reason.RETENTION,
                        report.stream().getGroup(),
                        report.node()));
    return Stream.concat(truncation, advancer.findBlockers(limit, targetTs).stream())
        .limit(limit)
        .filter(blocker -> isBaselineKnown || blocker.reason() != Blocker.Reason.RETENTION)
        .toList();
  }

  synchronized <T> T queryAudit(Function<DependencyAudit, T> query) {
    return query.apply(advancer.getForkDetector().getAudit());
  }

  /** Runs {@code query} under the lock. It must neither block nor modify the advancer. */
  public synchronized <T> T queryAdvancer(Function<Advancer, T> query) {
    return query.apply(advancer);
  }
}
