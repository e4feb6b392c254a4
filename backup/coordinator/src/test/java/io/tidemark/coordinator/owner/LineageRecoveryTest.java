package io.tidemark.coordinator.owner;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.decision.RejoinBarrier;
import io.tidemark.coordinator.decision.TaskCoverage;
import io.tidemark.coverage.ForkDetector;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineageRecoveryTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final Lineage.LeaderEpoch FIRST_EPOCH = new Lineage.LeaderEpoch(1, 1);

  @TempDir private Path directory;

  @Test
  void detectsRollbackToTheMiddleOfAStall() {
    assertDetectsFork(START_TS, OptionalLong.empty());
  }

  @Test
  void detectsLossOfUnreportedSegmentAfterLeaderlessRejoin() {
    long nowTs = Timestamps.fromInstant(Instant.now());
    assertDetectsFork(nowTs, OptionalLong.of(nowTs + 25));
  }

  private void assertDetectsFork(long floorTs, OptionalLong barrierTs) {
    var storage = new TaskStorage(SPEC, ObjectStores.open("file://" + directory));
    storeSegment(storage, floorTs, /* runId= */ 1, /* index= */ 10);
    storeSegment(storage, floorTs, /* runId= */ 1, /* index= */ 20);
    storeSegment(storage, floorTs, /* runId= */ 2, /* index= */ 5);
    var coverage = new TaskCoverage(SPEC);

    new LineageRecovery(storage)
        .recoverLineages(floorTs, new RejoinBarrier(Optional.empty(), barrierTs))
        .forEach(coverage::inheritLineages);

    assertThat(coverage.findFork()).isEmpty();

    coverage.inheritLineages(
        Map.of(
            GROUP,
            new Lineage(30, floorTs + 30, List.of(FIRST_EPOCH, new Lineage.LeaderEpoch(2, 15)))));
    assertThat(coverage.findFork()).hasValue(new ForkDetector.Fork(GROUP, floorTs + 20));
  }

  private static void storeSegment(TaskStorage storage, long floorTs, long runId, long index) {
    var lineage = new Lineage(index, floorTs + index, List.of(FIRST_EPOCH));
    SegmentFooter footer =
        SegmentFooter.newBuilder().putLineages(GROUP.value(), lineage.toMessage()).build();
    storage
        .store()
        .putImmutable(
            storage
                .getLayout()
                .getSegmentName(Timestamps.toInstant(lineage.closedTs()), "node-1", runId, index),
            new BlockFileWriter(SPEC.incarnation(), Encryption.NONE).sealSegment(footer).content());
  }
}
