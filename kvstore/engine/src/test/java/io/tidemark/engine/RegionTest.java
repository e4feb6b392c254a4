package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createMerge;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createSplit;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CreateRegions;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.region.Region;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RegionTest extends GroupTestBase {
  @Test
  void splitsAndMergesAreIdempotentAndRaiseTheEpoch() throws IOException {
    TestGroup group = openGroup(1, createRange("c", "x"));

    group.applyCommands(createSplit("p", "g", "p"), createSplit("c", "g"));
    assertThat(group.machine().getRegions()).hasToString("[c..g, g..p, p..x]");

    group.applyCommands(createMerge("p"), createMerge("p"));
    assertThat(group.machine().listRegions(createRange("h", "")))
        .containsExactly(new Region(createRange("g", "x"), 4));
    Stream.of(createSplit("h", "y"), createMerge("c"), createMerge("x"))
        .forEach(command -> group.assertRejection(command, Rejection.Reason.WRONG_GROUP));
    assertThat(group.machine().getRegions()).hasToString("[c..g, g..x]");
  }

  @Test
  void lateInitializationDoesNotBringBackARegionThatHasMoved() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    group.moveRegion("a", openGroup(2), 10);

    var repeated = CreateRegions.newBuilder().addRanges(KeyRange.ALL.toMessage());
    group.applyCommands(Command.newBuilder().setCreateRegions(repeated).build());

    assertThat(group.machine().findRegion(Key.ofUtf8("a"))).isEmpty();
  }

  @Test
  void oversizedRegionYieldsASplitKeyOnce() throws IOException {
    TestGroup group = openGroup(1, createRange("", "m"), createRange("m", ""));
    for (int index = 100; index < 220; index++) {
      group.commitWrite("a" + index + "=" + "v".repeat(10_000), 10);
    }
    group.commitWrite("x=" + "v".repeat(100_000), 10);
    group.machine().flushMemtables();

    assertThat(group.machine().estimateBytes(createRange("", "m")))
        .isBetween(1_000_000L, 1_400_000L);
    assertThat(group.machine().findSplitKeys(1_000_000)).containsExactly(Key.ofUtf8("a150"));
    assertThat(group.machine().findSplitKeys(1_000_000)).isEmpty();
  }
}
