package io.tidemark.coordinator.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.api.proto.ProbeDutiesRequest.MissingUploads;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.LifecycleCheck;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Names the duties of an owner, and probes whether this coordinator could perform them. */
public record OwnerHealthChecks(CoordinatorContext context) {
  /** One reachable node suffices, because it relays the calls to the others. */
  public static final String REPORT_CHECK = "reach a node";

  public static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final int CONCURRENT_LOOKUP_COUNT = 64;
  private static final ExecutorService EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

  public static String nameWriteCheck(TaskSpec task) {
    return "write the checkpoint of task %s (%s)".formatted(task.name(), task.incarnation());
  }

  public static String nameLocationCheck(TaskSpec task) {
    return "find the uploads of task %s (%s)".formatted(task.name(), task.incarnation());
  }

  public static String nameLifecycleCheck(TaskSpec task) {
    return "store the state of task %s (%s) where the nodes read it"
        .formatted(task.name(), task.incarnation());
  }

  /** Probes all duties concurrently, and returns the error of each that fails or times out. */
  public Map<String, String> probeDuties(ProbeDutiesRequest request) {
    Map<String, Runnable> probes = new LinkedHashMap<>();
    probes.put(REPORT_CHECK, this::checkNodes);
    for (TaskRecord task : context.getRegistry().readState().tasks()) {
      TaskSpec spec = task.spec();
      probes.put(
          nameWriteCheck(spec), () -> context.storages().getStorage(spec).checkWriteAccess());
      if (request.getUnconfirmedIncarnationsList().contains(spec.incarnation().value())) {
        probes.put(nameLifecycleCheck(spec), () -> confirmLifecycle(spec));
      }
      request.getMissingUploadsList().stream()
          .filter(missing -> new IncarnationId(missing.getIncarnation()).equals(spec.incarnation()))
          .forEach(
              missing -> probes.put(nameLocationCheck(spec), () -> findUploads(spec, missing)));
    }
    List<String> duties = List.copyOf(probes.keySet());
    List<Future<Object>> results =
        invokeProbes(probes.values().stream().map(Executors::callable).toList());
    Map<String, String> errors = new HashMap<>();
    for (int index = 0; index < duties.size(); index++) {
      Future<Object> result = results.get(index);
      if (result.state() == Future.State.FAILED) {
        errors.put(duties.get(index), String.valueOf(result.exceptionNow().getMessage()));
      } else if (result.state() != Future.State.SUCCESS) {
        errors.put(duties.get(index), "no result within %d ms".formatted(TIMEOUT.toMillis()));
      }
    }
    return errors;
  }

  private void checkNodes() {
    if (!context.getNodes().isEmpty()
        && NodeSample.pingNodes(context.getNodes(), context.channels()).isEmpty()) {
      throw new UnavailableException(
          "none of %d nodes answers".formatted(context.getNodes().size()));
    }
  }

  private void confirmLifecycle(TaskSpec spec) {
    new LifecycleCheck(context)
        .confirmLifecycle(spec, context.storages().getStorage(spec).readCheckpoint().lifecycle());
  }

  /** Fails unless more leaders upload to this location than to the owner's. */
  private void findUploads(TaskSpec spec, MissingUploads missing) {
    TaskStorage storage = context.storages().getStorage(spec);
    int foundCount =
        Collections.frequency(
            ConcurrentCalls.mapAll(
                missing.getObjectNamesList(), CONCURRENT_LOOKUP_COUNT, storage::containsObject),
            true);
    if (foundCount <= missing.getFoundLeaderCount()) {
      throw new UnavailableException(
          "this coordinator's storage location lacks the uploads of %d nodes"
              .formatted(missing.getObjectNamesCount() - foundCount));
    }
  }

  private static List<Future<Object>> invokeProbes(List<Callable<Object>> probes) {
    try {
      return EXECUTOR.invokeAll(probes, TIMEOUT.toMillis(), MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("the probes were interrupted", e);
    }
  }
}
