package io.tidemark.testkit.chaos;

import static io.tidemark.launcher.plan.ProcessRole.COMPACTOR;
import static io.tidemark.launcher.plan.ProcessRole.COORDINATOR;
import static io.tidemark.launcher.plan.ProcessRole.METADATA;
import static io.tidemark.launcher.plan.ProcessRole.NODE;
import static io.tidemark.launcher.plan.ProcessRole.OBJECT_STORE;
import static io.tidemark.launcher.plan.ProcessRole.PLACEMENT;

import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.testkit.fault.Fault;
import io.tidemark.testkit.fault.FaultKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws rounds of simultaneous faults. Each kind leads one round before any kind leads another. */
final class FaultPlanner {
  /** Longer than every session, election, request and operation timeout. */
  private static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(35);

  private final List<FaultKind> kinds;
  private final List<ProcessSpec> processes;
  private final Random random;
  private final List<FaultKind> remainingKinds = new ArrayList<>();

  FaultPlanner(List<FaultKind> kinds, List<ProcessSpec> processes, Random random) {
    this.kinds = kinds;
    this.processes = processes;
    this.random = random;
  }

  /** Returns one to three faults, each of a different layer. */
  List<Fault> planRound() {
    if (remainingKinds.isEmpty()) {
      remainingKinds.addAll(kinds);
      Collections.shuffle(remainingKinds, random);
    }
    List<Fault> faults = new ArrayList<>(List.of(planFault(remainingKinds.removeLast())));
    for (int attempt = random.nextInt(3); attempt > 0; attempt--) {
      FaultKind kind = chooseElement(kinds);
      if (faults.stream().noneMatch(fault -> fault.kind().getLayer() == kind.getLayer())) {
        faults.add(planFault(kind));
      }
    }
    return faults;
  }

  private Fault planFault(FaultKind kind) {
    ProcessSpec target =
        chooseElement(
            processes.stream().filter(process -> canTarget(kind, process.role())).toList());
    Duration duration =
        random.nextInt(10) == 0 ? LONG_FAULT_DURATION : Duration.ofSeconds(random.nextInt(2, 12));
    return new Fault(kind, target.name(), duration, random.nextLong());
  }

  private static boolean canTarget(FaultKind kind, ProcessRole role) {
    return switch (kind) {
      case KILL, PAUSE, KILL_CLUSTER, POWER_CUT_CLUSTER, ROLLING_RESTART, RANDOM_PARTITION -> true;
      // The guarantees assume that the object store keeps what it acknowledged.
      case POWER_CUT, HUNG_DISK, EMPTY_DISK, OLD_DISK, FULL_DISK, READ_ONLY_DISK ->
          role != OBJECT_STORE;
      case CLOCK_SKEW,
          CLOCK_OFF_BY_AN_HOUR,
          NO_THREADS,
          NO_FILE_DESCRIPTORS,
          NO_MEMORY,
          WRONG_SETTINGS,
          WRONG_CERTIFICATE,
          ISOLATE,
          ONE_WAY_PARTITION,
          CUT_LINKS,
          DROP_LARGE_PACKETS,
          DROP_LARGE_PACKETS_ON_LINKS ->
          role != OBJECT_STORE;
      case DEAD_NODE_AND_RESTART, DEAD_NODE_AND_CRASH -> role == NODE;
      case ISOLATE_FROM_PEERS -> role == NODE || role == METADATA;
      case METADATA_ROLLBACK, METADATA_BIT_FLIP, METADATA_PARTITION -> role == METADATA;
      case CLONE, CLONE_DURING_PAUSE -> role != OBJECT_STORE;
      case NEW_PORT, FOREIGN_PROCESS -> role != OBJECT_STORE && role != METADATA;
      case CUT_FROM_CLIENTS -> role == PLACEMENT || role == NODE;
      case CUT_FROM_NODES, CUT_FROM_SOME_NODES, ISOLATE_EXCEPT_METADATA ->
          role == PLACEMENT || role == COORDINATOR;
      case WRONG_LOCATION -> role == NODE || role == COORDINATOR || role == COMPACTOR;
      case SWAPPED_PORTS, FLIPPED_BIT -> role == NODE;
      case SILENT_STREAM, NODE_UPLOADS_BLOCKED -> role == NODE;
      case STORAGE_SLOW,
          STORAGE_DOWN,
          STORAGE_ERRORS,
          STORAGE_LOST_REPLIES,
          STORAGE_LATE_WRITES,
          STORAGE_SHORT_PAGES ->
          role == OBJECT_STORE;
    };
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
