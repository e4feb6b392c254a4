package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createLaterCommitPrewrite;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createRollback;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.engine.watermark.FloorTracker;
import io.tidemark.engine.watermark.Floors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a lock on "x" in the second group, whose primary is "a" in the first. */
class FloorTest extends GroupTestBase {
  private final FloorTracker tracker = new FloorTracker();
  private final List<FloorRequest> requests = new ArrayList<>();
  private final List<FloorResponse> responses = new ArrayList<>();
  private final List<FloorTracker.MovedPrimary> movedPrimaries = new ArrayList<>();
  private TestGroup first;
  private TestGroup second;
  private Floors floors = Floors.NONE;

  @BeforeEach
  void lockSecondary() throws IOException {
    first = openGroup(1, createRange("", "m"));
    second = openGroup(2, createRange("m", "w"), createRange("w", ""));
    second.applyCommands(createLaterCommitPrewrite(10, "a", "x=1"));
  }

  @Test
  void absentLockedAndRolledBackPrimariesGiveTheClosedTimestamp() {
    first.applyCommands(createClose(50));
    assertThat(flushSecondGroup(100, first)).isEqualTo(50);

    first.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"), createClose(150));
    assertThat(flushSecondGroup(200, first)).isEqualTo(150);
    assertThat(second.machine().scanSnapshot(KeyRanges.ALL, 150, floors, 1000).coveredRanges())
        .isEqualTo(KeyRanges.of(createRange("m", "")));

    first.applyCommands(createRollback(10, "a"), createClose(250));
    assertThat(flushSecondGroup(300, first)).isEqualTo(250);
    assertThat(tracker.listLocksToPush(Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void committedTransactionIsFinishedInTheClosingEntry() {
    first.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"), createClose(50));
    assertThat(flushSecondGroup(100, first)).isEqualTo(50);
    first.applyCommands(createCommit(10, "a", 20), createClose(150));

    assertThat(flushSecondGroup(200, first)).isEqualTo(200);
    assertThat(second.readChangelog()).containsExactly("x=1@51");
  }

  @Test
  void resolutionFromAFloorRevealsALostCommit() throws IOException {
    first.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"));
    TestGroup oldCopy = copyReplica(first);
    first.applyCommands(createCommit(10, "a", 20), createClose(150));
    assertThat(flushSecondGroup(200, first)).isEqualTo(200);

    oldCopy.applyEntry(/* epochId= */ 2, createClose(300));

    assertThat(second.machine().readWatermark().dependencies())
        .anyMatch(dependency -> dependency.conflictsWith(oldCopy.readLineage()))
        .noneMatch(dependency -> dependency.conflictsWith(first.readLineage()));
  }

  @Test
  void primaryOfAnEarlierClientRisesOnlyByAPush() {
    first.applyCommands(createClose(20), createPrewrite(10, "a", "a=1"), createClose(50));

    assertThat(flushSecondGroup(100, first)).isEqualTo(20);
    assertThat(tracker.listLocksToPush(100)).extracting(LockInfo::getStartTs).containsExactly(10L);
  }

  @Test
  void givesNoFloorWhenTheCommitMayHaveLeftMemory() {
    first.applyCommands(
        createLaterCommitPrewrite(10, "a", "a=1"),
        createCommit(10, "a", 20),
        createClose(50),
        createRetention(30, 0));

    assertThat(flushSecondGroup(100, first)).isEqualTo(10);
    assertThat(tracker.listLocksToPush(100)).hasSize(1);
  }

  @Test
  void followsThePrimaryAndIgnoresItsFormerGroup() throws IOException {
    TestGroup third = openGroup(3);
    first.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"), createClose(50));
    assertThat(flushSecondGroup(100, first)).isEqualTo(50);
    first.moveRegion("a", third, 50);
    third.applyCommands(createCommit(10, "a", 20), createClose(150));
    first.applyCommands(createClose(150));

    assertThat(flushSecondGroup(200, first)).isEqualTo(50);
    assertThat(movedPrimaries).hasSize(1);

    tracker.relocatePrimary(10, new GroupId(3));
    assertThat(flushSecondGroup(300, third)).isEqualTo(300);
    assertThat(second.readChangelog()).containsExactly("x=1@51");
  }

  @Test
  void ignoresAReplicaThatHasNotInstalledThePrimaryYet() throws IOException {
    TestGroup third = openGroup(3);
    third.applyCommands(createClose(40));
    TestGroup staleReplica = copyReplica(third);
    first.applyCommands(createPrewrite(10, "a", "a=1"));
    first.moveRegion("a", third, 50);
    assertThat(flushSecondGroup(100, first)).isEqualTo(10);
    tracker.relocatePrimary(10, new GroupId(3));
    assertThat(flushSecondGroup(200, third)).isEqualTo(10);

    assertThat(flushSecondGroup(300, staleReplica)).isEqualTo(10);
  }

  @Test
  void primaryInTheSameGroupNeedsNoCheck() {
    first.applyCommands(createLaterCommitPrewrite(10, "a", "a=1", "b=1"), createClose(50));

    assertThat(first.machine().listUnboundedTransactions(50)).isEmpty();
    assertThat(first.machine().readWatermark().lockedRegions()).isEmpty();
  }

  @Test
  void transactionHoldsEachRegionInWhichItHasALock() {
    second.applyCommands(createLaterCommitPrewrite(10, "a", "m=1", "n=1", "y=1"), createClose(50));

    assertThat(second.machine().readWatermark().lockedRegions())
        .containsExactly(
            new RegionWatermark(createRange("m", "w"), 10),
            new RegionWatermark(createRange("w", ""), 10));
  }

  @Test
  void floorAtItsTargetLowersTheClosedTimestamp() {
    second.applyCommands(createLaterCommitPrewrite(45, "b", "m=1"));
    first.applyCommands(createClose(50));
    tracker.beginRound(second.machine().listUnboundedTransactions(40), 40);
    FloorTracker.Check check = tracker.takeCheck(new GroupId(1)).orElseThrow();
    tracker.applyResponse(check, first.machine().readFloors(check.buildRequest()));
    second.applyCommands(createClose(100));

    Watermark watermark = second.machine().readWatermark(tracker.prepareClose(100).floors());

    assertThat(watermark.closedTs()).isEqualTo(50);
    assertThat(watermark.lockedRegions())
        .containsExactly(new RegionWatermark(createRange("m", "w"), 45));
  }

  @Test
  void asksTheGroupsWithTheLowestFloorsAndEveryOverdueOne() {
    for (int group = 3; group <= 6; group++) {
      Command.Builder prewrite =
          createLaterCommitPrewrite(10L * group, "a", "y" + group + "=1").toBuilder();
      prewrite.getKvBuilder().getPrewriteBuilder().setPrimaryGroup(group);
      second.applyCommands(prewrite.build());
    }
    tracker.beginRound(second.machine().listUnboundedTransactions(100), 100);

    tracker.limitDueGroups(2, /* overdueTs= */ 45);
    assertThat(tracker.listDueGroups()).map(GroupId::value).containsExactlyInAnyOrder(1, 3, 4);
    tracker.limitDueGroups(2, /* overdueTs= */ 0);
    assertThat(tracker.listDueGroups()).map(GroupId::value).containsExactlyInAnyOrder(1, 3);
  }

  @Test
  void asksAGroupLessOftenWhileItIsBehind() {
    first.applyCommands(createClose(20));
    assertThat(flushSecondGroup(100, first)).isEqualTo(20);

    for (long targetTs : List.of(139L, 140L)) {
      tracker.beginRound(second.machine().listUnboundedTransactions(targetTs), targetTs);
      tracker.limitDueGroups(1, /* overdueTs= */ targetTs);
      assertThat(tracker.listDueGroups()).hasSize(targetTs == 140 ? 1 : 0);
    }
  }

  @Test
  void messagesDoNotGrowWithTheStalledTransactions() {
    for (int index = 0; index < 5000; index++) {
      second.applyCommands(createLaterCommitPrewrite(11 + index, "a" + index, "x" + index + "=1"));
    }
    first.applyCommands(createClose(10_000));
    assertThat(flushSecondGroup(20_000, first)).isEqualTo(10_000);
    first.applyCommands(createClose(30_000));

    assertThat(flushSecondGroup(40_000, first)).isEqualTo(30_000);

    assertThat(requests).hasSize(2);
    assertThat(requests.getLast().getSerializedSize()).isLessThan(32);
    assertThat(responses).allMatch(response -> response.getSerializedSize() < 32);
  }

  /** Runs a round in which only {@code source} answers, and returns the lowest watermark. */
  private long flushSecondGroup(long timestamp, TestGroup source) {
    tracker.beginRound(second.machine().listUnboundedTransactions(timestamp), timestamp);
    var group = new GroupId(source.id());
    for (var check = tracker.takeCheck(group);
        check.isPresent();
        check = tracker.takeCheck(group)) {
      requests.add(check.get().buildRequest());
      responses.add(source.machine().readFloors(requests.getLast()));
      movedPrimaries.addAll(tracker.applyResponse(check.get(), responses.getLast()));
    }
    FloorTracker.Close close = tracker.prepareClose(timestamp);
    second.applyCommands(close.commands().toArray(Command[]::new));
    floors = close.floors();
    return second.machine().readWatermark(floors).getLowestTs();
  }
}
