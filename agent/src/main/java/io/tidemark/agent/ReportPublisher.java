package io.tidemark.agent;

import io.grpc.stub.ServerCallStreamObserver;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.runtime.config.BackupConfig;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one incarnation's reports to its subscribers. It keeps only the newest report, so a slow
 * subscriber neither delays a flush nor accumulates a queue. Thread-safe.
 */
final class ReportPublisher {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private final BackupConfig config;
  private final Set<Semaphore> subscriberSignals = ConcurrentHashMap.newKeySet();
  private volatile @Nullable FlushReport newestReport;

  ReportPublisher(BackupConfig config) {
    this.config = config;
  }

  /** Replaces the newest report. Never blocks. */
  void publishReport(FlushReport report) {
    newestReport = report;
    subscriberSignals.forEach(Semaphore::release);
  }

  /**
   * Sends reports and heartbeats until the calling thread is interrupted. While the transport is
   * congested it sends nothing, and tries again at the next report or heartbeat.
   */
  void streamUpdates(
      ServerCallStreamObserver<AgentUpdate> subscriber, Supplier<AgentStatusMessage> currentStatus)
      throws InterruptedException {
    var signal = new Semaphore(0);
    subscriberSignals.add(signal);
    try {
      FlushReport sentReport = null;
      while (!subscriber.isCancelled()) {
        signal.drainPermits();
        if (subscriber.isReady()) {
          FlushReport report = newestReport;
          var update = AgentUpdate.newBuilder().setStatus(currentStatus.get());
          encodeNewReport(report, sentReport).ifPresent(update::setReport);
          subscriber.onNext(update.build());
          sentReport = report;
        }
        var _ = signal.tryAcquire(HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      }
    } finally {
      subscriberSignals.remove(signal);
    }
  }

  private Optional<FlushReportMessage> encodeNewReport(
      @Nullable FlushReport report, @Nullable FlushReport sentReport) {
    if (report == null) {
      return Optional.empty();
    }
    FlushReport parent =
        sentReport != null && sentReport.runId() == report.runId() ? sentReport : null;
    if (parent != null && parent.sequence() == report.sequence()) {
      return Optional.empty();
    }
    return Optional.of(ReportCodec.encodeReport(report, config.deltaReports() ? parent : null));
  }
}
