package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.StoreResources;
import io.tidemark.simulation.cluster.MachineFactory;
import io.tidemark.simulation.environment.Fault;
import io.tidemark.simulation.environment.InMemoryStorage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Select seeds with {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=M}. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 2000);

  private static final MachineFactory IN_MEMORY =
      group -> new GroupStateMachine(group, new InMemoryStorage());

  @TempDir Path scratchDirectory;

  @Test
  void everySeedIsSafeAndRecovers() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .mapToObj(seed -> catchThrowable(() -> runSeed(seed)))
        .filter(Objects::nonNull)
        .findAny()
        .ifPresent(failure -> fail(failure.getMessage(), failure));
  }

  /** It takes a tenth of the seeds, because a run has two clusters. */
  @Test
  void standbyServesOnlyTheHistoryOfItsSource() {
    long readCount =
        LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEED_COUNT, 10))
            .parallel()
            .map(
                seed ->
                    Simulation.runSeed(seed, IN_MEMORY, scratchDirectory, /* hasStandby= */ true)
                        .count("standby reads"))
            .sum();

    assertThat(readCount).isPositive();
  }

  @Test
  void seedDeterminesTheRunInMemoryAndOnRocksDb() {
    try (var resources = new StoreResources(8 << 20, 64 << 20, 64)) {
      MachineFactory onRocksDb =
          group ->
              GroupStateMachine.open(
                  group, Files.createTempDirectory(scratchDirectory, "replica"), resources);
      for (long seed = 0; seed < 3; seed++) {
        assertThat(Simulation.runSeed(seed, onRocksDb, scratchDirectory).entrySet())
            .isEqualTo(runSeed(seed).entrySet());
      }
    }
  }

  @Test
  void runsReachEveryFaultAndOutcome() {
    Multiset<String> totals = TreeMultiset.create();
    LongStream.range(0, 50).mapToObj(this::runSeed).forEach(totals::addAll);

    assertThat(totals.elementSet())
        .containsAll(Lists.transform(List.of(Fault.values()), Fault::name))
        .contains(
            "commits COMMITTED",
            "commits PENDING",
            "commits ROLLED_BACK",
            "reads",
            "floor responses",
            "restores that needed a join",
            "move aborts",
            "move files",
            "collected commit records",
            "move finishes",
            "abandoned runs",
            "added destinations",
            "removed destinations",
            "missing objects",
            "rejected runs",
            "checkpoint writes running",
            "checkpoint writes paused",
            "checkpoint writes failed",
            "checkpoint writes removed",
            "rejected checkpoint writes");
  }

  private Multiset<String> runSeed(long seed) {
    return Simulation.runSeed(seed, IN_MEMORY, scratchDirectory);
  }
}
