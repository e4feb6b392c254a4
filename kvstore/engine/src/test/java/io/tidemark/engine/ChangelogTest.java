package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createCommitCursor;
import static io.tidemark.engine.TestCommands.createOpenStream;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createResolve;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.proto.Rejection.Reason.HISTORY_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.StreamState;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangelogTest extends GroupTestBase {
  private TestGroup group;

  @BeforeEach
  void commitOutOfTimestampOrder() throws IOException {
    group = openGroup(1, KeyRange.ALL);
    group.commitWrite("a=1", 10);
    group.commitWrite("b=2", 40);
    group.commitWrite("c", 20);
    group.commitWrite("d=", 50);
  }

  @Test
  void readReturnsANonEmptyPrefixOfTheOffsets() {
    group.applyCommands(createPrewrite(60, "e", "e=5", "f=6", "g=7", "h=8"));
    group.applyCommands(createResolve(60, group.applyForStatus(createCommit(60, "e", 61))));

    assertThat(readChanges(2, 6, 1000)).containsExactly("c@20", "d=@50", "e=5@61", "f=6@61");
    assertThat(readChanges(6, 8, 0)).containsExactly("g=7@61");
    assertThat(readChanges(8, 8, 1000)).isEmpty();
    assertThatThrownBy(() -> readChanges(8, 9, 1000)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void truncationStopsAtTheFirstWriteAboveTheRetentionTimestamp() {
    group.applyCommands(createRetention(39, 0));
    assertThat(group.getOffsets()).isEqualTo(new OffsetRange(1, 4));

    group.applyCommands(createRetention(40, 0));
    assertThat(group.getOffsets()).isEqualTo(new OffsetRange(3, 4));
    assertThatThrownBy(() -> readChanges(2, 4, 1000))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  @Test
  void streamOpensAtTheTruncationPointAndOnlyWithinRetainedHistory() {
    group.applyCommands(createRetention(15, 0));

    group.assertRejection(createOpenStream("early", 1, 14), HISTORY_UNAVAILABLE);
    assertThat(group.applyCommands(createOpenStream("task", 1, 15)).getStream())
        .extracting(StreamState::getFirstOffset, StreamState::getCursor)
        .containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "3, true, 39, 1",
    "3, true, 40, 3",
    "3, true, 50, 4",
    "3, false, 50, 0",
    "2, true, 50, 0"
  })
  void streamSkipsOnlyThePrefixAtOrBelowItsFloor(
      int protocolVersion, boolean startsAtFloor, long floorTs, long expectedOffset) {
    Command.Builder command = createOpenStream("task", 1, floorTs).toBuilder();
    command.getOpenStreamBuilder().setStartsAtFloor(startsAtFloor);

    assertThat(group.applyEntry(1, protocolVersion, command.build()).getFirst().getStream())
        .extracting(StreamState::getFirstOffset, StreamState::getCursor)
        .containsExactly(expectedOffset, expectedOffset);
    assertThat(group.getOffsets()).isEqualTo(new OffsetRange(0, 4));
  }

  @Test
  void cursorHoldsTheChangelogAndNeverDecreases() {
    group.applyCommands(
        createOpenStream("task", 1, 0),
        createCommitCursor("task", 2),
        createCommitCursor("task", 1));
    group.assertRejection(createCommitCursor("task", 5), Rejection.Reason.INVALID_ARGUMENT);

    group.applyCommands(createRetention(100, 1, "task"));

    assertThat(group.readChangelog()).containsExactly("c@20", "d=@50");
    assertThat(group.applyCommands(createOpenStream("task", 1, 0)).getStream().getCursor())
        .isEqualTo(2);
  }

  @Test
  void onlyARegistryThatHasSeenAStreamCanEndIt() {
    group.applyCommands(createOpenStream("task", 7, 0), createRetention(0, 6));
    assertThat(group.machine().listStreams()).hasSize(1);

    group.applyCommands(createRetention(100, 8), createCommitCursor("task", 1));
    assertThat(group.machine().listStreams()).isEmpty();
    assertThat(group.getOffsets()).isEqualTo(new OffsetRange(4, 4));
  }

  @Test
  void backlogIsTheSizeOfTheRecordsFromAnOffset() {
    group.commitWrite("e=" + "v".repeat(10_000), 60);

    assertThat(group.machine().estimateBacklogBytes(4)).isBetween(10_000L, 10_100L);
    assertThat(group.machine().estimateBacklogBytes(0))
        .isGreaterThan(group.machine().estimateBacklogBytes(4));
    assertThat(group.machine().estimateBacklogBytes(5)).isZero();
  }

  @Test
  void truncatedChunksLeaveTheDiskAndRetainedOnesStay() {
    for (int commitTs = 100; commitTs < 120; commitTs++) {
      group.commitWrite("key" + commitTs + "=1", commitTs);
      group.machine().flushMemtables();
    }
    group.applyCommands(createRetention(109, 0));

    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () -> {
              group.machine().collectGarbage();
              assertThat(countRows(group, Table.CHANGELOG)).isEqualTo(10);
            });
    assertThat(group.readChangelog()).hasSize(10).startsWith("key110=1@110");
  }

  private List<String> readChanges(long first, long last, int maxBytes) {
    return TestGroup.formatChanges(
        group.machine().readChanges(new OffsetRange(first, last), maxBytes).changes());
  }
}
