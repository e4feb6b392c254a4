package io.tidemark.simulation.operation;

import static io.tidemark.simulation.check.Violations.checkProperty;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.proto.Command;
import io.tidemark.restore.operation.OperationMachine.Intent;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.simulation.operation.TargetCluster.Kind;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Select the number of seeds with {@code -Dsimulation.operationSeedCount=N}. */
class OperationSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.operationSeedCount", 5000);
  private static final int UNLIMITED_CALLS = Integer.MAX_VALUE;

  /** More than a command makes without interference. */
  private static final int MAX_CALL_COUNT = 70;

  /** The outcomes of all runs of a test, which show that its checks were reached. */
  private final Set<Outcome> allOutcomes = EnumSet.noneOf(Outcome.class);

  @ParameterizedTest
  @EnumSource
  void commandsMayCrashAfterAnyCall(Kind kind) {
    for (int firstCallCount = 0; firstCallCount < MAX_CALL_COUNT; firstCallCount++) {
      for (int secondCallCount = 0; secondCallCount < MAX_CALL_COUNT; secondCallCount++) {
        for (Intent intent : listIntents(kind)) {
          var run = new Run(kind, firstCallCount * MAX_CALL_COUNT + secondCallCount);
          run.runCommand(Intent.COMMIT, firstCallCount);
          if (firstCallCount == MAX_CALL_COUNT - 1) {
            assertThat(run.scheduler.getCrashCount()).isZero();
          }
          run.runCommand(intent, secondCallCount);
          run.endOperation();
          run.checkAtomicity();
        }
      }
    }
    assertThat(allOutcomes).contains(Outcome.COMMITTED, Outcome.ABORTED, Outcome.REFUSED);
  }

  @ParameterizedTest
  @EnumSource
  void concurrentCommandsAgreeWhileTheMetadataReverts(Kind kind) {
    runSeeds(
        kind,
        run -> {
          run.addCommands();
          for (int count = run.random.nextInt(3); count > 0; count--) {
            run.addFault(
                () ->
                    run.cluster.revertMetadata(
                        run.random.nextInt(run.cluster.getVersionCount()) + 1));
          }
          if (run.random.nextBoolean()) {
            run.addAbortAfterLostUpdate();
          }
          run.scheduler.runProcesses();
          run.endOperation();
          run.checkAtomicity();
        });
    assertThat(allOutcomes)
        .containsAll(EnumSet.complementOf(EnumSet.of(Outcome.PARTIAL, Outcome.UNVERIFIED)));
  }

  @Test
  void restoreEndsAfterTheGroupsHaveForgottenItsOutcome() {
    for (int callCount = 0; callCount < MAX_CALL_COUNT; callCount++) {
      for (Intent intent : listIntents(Kind.RESTORE)) {
        var run = new Run(Kind.RESTORE, callCount);
        run.runCommand(Intent.COMMIT, callCount);
        run.cluster.listGroups().forEach(TargetGroup::evictEndedIds);
        run.runCommand(intent, UNLIMITED_CALLS);
        run.endOperation();
        run.checkAtomicity();
      }
    }
  }

  @Test
  void rollbackEndsAndReportsNoPartialCommitAfterAGroupLosesEntries() {
    runSeeds(
        Kind.ROLLBACK,
        run -> {
          run.addCommand(Intent.COMMIT, run.drawCallCount());
          run.addLeader();
          run.addFault(run::revertGroup);
          run.scheduler.runProcesses();
          run.runCommand(Intent.RELEASE, run.drawCallCount());
          run.runCommand(Intent.COMMIT, run.drawCallCount());
          run.runCommand(Intent.COMMIT, UNLIMITED_CALLS);
          run.runCommand(Intent.ABORT, UNLIMITED_CALLS);
          checkProperty(!run.cluster.hasFence(), "a fence remains after %s", run.outcomes);
          checkProperty(
              !run.outcomes.contains(Outcome.COMMITTED) || run.cluster.hasBeenComplete(),
              "a command reported a commit that has the writes %s",
              run.cluster.listWriteTimestamps());
        });
    assertThat(allOutcomes).contains(Outcome.PARTIAL, Outcome.COMMITTED, Outcome.ABORTED);
  }

  private void runSeeds(Kind kind, Consumer<Run> scenario) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        scenario.accept(new Run(kind, seed));
      } catch (AssertionError e) {
        throw new AssertionError("seed %d: %s".formatted(seed, e.getMessage()), e);
      }
    }
  }

  private static List<Intent> listIntents(Kind kind) {
    return kind == Kind.RESTORE ? List.of(Intent.COMMIT, Intent.ABORT) : List.of(Intent.values());
  }

  private final class Run {
    final Random random;
    final TargetCluster cluster;
    final Scheduler scheduler;
    final Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);

    Run(Kind kind, long seed) {
      // The first values of Random are alike for consecutive seeds.
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      cluster = new TargetCluster(kind);
      scheduler = new Scheduler(random);
    }

    int drawCallCount() {
      return random.nextBoolean() ? UNLIMITED_CALLS : random.nextInt(MAX_CALL_COUNT);
    }

    void addCommands() {
      addCommand(Intent.COMMIT, drawCallCount());
      List<Intent> intents = listIntents(cluster.getKind());
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        Intent intent = intents.get(random.nextInt(intents.size()));
        addDelayedProcess(drawCallCount(), beginCall -> runIntent(intent, beginCall));
      }
      if (cluster.getKind() == Kind.ROLLBACK) {
        addLeader();
      }
    }

    void addCommand(Intent intent, int maxCallCount) {
      scheduler.addProcess(maxCallCount, beginCall -> runIntent(intent, beginCall));
    }

    void runCommand(Intent intent, int maxCallCount) {
      addCommand(intent, maxCallCount);
      scheduler.runProcesses();
    }

    void addLeader() {
      addDelayedProcess(
          drawCallCount(),
          beginCall -> new RollbackProcess(cluster, random, beginCall).runLeader());
    }

    void addFault(Runnable fault) {
      addDelayedProcess(UNLIMITED_CALLS, _ -> fault.run());
    }

    /** The metadata loses its last update, and an operator aborts while the command still runs. */
    void addAbortAfterLostUpdate() {
      addDelayedProcess(
          UNLIMITED_CALLS,
          beginCall -> {
            cluster.revertMetadata(Math.max(1, cluster.getVersionCount() - 1));
            runIntent(Intent.ABORT, beginCall);
          });
    }

    void revertGroup() {
      List<TargetGroup> groups = cluster.listWrittenGroups();
      TargetGroup group = groups.get(random.nextInt(groups.size()));
      cluster.revertGroup(group, 1 + random.nextInt(group.getEntryCount()));
      if (random.nextBoolean()) {
        var _ =
            group.applyCommand(Command.newBuilder().setCloseTimestamp(cluster.fetchTimestamp()));
      }
    }

    /** A server ends a rollback alone. A restore takes an abort, or after its refusal a rerun. */
    void endOperation() {
      if (cluster.getKind() == Kind.ROLLBACK) {
        runCommand(Intent.RELEASE, UNLIMITED_CALLS);
        checkProperty(!cluster.hasFence(), "a server left a fence after %s", outcomes);
      }
      runCommand(Intent.ABORT, UNLIMITED_CALLS);
      runCommand(Intent.COMMIT, UNLIMITED_CALLS);
      checkProperty(!cluster.hasFence(), "a fence remains after %s", outcomes);
      checkProperty(cluster.getPhase() == Phase.UNRECORDED, "the record remains");
    }

    void checkAtomicity() {
      List<Long> writes = cluster.listWriteTimestamps();
      checkProperty(writes.isEmpty() || cluster.isComplete(), "the writes are %s", writes);
      Set<Outcome> permitted = EnumSet.of(Outcome.REFUSED, Outcome.UNKNOWN);
      permitted.addAll(
          writes.isEmpty()
              ? Set.of(Outcome.ABORTED)
              : Set.of(Outcome.COMMITTED, Outcome.COMMITTED_DURING_ABORT));
      checkProperty(
          permitted.containsAll(outcomes), "the outcomes are %s for writes %s", outcomes, writes);
      checkProperty(!cluster.hasRecordedLoss(), "tasks have failed although no group lost entries");
    }

    private void addDelayedProcess(int maxCallCount, Consumer<Runnable> body) {
      int delayCallCount =
          random.nextInt(random.nextBoolean() ? MAX_CALL_COUNT : MAX_CALL_COUNT / 4);
      scheduler.addProcess(
          (int) Math.min(UNLIMITED_CALLS, (long) maxCallCount + delayCallCount),
          beginCall -> {
            for (int index = 0; index < delayCallCount; index++) {
              beginCall.run();
            }
            body.accept(beginCall);
          });
    }

    private void runIntent(Intent intent, Runnable beginCall) {
      var process = SimulatedProcess.create(cluster, random, beginCall);
      Outcome outcome =
          process.runSteps(intent).or(() -> process.runSteps(Intent.ABORT)).orElseThrow();
      outcomes.add(outcome);
      allOutcomes.add(outcome);
    }
  }
}
