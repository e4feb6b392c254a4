package io.tidemark.registry.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestMetadataServer;
import io.tidemark.metadata.zookeeper.Document;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TaskRegistryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private TestMetadataServer server;
  private MetadataClient first;
  private MetadataClient second;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new TestMetadataServer(directory);
    first = server.connectClient();
    second = server.connectClient();
  }

  @Test
  void registrySurvivesSerializationAndReachesWatchers() {
    var notificationCount = new AtomicInteger();
    TaskRegistry.of(second).addListener(notificationCount::incrementAndGet);
    TaskSpec spec = createSpec("ledger");
    TaskRegistry.of(first).registerTask(spec);
    RegistryState expected =
        TaskRegistry.of(first)
            .reserveRestore(
                new RestoreReservation("r", spec.ranges().complement(), spec.incarnation(), 5));

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                TaskRegistry.of(second).getCachedState().equals(expected)
                    && notificationCount.get() > 0);
    assertThat(TaskRegistry.of(second).readState()).isEqualTo(expected);
  }

  @Test
  void delayedUpdateCannotUndoALaterOne() {
    TaskRegistry registry = TaskRegistry.of(first);
    TaskSpec spec = createSpec("ledger");
    long observedVersion = registry.registerTask(spec).tasks().getFirst().intentVersion();

    // The later command only confirms the retention that the delayed one would shorten.
    RegistryState expected = registry.updateSpec(spec.incarnation(), _ -> spec, observedVersion);

    assertThatThrownBy(
            () ->
                registry.updateSpec(
                    spec.incarnation(),
                    old -> old.withRetention(Duration.ofMinutes(35)),
                    observedVersion))
        .hasMessageContaining("a later command");
    assertThat(registry.updateSpec(spec.incarnation(), _ -> spec, observedVersion))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "REMOVE"})
  void delayedCommandCannotUndoALaterResumeOfARunningTask(TaskIntent delayedIntent) {
    TaskRegistry registry = TaskRegistry.of(first);
    TaskSpec spec = createSpec("ledger");
    long observedVersion = registry.registerTask(spec).tasks().getFirst().intentVersion();

    RegistryState expected =
        registry.setIntent(spec.incarnation(), TaskIntent.RUN, observedVersion);

    assertThatThrownBy(() -> registry.setIntent(spec.incarnation(), delayedIntent, observedVersion))
        .hasMessageContaining("a later command");
    assertThat(registry.setIntent(spec.incarnation(), TaskIntent.RUN, observedVersion))
        .as("a retry of the resume")
        .isEqualTo(expected);
  }

  @Test
  void failureDoesNotRefuseARemoval() {
    TaskRegistry registry = TaskRegistry.of(first);
    TaskSpec spec = createSpec("ledger");
    long observedVersion = registry.registerTask(spec).tasks().getFirst().intentVersion();
    registry.failTask(spec.incarnation(), "the backlog is too large");

    assertThat(registry.setIntent(spec.incarnation(), TaskIntent.REMOVE, observedVersion).tasks())
        .extracting(TaskRecord::intent)
        .containsExactly(TaskIntent.REMOVE);
  }

  @Test
  void absentTaskHasEndedOnlyIfItsRemovalCouldLeaveNoRecord() {
    record Identity(int formatVersion, String clusterId) {}
    new Document<>(first.getSession(), "/cluster", Identity.class, new Identity(0, "test"))
        .updateValue(_ -> new Identity(1, "test"));
    TaskRegistry upgrading = TaskRegistry.of(server.connectClient());
    TaskSpec removed = createSpec("removed");
    TaskSpec live = createSpec("live");
    upgrading.registerTask(removed);
    upgrading.registerTask(live);
    upgrading.setIntent(removed.incarnation(), TaskIntent.REMOVE);
    long savedVersion =
        new Document<>(first.getSession(), "/registry", RegistryState.class, RegistryState.EMPTY)
            .updateValue(state -> state.finishRemoval(removed.incarnation()))
            .version();
    TaskSpec lost = createSpec("lost");

    upgrading.saveUnrecordedEndsVersion();
    upgrading.recordEarlyEnd(removed.incarnation(), 1);
    upgrading.recordEarlyEnd(live.incarnation(), 2);
    upgrading.recordEarlyEnd(lost.incarnation(), savedVersion + 1);

    assertThat(List.of(removed, live, lost))
        .filteredOn(spec -> upgrading.hasRecordedEnd(spec.incarnation()))
        .containsExactly(removed);
  }

  /**
   * Expected to fail: release 0.5.0 saved no version before it activated protocol version 2. A
   * group keeps the stream of an absent task until its end is recorded.
   */
  @Test
  void knownIssueTaskRemovedJustBeforeAnUpgradeToRelease050HasNoEnd() {
    record Identity(int formatVersion, String clusterId) {}
    new Document<>(first.getSession(), "/cluster", Identity.class, new Identity(0, "test"))
        .updateValue(_ -> new Identity(2, "test"));
    TaskRegistry upgrading = TaskRegistry.of(server.connectClient());
    TaskSpec removed = createSpec("removed");
    upgrading.registerTask(removed);
    upgrading.setIntent(removed.incarnation(), TaskIntent.REMOVE);
    new Document<>(first.getSession(), "/registry", RegistryState.class, RegistryState.EMPTY)
        .updateValue(state -> state.finishRemoval(removed.incarnation()));

    upgrading.saveUnrecordedEndsVersion();
    upgrading.recordEarlyEnd(removed.incarnation(), 1);

    assertThatThrownBy(
            () ->
                assertThat(upgrading.hasRecordedEnd(removed.incarnation()))
                    .as("the end of the removed task")
                    .isTrue())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the end of the removed task");
  }

  @Test
  void removalVersionFromLostMetadataDoesNotRefuseANewStart() {
    TaskRegistry registry = TaskRegistry.of(first);
    TaskSpec spec = createSpec("ledger");
    new Document<>(first.getSession(), "/removed-task-names/ledger", Long.class, 0L)
        .updateValue(_ -> 1000L);

    RegistryState state =
        registry.registerTask(List.of(spec), registry.readState().version(), _ -> {});

    assertThat(state.listLiveIncarnations()).containsExactly(spec.incarnation());
  }

  @Test
  void delayedStartCannotUndoALaterRemoval() {
    TaskRegistry registry = TaskRegistry.of(first);
    TaskSpec removed = createSpec("ledger");
    TaskSpec delayed = createSpec("ledger");
    long observedVersion = registry.registerTask(removed).version();

    long removalVersion = registry.setIntent(removed.incarnation(), TaskIntent.REMOVE).version();
    assertThatThrownBy(() -> registry.registerTask(List.of(delayed), observedVersion, _ -> {}))
        .hasMessageContaining("a later command has removed task 'ledger'");
    registry.finishRemoval(removed.incarnation());
    assertThatThrownBy(() -> registry.registerTask(List.of(delayed), observedVersion, _ -> {}))
        .hasMessageContaining("a later command has removed task 'ledger'");
    assertThatThrownBy(() -> registry.registerTask(removed))
        .hasMessage("incarnation %s has been removed", removed.incarnation());

    assertThat(
            registry.registerTask(List.of(createSpec("other")), observedVersion, _ -> {}).tasks())
        .hasSize(1);
    assertThat(registry.registerTask(List.of(delayed), removalVersion, _ -> {}).tasks()).hasSize(2);
  }

  @Test
  void concurrentRegistrationsOfOneNameHaveOneWinner() throws Exception {
    List<Callable<RegistryState>> registrations = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      TaskRegistry registry = TaskRegistry.of(index % 2 == 0 ? first : second);
      TaskSpec spec = createSpec("task-" + index / 4);
      registrations.add(() -> registry.registerTask(spec));
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(registrations))
          .filteredOn(future -> future.state() == Future.State.SUCCESS)
          .hasSize(3);
    }
    assertThat(TaskRegistry.of(first).readState().tasks())
        .extracting(TaskRecord::registryVersion)
        .containsExactly(1L, 2L, 3L);
  }

  private static TaskSpec createSpec(String name) {
    var ranges =
        KeyRanges.of(
            new KeyRange(Key.MINIMUM, Key.parseHex("00")),
            new KeyRange(Key.parseHex("ff"), Key.MAXIMUM));
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "s3://bucket/prefix",
        100,
        ranges,
        Duration.ofMillis(1500),
        Duration.ofDays(35),
        "/etc/keyset.json");
  }
}
