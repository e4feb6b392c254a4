package io.tidemark.registry.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.runtime.text.Json;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryGapTest {
  private static final TaskSpec OLD = createSpec("old");
  private static final TaskSpec NEW = createSpec("new");
  private static final RegistryState RUNNING = RegistryState.EMPTY.registerTask(OLD);

  private static TaskSpec createSpec(String incarnation) {
    return new TaskSpec(
        new TaskName("task"),
        new IncarnationId(incarnation),
        "file:///storage",
        100,
        KeyRanges.ALL,
        Duration.ofSeconds(1));
  }

  private static RegistryState loseHistory(RegistryState state) {
    return state.failTask(OLD.incarnation(), HistoryGap.formatFailure("compacted"));
  }

  @Test
  void readsTheStoredRecord() {
    assertThat(
            Json.MAPPER.readValue(
                "{\"failed_incarnation\":\"old\",\"after_ts\":300,\"reason\":\"compacted\"}",
                HistoryGap.class))
        .isEqualTo(HistoryGap.of(loseHistory(RUNNING).tasks().getFirst(), 300));
  }

  @Test
  void replacesAFailedTaskInOneIdempotentStep() {
    RegistryState replaced = loseHistory(RUNNING).replaceTask(OLD.incarnation(), NEW);

    assertThat(replaced.listLiveIncarnations()).containsExactly(NEW.incarnation());
    assertThat(replaced.findTask(OLD.incarnation()).orElseThrow().intent())
        .isEqualTo(TaskIntent.REMOVE);
    assertThat(replaced.replaceTask(OLD.incarnation(), NEW)).isEqualTo(replaced);
  }

  @Test
  void replacesNoTaskThatIsLivePausedRemovedOrHasAnotherFailure() {
    for (RegistryState state :
        List.of(
            RUNNING,
            RUNNING.failTask(OLD.incarnation(), "the source was replaced"),
            loseHistory(RUNNING.setIntent(OLD.incarnation(), TaskIntent.PAUSE)),
            loseHistory(RUNNING).setIntent(OLD.incarnation(), TaskIntent.REMOVE))) {
      assertThatThrownBy(() -> state.replaceTask(OLD.incarnation(), NEW))
          .isInstanceOf(InvalidInputException.class);
    }
  }
}
