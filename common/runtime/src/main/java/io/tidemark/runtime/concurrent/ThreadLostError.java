package io.tidemark.runtime.concurrent;

/** Ends a thread that its process cannot work without. A server exits when it sees this error. */
public final class ThreadLostError extends Error {
  private static final long serialVersionUID = 1;

  private ThreadLostError(Throwable cause) {
    super("the thread '%s' has failed".formatted(Thread.currentThread().getName()), cause);
  }

  /** Returns the body for an essential thread, which throws this error if {@code loop} fails. */
  public static Runnable guardLoop(Runnable loop) {
    return () -> {
      try {
        loop.run();
      } catch (RuntimeException | Error e) {
        throw new ThreadLostError(e);
      }
    };
  }
}
