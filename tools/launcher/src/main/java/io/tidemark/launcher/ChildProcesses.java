package io.tidemark.launcher;

import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The processes that are killed when this JVM exits, so that an interrupted command or test leaves
 * none behind. Thread-safe.
 */
final class ChildProcesses {
  private final List<Process> processes = new ArrayList<>();
  private boolean exiting;

  ChildProcesses() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::killAll, "kill-child-processes"));
  }

  synchronized Process startChild(Supplier<Process> starter) {
    if (exiting) {
      throw new TidemarkException("cannot start a process because the launcher is exiting");
    }
    processes.removeIf(process -> !process.isAlive());
    processes.add(starter.get());
    return processes.getLast();
  }

  /** Lets the processes started so far outlive this JVM. */
  synchronized void detachAll() {
    processes.clear();
  }

  private synchronized void killAll() {
    exiting = true;
    processes.forEach(Process::destroyForcibly);
  }
}
