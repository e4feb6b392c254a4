package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createMerge;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createSplit;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.protocol.LateCommits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatermarkTest extends GroupTestBase {
  private static final KeyRange LEFT = createRange("", "m");
  private static final KeyRange RIGHT = createRange("m", "");

  private TestGroup first;
  private TestGroup second;

  @BeforeEach
  void openGroups() throws IOException {
    first = openGroup(1, LEFT, RIGHT);
    second = openGroup(2);
  }

  @Test
  void lockHoldsOnlyItsOwnRegion() {
    first.applyCommands(
        createPrewrite(20, "a", "a=1"),
        createPrewrite(10, "b", "b=1"),
        createClose(50),
        createClose(40));
    first.applyCommands(createPrewrite(30, "x", "x=1"));

    Watermark watermark = first.machine().readWatermark();

    assertThat(watermark.closedTs()).isEqualTo(50);
    assertThat(watermark.regions()).containsExactly(LEFT, RIGHT);
    assertThat(watermark.lockedRegions()).containsExactly(new RegionWatermark(LEFT, 10));
    assertThat(first.machine().listBlockingLocks(50))
        .extracting(LockInfo::getStartTs)
        .containsExactly(10L, 20L);
  }

  @Test
  void finalWatermarkNeverRisesAndExpires() {
    first.applyCommands(createPrewrite(10, "a", "a=1"));
    first.moveRegion("a", second, 50);

    first.applyCommands(createClose(90));
    assertThat(first.machine().readWatermark().regions()).containsExactly(RIGHT);
    assertThat(first.machine().readWatermark().releasedRegions())
        .containsExactly(new FinalWatermark(LEFT, 10, List.of()));

    first.applyCommands(createClose(Timestamps.plus(90, Duration.ofMinutes(1))));
    assertThat(first.machine().readWatermark().releasedRegions()).isEmpty();
  }

  @Test
  void targetInheritsTheTimestampsAndLocksOfTheSource() {
    first.applyCommands(createPrewrite(30, "a", "a=1"), createRetention(20, 0));

    first.moveRegion("a", second, 50);

    assertThat(second.machine().getStatus())
        .extracting(GroupStatus::closedTs, GroupStatus::retentionTs, GroupStatus::gcTs)
        .containsExactly(50L, 20L, 20L);
    assertThat(second.machine().readWatermark().lockedRegions())
        .containsExactly(new RegionWatermark(LEFT, 30));
  }

  @Test
  void handoffTimestampCoversACommitAboveTheReleaseTimestamp() {
    first.commitWrite("a=1", 70);

    first.moveRegion("a", second, 50);

    assertThat(second.machine().readWatermark().predecessors())
        .containsExactly(createPredecessor(LEFT, 1, 70));
    second.applyCommands(createRetention(69, 0));
    assertThat(second.machine().readWatermark().predecessors()).hasSize(1);
    second.applyCommands(createRetention(70, 0));
    assertThat(second.machine().readWatermark().predecessors()).isEmpty();
  }

  @Test
  void predecessorsFollowTheirKeysThroughSplitsMergesAndMoves() throws IOException {
    TestGroup third = openGroup(3);
    first.commitWrite("g=1", 10);
    first.moveRegion("g", second, 20);
    second.commitWrite("g=2", 30);
    second.applyCommands(createSplit("f"));
    KeyRange moved = createRange("f", "m");

    second.moveRegion("g", third, 40);

    Watermark watermark = second.machine().readWatermark();
    assertThat(watermark.predecessors())
        .containsExactly(createPredecessor(createRange("", "f"), 1, 10));
    assertThat(watermark.releasedRegions())
        .containsExactly(new FinalWatermark(moved, 40, List.of(createPredecessor(moved, 1, 10))));
    assertThat(third.machine().readWatermark().predecessors())
        .containsExactly(createPredecessor(moved, 1, 10), createPredecessor(moved, 2, 30));

    third.moveRegion("g", first, 50);
    first.applyCommands(createMerge("m"));

    assertThat(first.machine().getRegions()).containsExactly(createRange("f", ""));
    assertThat(first.machine().readWatermark().predecessors())
        .containsExactly(createPredecessor(moved, 2, 30));
  }

  @Test
  void watermarkForOneTaskEqualsThatOfAGroupWithoutTheOtherTasks() throws IOException {
    TestGroup third = openGroup(3);
    first.commitWrite("a=1", 10);
    first.moveRegion("a", second, 20);
    first.commitWrite("n=1", 40);
    first.moveRegion("n", second, 50);
    for (int epochId = 1; epochId <= 3; epochId++) {
      second.applyEntry(epochId, createClose(50 + 10 * epochId));
    }
    second.applyCommands(createSplit("f"));
    second.moveRegion("g", third, 90);
    Watermark whole = second.machine().readWatermark();

    Watermark narrowed = second.machine().raiseRetention(whole, 30);
    assertThat(narrowed.retentionTs()).isEqualTo(30);
    assertThat(narrowed.predecessors()).map(Predecessor::range).containsExactly(RIGHT);
    assertThat(narrowed.releasedRegions().getFirst().predecessors()).isEmpty();

    long retentionTs = Timestamps.plus(75, LateCommits.EXTRA_EPOCH_RETENTION);
    narrowed = second.machine().raiseRetention(whole, retentionTs);
    second.applyCommands(createRetention(retentionTs, 0));
    second.applyCommands(createClose(90));
    Watermark expected = second.machine().readWatermark();
    assertThat(narrowed.predecessors()).isEqualTo(expected.predecessors());
    assertThat(narrowed.lineage().epochs())
        .isEqualTo(expected.lineage().epochs())
        .hasSizeLessThan(whole.lineage().epochs().size());
  }

  private static Predecessor createPredecessor(KeyRange range, int group, long handoffTs) {
    return new Predecessor(range, new GroupId(group), 1, handoffTs);
  }
}
