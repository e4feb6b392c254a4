package io.tidemark.agent.check;

import com.google.common.base.Throwables;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that one task's feed has broken its contract. A new run would not know the watermarks
 * that exposed the violation, so none may start. Thread-safe.
 */
public final class FeedViolationFlag {
  private final Consumer<String> taskFailer;
  private volatile @Nullable FeedViolationException violation;

  /** {@code taskFailer} fails the task with the given reason, or throws. */
  public FeedViolationFlag(Consumer<String> taskFailer) {
    this.taskFailer = taskFailer;
  }

  /** Remembers the root cause of {@code failure}, if that is a violation. */
  public void recordFailure(Exception failure) {
    if (Throwables.getRootCause(failure) instanceof FeedViolationException cause) {
      violation = cause;
    }
  }

  /** After a violation, every call tries to fail the task and then throws. */
  public void checkNoViolation() {
    FeedViolationException recorded = violation;
    if (recorded != null) {
      taskFailer.accept(recorded.getMessage());
      throw recorded;
    }
  }
}
