package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The operations that wait to be sent to one node, in the order that best relieves an overload.
 * Many threads add; one polls.
 *
 * <p>Urgent operations and those that release or renew locks go first, then prewrites, whose
 * transactions hold locks elsewhere, then reads. The newest read goes first: a transaction whose
 * read has waited is likely to conflict, so in arrival order a long queue would complete almost
 * none. Every fourth read is the oldest, so none waits for more than four times the reads that
 * preceded it.
 */
final class RequestQueue {
  static final int CAPACITY_PER_KIND = 1 << 16;
  static final int READS_PER_OLDEST_READ = 4;

  private final Queue<KvStream.Request> completions = new LinkedBlockingQueue<>(CAPACITY_PER_KIND);
  private final Queue<KvStream.Request> prewrites = new LinkedBlockingQueue<>(CAPACITY_PER_KIND);
  private final Deque<KvStream.Request> reads = new LinkedBlockingDeque<>(CAPACITY_PER_KIND);
  private final List<Queue<KvStream.Request>> queues = List.of(completions, prewrites, reads);
  private long polledReadCount;

  /** Returns false if the queue is full. */
  boolean offerRequest(KvStream.Request request) {
    if (request.operation().getIsUrgent()) {
      return completions.offer(request);
    }
    return switch (request.operation().getRequestCase()) {
      case GET, SCAN, CHECKSUM -> reads.offer(request);
      case PREWRITE -> prewrites.offer(request);
      default -> completions.offer(request);
    };
  }

  /** Returns the next request; a read or a prewrite only if {@code includeNewWork} is true. */
  KvStream.@Nullable Request pollRequest(boolean includeNewWork) {
    KvStream.Request request = completions.poll();
    if (request != null || !includeNewWork) {
      return request;
    }
    request = prewrites.poll();
    if (request != null || reads.isEmpty()) {
      return request;
    }
    return ++polledReadCount % READS_PER_OLDEST_READ == 0 ? reads.pollFirst() : reads.pollLast();
  }

  int countRequests() {
    return completions.size() + prewrites.size() + reads.size();
  }

  /** Removes the requests whose callers have stopped waiting. Takes linear time. */
  void removeAbandonedRequests() {
    queues.forEach(queue -> queue.removeIf(request -> request.result().isDone()));
  }

  void failRequests(TidemarkException cause) {
    for (Queue<KvStream.Request> queue : queues) {
      for (var request = queue.poll(); request != null; request = queue.poll()) {
        request.result().completeExceptionally(cause);
      }
    }
  }
}
