package io.tidemark.placement.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.placement.metadata.LossyOverride.RepairState;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LossyOverridesTest {
  private static final GroupId SOURCE = new GroupId(1);
  private static final GroupId LOST = new GroupId(2);
  private static final String RECORD_OF_RELEASE_060 =
      "{\"overrides\":[{\"group\":\"2\",\"number\":0,\"survivors\":[],\"min_numbers_by_survivor\":{},"
          + "\"state\":\"skipped\",\"revision\":1,\"was_skipped\":true}]}";

  @Test
  void writesAreBlockedFromTheSkipUntilTheLastRepairAfterTheReturn() {
    var overrides = LossyOverrides.EMPTY.withOverride(SOURCE, List.of("node-1"), 1);
    assertThat(overrides.listWriteBlockingGroups()).isEmpty();
    overrides = finishRepair(overrides.withSkippedGroup(LOST), SOURCE);
    assertThat(overrides.listWriteBlockingGroups()).containsExactly(LOST);

    overrides = overrides.withReturnedGroup(overrides.findOverride(LOST).orElseThrow());

    assertThat(overrides.listUnrepairedGroups()).containsExactly(SOURCE, LOST);
    overrides = finishRepair(overrides, SOURCE).withOverride(LOST, List.of("node-2"), 2);
    assertThat(overrides.listWriteBlockingGroups()).containsExactly(LOST);
    assertThat(finishRepair(overrides, LOST).listWriteBlockingGroups()).isEmpty();
  }

  @Test
  void everyReturnOfAGivenUpGroupFollowsAnotherRepairOfTheOverriddenGroups() {
    var other = new GroupId(3);
    LossyOverrides skipped =
        finishRepair(
            LossyOverrides.EMPTY.withOverride(SOURCE, List.of("node-1"), 1).withSkippedGroup(LOST),
            SOURCE);
    LossyOverrides repairing = skipped.withOverride(other, List.of("node-3"), 2);

    assertThat(skipped.withOverride(LOST, List.of("node-2"), 2).listUnrepairedGroups())
        .containsExactly(SOURCE, LOST);
    assertThat(
            repairing
                .withEarlierRepairs(repairing.findOverride(other).orElseThrow(), Set.of(LOST))
                .listUnrepairedGroups())
        .containsExactly(SOURCE, LOST, other);
  }

  @Test
  void recordOfRelease060KeepsItsFormAndBlocksWritesOnlyAfterAnotherSkip() {
    LossyOverrides overrides = decodeRecord(RECORD_OF_RELEASE_060.getBytes(UTF_8));

    assertThat(overrides.listWriteBlockingGroups()).isEmpty();
    assertThat(encodeRecord(overrides)).asString(UTF_8).isEqualTo(RECORD_OF_RELEASE_060);
    LossyOverride skippedAgain =
        decodeRecord(encodeRecord(overrides.withSkippedGroup(LOST))).overrides().getFirst();
    assertThat(skippedAgain.blocksWrites()).isTrue();
    assertThat(skippedAgain.wasSkipped()).isTrue();
  }

  private static LossyOverrides finishRepair(LossyOverrides overrides, GroupId group) {
    return overrides.withState(overrides.findOverride(group).orElseThrow(), RepairState.REPAIRED);
  }

  private static byte[] encodeRecord(LossyOverrides overrides) {
    return DocumentCodec.encodeDocument("/lossy-overrides", overrides);
  }

  private static LossyOverrides decodeRecord(byte[] bytes) {
    return DocumentCodec.decodeDocument("/lossy-overrides", bytes, LossyOverrides.class);
  }
}
