package io.tidemark.agent;

import io.grpc.stub.ServerCallStreamObserver;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.coverage.RunUploads;
import io.tidemark.coverage.UploadCodec;
import io.tidemark.runtime.config.BackupConfig;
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
  private final BackupConfig config;
  private final Set<Semaphore> subscriberSignals = ConcurrentHashMap.newKeySet();
  private volatile @Nullable RunUploads newestUploads;

  ReportPublisher(BackupConfig config) {
    this.config = config;
  }

  /** Replaces the newest state. Never blocks. */
  void publishUploads(RunUploads uploads) {
    newestUploads = uploads;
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
      RunUploads sentUploads = null;
      while (!subscriber.isCancelled()) {
        signal.drainPermits();
        if (subscriber.isReady()) {
          RunUploads uploads = newestUploads;
          AgentUpdate.Builder update =
              uploads == null
                  ? AgentUpdate.newBuilder()
                  : UploadCodec.encodeUploads(uploads, sentUploads, config.deltaReports());
          subscriber.onNext(update.setStatus(currentStatus.get()).build());
          sentUploads = uploads;
        }
        var _ = signal.tryAcquire(UploadCodec.HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      }
    } finally {
      subscriberSignals.remove(signal);
    }
  }
}
