package io.tidemark.agent.flush;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The uploads in progress of one run. Each is acknowledged on its own thread as soon as it is
 * stored, so a report never waits for the next flush. Only the flush loop calls these methods.
 */
final class PendingUploads implements AutoCloseable {
  private final FlushRun run;
  private final ExecutorService executor;
  private final Consumer<FlushRun.Progress> progressConsumer;
  private final Deque<Future<?>> uploads = new ArrayDeque<>();
  private boolean isClosed;

  /** {@code progressConsumer} receives the progress in order, and none after {@link #close}. */
  PendingUploads(
      FlushRun run, ExecutorService executor, Consumer<FlushRun.Progress> progressConsumer) {
    this.run = run;
    this.executor = executor;
    this.progressConsumer = progressConsumer;
  }

  /** Seals the run's next segment, which must not coincide with an acknowledgement. */
  synchronized Segment sealSegment(FlushRun.ChangeReader reader, int maxBytes) {
    return run.sealSegment(reader, maxBytes);
  }

  /** Starts {@code upload}, which returns its segment's sequence once that is in storage. */
  void startUpload(LongSupplier upload) {
    uploads.add(executor.submit(() -> acknowledgeUpload(upload.getAsLong())));
  }

  /** Waits for all but the newest {@code maxRemainingCount} uploads. */
  void awaitUploads(int maxRemainingCount) throws InterruptedException, ExecutionException {
    while (uploads.size() > maxRemainingCount) {
      uploads.element().get();
      uploads.remove();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    uploads.forEach(upload -> upload.cancel(true));
  }

  private synchronized void acknowledgeUpload(long sequence) {
    if (!isClosed) {
      run.acknowledgeUpload(sequence).forEach(progressConsumer);
    }
  }
}
