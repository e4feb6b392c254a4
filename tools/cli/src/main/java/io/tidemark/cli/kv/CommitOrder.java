package io.tidemark.cli.kv;

import java.util.concurrent.CompletableFuture;

/**
 * The progress of one line, for the next line of the same key. That line may lock its keys while
 * this one commits, which doubles the rate of a key. It holds them only during that one commit
 * request, which waits for no lock, so no cycle of waits can form. Thread-safe.
 */
final class CommitOrder {
  private final CompletableFuture<Boolean> commitStart = new CompletableFuture<>();

  /** Whether the first commit request has succeeded. */
  private final CompletableFuture<Boolean> firstCommit = new CompletableFuture<>();

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  /** Call this when the line has all its locks, and all earlier lines of its keys have finished. */
  void recordCommitStart() {
    commitStart.complete(true);
  }

  /** Call this before each attempt. A successor then releases the locks that it may need. */
  void recordAttemptStart() {
    if (commitStart.isDone()) {
      firstCommit.complete(false);
    }
  }

  void recordCommit() {
    firstCommit.complete(true);
  }

  void recordCompletion() {
    firstCommit.complete(false);
    completion.complete(true);
    commitStart.complete(true);
  }

  void awaitCommitStart() {
    var _ = commitStart.join();
  }

  /**
   * Returns whether the line has committed and finished. Otherwise a successor needs a new start
   * timestamp after {@link #awaitCompletion}, or a delayed commit could still overwrite it.
   */
  boolean awaitFirstCommit() {
    return firstCommit.join() && completion.join();
  }

  void awaitCompletion() {
    var _ = completion.join();
  }

  boolean isComplete() {
    return completion.isDone();
  }
}
