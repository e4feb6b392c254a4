package io.tidemark.registry.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.registry.task.TaskDestinations.Target;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaskDestinationsTest {
  private static final TaskSpec FIRST =
      new TaskSpec(
          new TaskName("task"),
          new IncarnationId("a"),
          "file:///a",
          100,
          KeyRanges.ALL,
          Duration.ofSeconds(1));
  private static final TaskSpec SECOND = createDestination("b");
  private static final TaskSpec THIRD = createDestination("c");
  private static final RegistryState RUNNING =
      RegistryState.EMPTY.registerTasks(List.of(FIRST, SECOND));

  private static TaskSpec createDestination(String id) {
    return FIRST.createDestination(new IncarnationId(id), "file:///" + id, 100);
  }

  private static List<Target> bindTargets(RegistryState state) {
    return state.listLiveTasks().stream()
        .map(task -> new Target(task.getIncarnation(), task.intentVersion()))
        .toList();
  }

  private static RegistryState setIntent(
      RegistryState state, List<Target> targets, TaskIntent intent) {
    return new TaskDestinations(state).setIntent(targets, intent, /* isForTask= */ true);
  }

  @Test
  void storesTheTaskIdOnlyForFurtherDestinations() {
    assertThat(new String(DocumentCodec.encodeDocument("/registry", FIRST), UTF_8))
        .doesNotContain("joined");
    assertThat(
            DocumentCodec.decodeDocument(
                "/registry",
                DocumentCodec.encodeDocument("/registry", RUNNING),
                RegistryState.class))
        .isEqualTo(RUNNING);
  }

  @Test
  void refusesARepeatedUrlAndAFourthDestination() {
    assertThatThrownBy(
            () ->
                RUNNING.registerTask(
                    FIRST.createDestination(new IncarnationId("x"), SECOND.storageUrl(), 100)))
        .hasMessageContaining("already has the destination file:///b");
    assertThatThrownBy(() -> RUNNING.registerTasks(List.of(THIRD, createDestination("d"))))
        .hasMessageContaining("the limit is 3");
  }

  @Test
  void recordsAnIntentForAllDestinationsOnce() {
    RegistryState paused = setIntent(RUNNING, bindTargets(RUNNING), TaskIntent.PAUSE);

    assertThat(paused.tasks()).extracting(TaskRecord::intent).containsOnly(TaskIntent.PAUSE);
    assertThat(setIntent(paused, bindTargets(RUNNING).reversed(), TaskIntent.PAUSE))
        .isEqualTo(paused);
    assertThat(paused.registerTask(THIRD).tasks().getLast().intent()).isEqualTo(TaskIntent.PAUSE);
  }

  @Test
  void refusesACommandThatWouldMissAnAddedDestination() {
    RegistryState extended = RUNNING.registerTask(THIRD);

    assertThatThrownBy(() -> setIntent(extended, bindTargets(RUNNING), TaskIntent.REMOVE))
        .hasMessageContaining("has added the destination file:///c");
    assertThatThrownBy(
            () ->
                new TaskDestinations(extended)
                    .updateSpecs(
                        bindTargets(RUNNING), spec -> spec.withRetention(Duration.ofDays(1))))
        .hasMessageContaining("has added the destination file:///c");
  }

  @Test
  void refusesADelayedDestinationAfterARemovalOrAnUpdate() {
    RegistryState removed = setIntent(RUNNING, bindTargets(RUNNING), TaskIntent.REMOVE);
    RegistryState updated =
        new TaskDestinations(RUNNING)
            .updateSpecs(
                bindTargets(RUNNING), spec -> spec.withFlushInterval(Duration.ofSeconds(2)));

    assertThatThrownBy(() -> removed.registerTask(THIRD)).hasMessageContaining("has been removed");
    assertThatThrownBy(() -> updated.registerTask(THIRD))
        .hasMessageContaining("has changed the settings");
  }

  @Test
  void failedDestinationReleasesItsHoldAndBlocksNoCommand() {
    RegistryState failed = RUNNING.failTask(FIRST.incarnation(), "backlog");

    assertThat(RUNNING.raiseRetention(900, Map.of(SECOND.incarnation(), 500L)).retentionTs())
        .isEqualTo(100);
    assertThat(failed.raiseRetention(900, Map.of(SECOND.incarnation(), 500L)).retentionTs())
        .isEqualTo(500);
    assertThat(setIntent(failed, bindTargets(failed), TaskIntent.PAUSE).tasks())
        .extracting(TaskRecord::intent)
        .containsExactly(TaskIntent.RUN, TaskIntent.PAUSE);
  }

  @Test
  void taskOutlivesItsFirstDestinationAndKeepsItsLast() {
    List<Target> targets = bindTargets(RUNNING);
    RegistryState reduced =
        new TaskDestinations(RUNNING)
            .removeDestination(targets.getFirst())
            .finishRemoval(FIRST.incarnation());

    assertThat(reduced.registerTask(THIRD).listLiveIncarnations())
        .containsExactly(SECOND.incarnation(), THIRD.incarnation());
    assertThatThrownBy(() -> new TaskDestinations(reduced).removeDestination(targets.getLast()))
        .hasMessageContaining("is the only destination");
  }

  @Test
  void recoversAllDestinationsOfALostTask() {
    RegistryState recovered =
        RegistryState.EMPTY
            .recoverTask(RUNNING.tasks().getLast())
            .recoverTask(RUNNING.tasks().getFirst());

    assertThat(recovered.listLiveIncarnations()).isEqualTo(RUNNING.listLiveIncarnations());
  }
}
