package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createCheck;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createHeartbeat;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRollback;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.KvError;
import io.tidemark.engine.proto.Command;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that name another key than the primary as {@code primary_key}. */
class PrimaryKeyTest extends GroupTestBase {
  private TestGroup group;

  @BeforeEach
  void lockSecondaryKey() throws IOException {
    group = openGroup(1, KeyRange.ALL);
    group.applyCommands(createPrewrite(10, "a", "b=1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "unlocked"})
  void refusesTheRequestAndKeepsTheLock(String key) {
    for (Command command :
        List.of(
            createRollback(10, key),
            createCommit(10, key, 20),
            createCheck(10, key, 9999),
            createHeartbeat(10, key, 9999))) {
      KvError error = group.tryCommand(command).getKv().getError();
      assertThat(error.getCode()).isEqualTo(KvError.Code.INVALID_ARGUMENT);
      assertThat(error.getMessage()).contains("its primary key is 'a'");
    }
    assertThat(group.readValue("b", 20)).isEqualTo("LOCKED");
  }

  @Test
  void entryOfProtocolVersion2IsAppliedAsThatVersionAppliesIt() {
    group.applyEntry(/* epochId= */ 1, /* protocolVersion= */ 2, createRollback(10, "b"));

    assertThat(group.machine().getStatus().lockCount()).isZero();
  }

  @Test
  void locksThatNameDifferentPrimariesRemainResolvable() {
    group.applyCommands(createPrewrite(10, "x", "y=1"), createCheck(10, "x", 9999));

    assertThat(group.machine().getStatus().lockCount()).isZero();
  }
}
