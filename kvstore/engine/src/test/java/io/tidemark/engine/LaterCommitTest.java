package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createCheck;
import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createLaterCommitPrewrite;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRollback;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.TransactionStatus;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LaterCommitTest extends GroupTestBase {
  private TestGroup group;

  @BeforeEach
  void openFirstGroup() throws IOException {
    group = openGroup(1, KeyRange.ALL);
  }

  @ParameterizedTest
  @CsvSource({"90, 40, 50, 90", "20, 60, 50, 61", "20, 40, 50, 51", "50, 40, 50, 51"})
  void commitsAtTheLargestBoundAndAnswersDuplicatesAlike(
      long requestedTs, long pushTs, long closedTs, long expectedTs) {
    group.applyCommands(
        createLaterCommitPrewrite(10, "a", "a=1"),
        createCheck(10, "a", pushTs),
        createClose(closedTs));

    assertThat(group.applyForStatus(createCommit(10, "a", requestedTs)).getCommitTs())
        .isEqualTo(expectedTs);

    group.applyCommands(createClose(200));
    assertThat(group.applyForStatus(createCommit(10, "a", requestedTs)).getCommitTs())
        .isEqualTo(expectedTs);
    assertThat(group.applyForStatus(createRollback(10, "a")).getCommitTs()).isEqualTo(expectedTs);
    assertThat(group.readChangelog()).containsExactly("a=1@" + expectedTs);
  }

  @Test
  void otherClientsCommitAtTheRequestedTimestampOrNotAtAll() {
    group.applyCommands(createPrewrite(10, "a", "a=1"), createCheck(10, "a", 30), createClose(50));

    assertThat(group.applyForStatus(createCommit(10, "a", 20)).getState())
        .isEqualTo(TransactionStatus.State.PENDING);
    assertThat(group.applyForStatus(createCommit(10, "a", 40)).getCommitTs()).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void entryOfAnEarlierProtocolVersionIsAppliedAsThatVersionAppliesIt(int protocolVersion) {
    group.applyEntry(/* epochId= */ 1, protocolVersion, createLaterCommitPrewrite(10, "a", "a=1"));
    group.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"), createClose(50));

    assertThat(group.applyForStatus(createCommit(10, "a", 20)).getCommitTs()).isEqualTo(20);
  }

  @Test
  void moveAndSnapshotKeepThePermissionAndTheClosedTimestamp() throws IOException {
    TestGroup target = openGroup(2);
    group.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"));

    group.moveRegion("a", target, 50);

    assertThat(copyReplica(target).applyForStatus(createCommit(10, "a", 20)).getCommitTs())
        .isEqualTo(51);
  }
}
