package io.tidemark.simulation.operation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Interleaves sequential processes. One runs at a time, so the seed determines the order. */
final class Scheduler {
  private static final class Crash extends RuntimeException {
    Crash() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final class ProcessState {
    private final Semaphore turn = new Semaphore(0);
    private int remainingCallCount;

    ProcessState(int maxCallCount) {
      remainingCallCount = maxCallCount;
    }

    void beginCall() {
      if (remainingCallCount-- == 0) {
        crashCount++;
        throw new Crash();
      }
      if (random.nextDouble() < switchProbability) {
        resumeAnyProcess();
        turn.acquireUninterruptibly();
      }
    }
  }

  private final Random random;
  private final double switchProbability;
  private final List<ProcessState> processes = new ArrayList<>();
  private final Semaphore completion = new Semaphore(0);
  private @Nullable Throwable failure;
  private int crashCount;

  Scheduler(Random random) {
    this.random = random;
    switchProbability = 0.02 + 0.4 * random.nextDouble() * random.nextDouble();
  }

  /**
   * Adds a process that crashes after {@code maxCallCount} remote calls.
   *
   * @param body runs its argument before each remote call
   */
  void addProcess(int maxCallCount, Consumer<Runnable> body) {
    var process = new ProcessState(maxCallCount);
    processes.add(process);
    Thread.startVirtualThread(
        () -> {
          process.turn.acquireUninterruptibly();
          try {
            body.accept(process::beginCall);
          } catch (Crash _) {
            // A crashed process does no cleanup.
          } catch (RuntimeException | AssertionError e) {
            failure = e;
          } finally {
            processes.remove(process);
            resumeAnyProcess();
          }
        });
  }

  /** Runs all processes to their end, and throws the failure of any. */
  void runProcesses() {
    resumeAnyProcess();
    completion.acquireUninterruptibly();
    if (failure != null) {
      throw new AssertionError(failure.getMessage(), failure);
    }
  }

  int getCrashCount() {
    return crashCount;
  }

  private void resumeAnyProcess() {
    (processes.isEmpty() ? completion : processes.get(random.nextInt(processes.size())).turn)
        .release();
  }
}
