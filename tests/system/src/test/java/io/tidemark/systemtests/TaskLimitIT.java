package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Long region bounds make each task over all keys need 32 MiB of a coordinator's 256 MiB heap. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TaskLimitIT {
  private static final int REGION_COUNT = 2000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture =
        new TaskFaultFixture(
            directory,
            new ClusterOptions()
                .setSplitKeys(createSplitKeys(REGION_COUNT - 1, "x"))
                .addJvmOption(ProcessRole.COORDINATOR, "-Xmx256m"));
    TaskFaultFixture.waitUntil(
        "placement to know every region",
        () ->
            fixture.client.getAdmin().listGroups().stream()
                    .mapToInt(GroupRoute::getRegionCount)
                    .sum()
                == REGION_COUNT);
  }

  @Test
  @Order(1)
  void admitsOnlyTheConcurrentTasksThatFitInTheHeap() {
    List<TaskName> names =
        IntStream.range(0, 8).mapToObj(index -> new TaskName("task-" + index)).toList();

    List<Optional<Throwable>> failures =
        ConcurrentCalls.mapAll(names, names.size(), TaskLimitIT::tryStartTask);

    assertThat(failures.stream().flatMap(Optional::stream))
        .hasSize(5)
        .hasOnlyElementsOfType(InvalidInputException.class)
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("coordinator heap"));
    List<TaskStatus> tasks = fixture.tasks.listTasks();
    assertThat(tasks).hasSize(3);
    assertThatThrownBy(
            () ->
                fixture.tasks.checkAdmission(
                    fixture.createOptions(new TaskName("child"), Duration.ofSeconds(2)), TIMEOUT))
        .hasMessageContaining("coordinator heap");
    for (TaskStatus task : tasks) {
      fixture.tasks.waitForCheckpoint(new TaskName(task.getName()), OptionalLong.empty(), TIMEOUT);
    }
  }

  @Test
  @Order(2)
  void suspendsOneTaskWhileSplitRegionsExceedTheHeap() {
    List<TaskName> names =
        fixture.tasks.listTasks().stream().map(task -> new TaskName(task.getName())).toList();
    // Both halves of a region share a span, so only the reports grow.
    List<Key> splitKeys = new ArrayList<>(createSplitKeys(REGION_COUNT, "y"));
    splitKeys.addAll(createSplitKeys(REGION_COUNT / 4, "z"));
    var _ = ConcurrentCalls.mapAll(splitKeys, 16, fixture.client.getAdmin()::splitRegion);

    TaskFaultFixture.waitUntil(
        "the suspension of " + names.getLast(),
        () ->
            fixture.tasks.getTaskStatus(names.getLast()).getBlockersList().stream()
                .anyMatch(blocker -> blocker.getReason() == TaskBlocker.Reason.OWNER_HEAP));
    fixture.tasks.waitForCheckpoint(names.getFirst(), OptionalLong.empty(), TIMEOUT);

    fixture.tasks.removeTask(names.getFirst(), TIMEOUT);
    fixture.tasks.waitForCheckpoint(names.getLast(), OptionalLong.empty(), TIMEOUT);
  }

  private static List<Key> createSplitKeys(int keyCount, String padding) {
    return IntStream.rangeClosed(1, keyCount)
        .mapToObj(index -> Key.ofUtf8("%04d".formatted(index) + padding.repeat(4000)))
        .toList();
  }

  private static Optional<Throwable> tryStartTask(TaskName name) {
    return Optional.ofNullable(
        catchThrowable(() -> fixture.startTask(name, Duration.ofSeconds(2))));
  }
}
