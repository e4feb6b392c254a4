package io.tidemark.coordinator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BaseSnapshotDriverTest {
  private static final IncarnationId PARENT = new IncarnationId("parent");
  private static final KeyRanges CHILD_RANGES =
      KeyRanges.of(KeyRange.ofUtf8("c", "d"), KeyRange.ofUtf8("e", "f"));
  private static final TaskSpec CHILD =
      new TaskSpec(
          new TaskName("payments"),
          new IncarnationId("child"),
          "file:///backups",
          /* startTs= */ 100,
          CHILD_RANGES,
          Duration.ofSeconds(1));

  @Test
  void registryAuthenticatesTheParentUntilTheChildPublishes() {
    RegistryState active = registerChild(RegistryState.EMPTY);
    RegistryState finished = active.finishRestore("own", 101).raiseRetention(500, Map.of());

    assertThat(isRegisteredParent(active, PARENT, 50)).isTrue();
    assertThat(isRegisteredParent(finished, PARENT, 50)).isTrue();
    assertThat(isRegisteredParent(finished, PARENT, 49)).isFalse();
    assertThat(isRegisteredParent(finished, new IncarnationId("other"), 50)).isFalse();
  }

  @Test
  void otherRestoresAuthenticateNoParent() {
    KeyRanges enclosingRanges = KeyRanges.of(KeyRange.ofUtf8("a", "b"), KeyRange.ofUtf8("x", "y"));
    RegistryState state =
        registerChild(
                RegistryState.EMPTY
                    .reserveRestore(new RestoreReservation("aborted", CHILD_RANGES, PARENT, 30))
                    .finishRestore("aborted", 90))
            .reserveRestore(new RestoreReservation("later", enclosingRanges, PARENT, 40))
            .finishRestore("later", 110);

    assertThat(isRegisteredParent(state, PARENT, 30)).isFalse();
    assertThat(isRegisteredParent(state, PARENT, 40)).isFalse();
  }

  private static RegistryState registerChild(RegistryState state) {
    return state
        .reserveRestore(new RestoreReservation("own", CHILD_RANGES, PARENT, 50))
        .registerContinuation("own", CHILD);
  }

  private static boolean isRegisteredParent(
      RegistryState state, IncarnationId parent, long restoredTs) {
    return BaseSnapshotDriver.isRegisteredParent(
        state, CHILD, new ParentLink(parent, restoredTs, /* hasAllRanges= */ true));
  }
}
