package io.tidemark.launcher.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.file.TextFiles;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Starts and signals the processes of one cluster directory. It keeps no state of its own, so it
 * also controls processes that another launcher started.
 */
public final class ProcessControl {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /** A process that was just killed keeps its sockets until its last thread has exited. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Runs its arguments at a low CPU priority. With autogroup scheduling, only the nice value of the
   * session counts, and Linux accepts one unprivileged change of such a value per 100 ms.
   */
  private static final String LOW_PRIORITY_SCRIPT =
      """
      for attempt in $(seq 100); do
        [ -e /proc/self/autogroup ] || break
        echo 15 2>/dev/null >/proc/self/autogroup && break
        sleep 0.1
      done
      exec nice -n 15 "$@"
      """;

  /** The scheduling priority of a new process. */
  public enum CpuPriority {
    NORMAL,
    LOW
  }

  private final ClusterDirectory directory;

  public ProcessControl(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Returns the running process. The kernel reuses PIDs, so the PID file counts only if the command
   * line of that process names the same run directory.
   */
  public Optional<ProcessHandle> findHandle(ProcessSpec process) {
    String runDirectory = directory.getRunDirectory(process) + File.separator;
    return Optional.of(getPidFile(process))
        .filter(Files::exists)
        .map(file -> Longs.tryParse(TextFiles.readText(file).strip()))
        .flatMap(ProcessHandle::of)
        .filter(handle -> handle.info().commandLine().orElse("").contains(runDirectory));
  }

  /** Starts {@code process} in a new session, so that it outlives the caller's terminal. */
  public Process startProcess(ClusterPlan plan, ProcessSpec process, CpuPriority priority) {
    Path runDirectory = directory.getRunDirectory(process);
    // Without the lock, a concurrent launcher could overwrite the PID file with that of a
    // duplicate.
    try (var lockFile =
            FileChannel.open(Files.createDirectories(runDirectory).resolve("lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      return startLockedProcess(plan, process, priority);
    } catch (IOException e) {
      throw new TidemarkException("cannot start %s: %s".formatted(process.name(), e), e);
    }
  }

  private Process startLockedProcess(ClusterPlan plan, ProcessSpec process, CpuPriority priority)
      throws IOException {
    Optional<ProcessHandle> running = findHandle(process);
    if (running.isPresent()) {
      throw new InvalidInputException(
          "%s is already running with PID %d".formatted(process.name(), running.get().pid()));
    }
    if (!RetryPolicy.forPolling(PORT_RELEASE_TIMEOUT)
        .waitUntil(() -> Ports.findBindError(process).isEmpty())) {
      Ports.checkFree(process);
    }
    Process started = createBuilder(plan, process, priority).start();
    try {
      Files.writeString(getPidFile(process), started.pid() + "\n");
    } catch (IOException e) {
      started.destroyForcibly(); // Without its PID file it could never be stopped.
      throw e;
    }
    return started;
  }

  /** Sends the signal {@code signalName}, such as {@code STOP}, to a running process. */
  public void sendSignal(ProcessSpec process, String signalName) {
    if (findHandle(process).filter(handle -> sendSignal(handle, signalName)).isEmpty()) {
      throw new TidemarkException(
          "cannot send SIG%s: %s is not running".formatted(signalName, process.name()));
    }
  }

  private static boolean sendSignal(ProcessHandle handle, String signalName) {
    // The shell's built-in command, because a minimal system has no kill program.
    return Programs.runProgram("sh", "-c", "kill -s %s %d".formatted(signalName, handle.pid()))
        .succeeded();
  }

  /** Sends SIGKILL to those of {@code processes} that run, and waits until they have exited. */
  public void killProcesses(List<ProcessSpec> processes) {
    if (!signalAndWait(processes, KILL_TIMEOUT, ProcessHandle::destroyForcibly)) {
      throw new TidemarkException("not all of %s exited after SIGKILL".formatted(processes));
    }
  }

  /** Sends SIGTERM, and SIGKILL after {@code timeout}. A paused process is resumed to handle it. */
  public void stopProcesses(List<ProcessSpec> processes, Duration timeout) {
    boolean exited =
        signalAndWait(
            processes,
            timeout,
            handle -> {
              handle.destroy();
              sendSignal(handle, "CONT");
            });
    if (!exited) {
      killProcesses(processes);
    }
  }

  private boolean signalAndWait(
      List<ProcessSpec> processes, Duration timeout, Consumer<ProcessHandle> signal) {
    Map<ProcessSpec, ProcessHandle> handles = new HashMap<>();
    processes.forEach(
        process -> findHandle(process).ifPresent(handle -> handles.put(process, handle)));
    handles.values().forEach(signal);
    return RetryPolicy.forPolling(timeout)
        .waitUntil(
            () -> {
              handles.entrySet().removeIf(entry -> hasExited(entry.getKey(), entry.getValue()));
              return handles.isEmpty();
            });
  }

  /** A zombie that its parent never reaps stays "alive", but has no command line and no sockets. */
  private boolean hasExited(ProcessSpec process, ProcessHandle handle) {
    return !handle.isAlive()
        || (findHandle(process).isEmpty() && Ports.findBindError(process).isEmpty());
  }

  private ProcessBuilder createBuilder(ClusterPlan plan, ProcessSpec process, CpuPriority priority)
      throws IOException {
    Path logFile = directory.getLogFile(process);
    LocalFiles.createPrivateDirectories(requireNonNull(logFile.getParent()));

    ProcessBuilder builder =
        new ProcessBuilder("setsid")
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true);

    Map<String, String> environment = builder.environment();
    if (plan.environment().containsKey("AWS_ACCESS_KEY_ID")) {
      // The caller's session token or service endpoint must not combine with these credentials.
      environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    }
    environment.putIfAbsent("MALLOC_ARENA_MAX", "2");
    environment.putAll(plan.environment());
    environment.putAll(process.environment());

    if (priority == CpuPriority.LOW) {
      builder.command().addAll(List.of("sh", "-c", LOW_PRIORITY_SCRIPT, "sh"));
    }
    if (process.role() == ProcessRole.OBJECT_STORE) {
      Minio.configureProcess(builder, directory, plan, process);
    } else {
      JavaCommand.configureProcess(builder, directory, plan, process);
    }
    return builder;
  }

  private Path getPidFile(ProcessSpec process) {
    return directory.getRunDirectory(process).resolve("pid");
  }
}
