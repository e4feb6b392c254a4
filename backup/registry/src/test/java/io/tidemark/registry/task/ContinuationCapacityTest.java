package io.tidemark.registry.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tasks that start on other ranges while a restore that continues its backup is loading. */
class ContinuationCapacityTest {
  private static final KeyRanges RESTORED_RANGES = KeyRanges.of(KeyRange.ofUtf8("a", "m"));
  private static final KeyRanges OTHER_RANGES = KeyRanges.of(KeyRange.ofUtf8("m", "z"));

  @Test
  void childTakesTheEntryOfItsRestoreInAFullRegistry() {
    RegistryState state =
        RegistryState.EMPTY.reserveRestore(
            new RestoreReservation("restore", RESTORED_RANGES, IncarnationId.generate(), 50));
    for (int count = 1; count < RegistryState.MAX_ENTRY_COUNT; count++) {
      state = state.registerTask(createSpec("task-" + count, OTHER_RANGES));
    }
    RegistryState full = state;
    assertThatThrownBy(() -> full.registerTask(createSpec("last", OTHER_RANGES)))
        .hasMessageContaining("the limit is");
    TaskSpec child = createSpec("payments", RESTORED_RANGES);

    assertThat(full.registerContinuation("restore", child).listLiveIncarnations())
        .contains(child.incarnation());
  }

  @Test
  void reservationHoldsTheNameOfItsChildUntilItEnds() {
    RegistryState state =
        RegistryState.EMPTY.reserveRestore(createReservation("first", RESTORED_RANGES));
    TaskSpec child = createSpec("payments", RESTORED_RANGES);
    TaskSpec other = createSpec("payments", OTHER_RANGES);

    assertThatThrownBy(() -> state.registerTask(other))
        .hasMessageContaining("will continue its backup");
    assertThatThrownBy(() -> state.reserveRestore(createReservation("second", OTHER_RANGES)))
        .hasMessageContaining("will continue its backup");
    assertThat(state.registerContinuation("first", child).listLiveIncarnations())
        .containsExactly(child.incarnation());
    assertThat(state.finishRestore("first", 60).registerTask(other).listLiveIncarnations())
        .containsExactly(other.incarnation());
  }

  @Test
  void nameOfATaskCannotBeReserved() {
    RegistryState state = RegistryState.EMPTY.registerTask(createSpec("payments", OTHER_RANGES));

    assertThatThrownBy(() -> state.reserveRestore(createReservation("first", RESTORED_RANGES)))
        .hasMessageContaining("task 'payments' already exists");
  }

  @Test
  void reservationIsStoredWithAndWithoutAName() {
    RestoreReservation named = createReservation("first", RESTORED_RANGES);

    for (RestoreReservation restore : List.of(named, named.finishAt(60))) {
      byte[] document = DocumentCodec.encodeDocument("restore", restore);
      assertThat(new String(document, UTF_8).contains("\"child_name\":\"payments\""))
          .isEqualTo(restore.isActive());
      assertThat(DocumentCodec.decodeDocument("restore", document, RestoreReservation.class))
          .isEqualTo(restore);
    }
  }

  private static RestoreReservation createReservation(String id, KeyRanges ranges) {
    return new RestoreReservation(id, ranges, IncarnationId.generate(), 50)
        .withChildName(new TaskName("payments"));
  }

  private static TaskSpec createSpec(String name, KeyRanges ranges) {
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "file:///backups",
        /* startTs= */ 100,
        ranges,
        Duration.ofSeconds(1));
  }
}
