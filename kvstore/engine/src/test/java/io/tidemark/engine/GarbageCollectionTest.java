package io.tidemark.engine;

import static io.tidemark.api.proto.KvError.Code.TIMESTAMP_TOO_OLD;
import static io.tidemark.engine.TestCommands.createCheck;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createForget;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createRollback;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GarbageCollectionTest extends GroupTestBase {
  private TestGroup group;

  @BeforeEach
  void openFirstGroup() throws IOException {
    group = openGroup(1, createRange("", "m"));
  }

  @Test
  void keepsExactlyWhatReadsFromTheCollectionTimestampNeed() {
    IntStream.rangeClosed(2, 3000)
        .forEach(commitTs -> group.commitWrite("a=" + commitTs, commitTs));
    group.commitWrite("b=1", 10);
    group.commitWrite("b", 20);
    group.applyCommands(createRollback(30, "c"));

    collectGarbage(2998);

    assertThat(group.readValue("a", 2998)).isEqualTo("2998");
    assertThat(group.readValue("a", 2997)).isEqualTo("TIMESTAMP_TOO_OLD");
    assertThat(
            Stream.of(Table.LATEST, Table.HISTORY, Table.OUTCOMES)
                .map(table -> countRows(group, table)))
        .containsExactly(1, 2, 0);
    group.assertError(createPrewrite(15, "b", "b=2"), TIMESTAMP_TOO_OLD);
    group.assertError(createPrewrite(30, "c", "c=1"), TIMESTAMP_TOO_OLD);
  }

  @Test
  void commitRecordOutlivesItsVersionUntilTheClientForgetsIt() throws IOException {
    TestGroup other = openGroup(2, createRange("m", ""));
    group.applyCommands(createPrewrite(10, "a", "a=1"), createCommit(10, "a", 11));
    group.commitWrite("a=2", 20);

    collectGarbage(5000);
    group.moveRegion("a", other, 5000);

    assertThat(countRows(other, Table.HISTORY)).isZero();
    assertThat(other.applyForStatus(createCheck(10, "a", 5000)).getCommitTs()).isEqualTo(11);
    other.applyCommands(createForget(10, "a"));
    assertThat(countRows(other, Table.OUTCOMES)).isZero();
  }

  @Test
  void retriedCommitIsNeverCalledRolledBackAfterItsRecordIsGone() {
    group.commitWrite("a=1", 11);
    group.commitWrite("a=2", 20);

    collectGarbage(30);

    group.assertError(createCommit(10, "a", 11), TIMESTAMP_TOO_OLD);
    group.assertError(createRollback(10, "a"), TIMESTAMP_TOO_OLD);
  }

  @Test
  void transactionThatHoldsItsLocksCommitsAfterAnyDelay() {
    group.applyCommands(createPrewrite(10, "a", "a=1"));

    collectGarbage(500);
    group.applyCommands(createPrewrite(10, "a", "a=1"), createCommit(10, "a", 600));

    assertThat(group.readValue("a", 600)).isEqualTo("1");
  }

  @Test
  void forgettingARolledBackTransactionKeepsItsRollbackRecord() {
    group.applyCommands(createRollback(10, "a"), createForget(10, "a"));

    assertThat(group.applyForStatus(createPrewrite(10, "a", "a=1")).getState())
        .isEqualTo(TransactionStatus.State.ROLLED_BACK);
  }

  private void collectGarbage(long gcTs) {
    group.applyCommands(createRetention(gcTs, 0));
    group.machine().collectGarbage();
  }
}
