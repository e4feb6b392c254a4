package io.tidemark.coordinator.owner;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.store.RejoinVersion;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.statemachine.RejoinBarrier;
import io.tidemark.coordinator.statemachine.TaskCoverage;
import io.tidemark.coverage.ForkDetector;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void detectsLossInAGroupThatLeftItsRun() {
    var storage = new TaskStorage(SPEC, ObjectStores.open("file://" + directory));
    storeSegment(storage, START_TS, /* runId= */ 1, /* index= */ 20);
    storeFooter(storage, START_TS + 21, /* runId= */ 1, 21, SegmentFooter.getDefaultInstance());
    var coverage = createRolledBackCoverage();

    createRecovery(storage).recoverLineages().forEach(coverage::inheritLineages);

    assertThat(coverage.findFork()).hasValue(new ForkDetector.Fork(GROUP, START_TS + 20));
  }

  @Test
  void detectsLossInASegmentThatArrivesAfterTheFirstSearch() {
    var storage = new TaskStorage(SPEC, ObjectStores.open("file://" + directory));
    storeSegment(storage, START_TS, /* runId= */ 1, /* index= */ 10);
    var coverage = createRolledBackCoverage();
    LineageRecovery recovery = createRecovery(storage);
    recovery.recoverLineages().forEach(coverage::inheritLineages);
    assertThat(coverage.findFork()).isEmpty();
    Thread watch =
        Thread.startVirtualThread(
            new LateSegmentWatch(recovery, found -> found.forEach(coverage::inheritLineages)));
    try {
      storeSegment(storage, START_TS, /* runId= */ 1, /* index= */ 20);

      await().atMost(Duration.ofMinutes(1)).until(() -> coverage.findFork().isPresent());
    } finally {
      watch.interrupt();
    }
  }

  /**
   * The checkpoint is past the late segment, and the group no longer lists that period's epochs.
   */
  @Test
  void nextOwnerContinuesTheWatch() {
    var storage = new TaskStorage(SPEC, ObjectStores.open("file://" + directory));
    var rejoin = new RejoinVersion(1, Instant.now());
    long rejoinTs = Timestamps.fromInstant(rejoin.time());
    long baselineTs = Timestamps.plus(rejoinTs, Duration.ofMinutes(5));
    var afterLoss =
        new Lineage(30, rejoinTs + 30, List.of(FIRST_EPOCH, new Lineage.LeaderEpoch(2, 15)));
    storeFooter(
        storage,
        afterLoss.closedTs(),
        /* runId= */ 2,
        1,
        SegmentFooter.newBuilder().putLineages(GROUP.value(), afterLoss.toMessage()).build());
    storeSegment(
        storage,
        Timestamps.minus(rejoinTs, Duration.ofMinutes(1)),
        /* runId= */ 1,
        /* index= */ 20);
    var coverage = new TaskCoverage(SPEC);
    coverage.inheritLineages(
        Map.of(GROUP, new Lineage(90, baselineTs, List.of(new Lineage.LeaderEpoch(3, 60)))));

    Thread watch =
        Thread.startVirtualThread(
            LateSegmentWatch.findUnfinishedWatch(
                    storage, rejoin, baselineTs, coverage::inheritLateLineages)
                .orElseThrow());
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> coverage.findFork().isPresent());
    } finally {
      watch.interrupt();
    }
    assertThat(
            LateSegmentWatch.findUnfinishedWatch(
                storage, rejoin, Timestamps.plus(rejoinTs, Duration.ofMinutes(21)), _ -> {}))
        .isEmpty();
  }

  /**
   * One run spans the log, and the others begin and end within it. Each has its own group. The log
   * crosses midnight, and the barrier can lie inside it.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void findsTheLastSegmentOfEveryRunAfterALeaderlessRejoin(int seed) {
    var random = new Random(seed);
    var segments = new TreeMap<String, byte[]>();
    var layout = new BackupLayout(SPEC.name(), SPEC.incarnation());
    List<NavigableMap<Integer, Map<GroupId, Lineage>>> runs = new ArrayList<>();
    runs.add(addRun(segments, layout, 1, 0, 5000));
    for (int run = 2; run <= 31; run++) {
      int firstSecond = random.nextInt(5000);
      int lastSecond = firstSecond + random.nextInt(1 << random.nextInt(11));
      runs.add(addRun(segments, layout, run, firstSecond, lastSecond));
    }

    for (int barrierSecond :
        List.of(
            random.nextInt(4000, 8000), random.nextInt(4000, 5000), random.nextInt(6024, 8000))) {
      var barrier = new RejoinBarrier(Optional.empty(), OptionalLong.of(getLogTs(barrierSecond)));
      assertThat(
              new LineageRecovery(
                      new TaskStorage(SPEC, createStore(segments)), getLogTs(0), barrier)
                  .recoverLineages())
          .as("barrierSecond=%d", barrierSecond)
          .containsExactlyInAnyOrderElementsOf(
              // A segment after the barrier was sealed after the rejoin.
              runs.stream()
                  .flatMap(run -> Stream.ofNullable(run.floorEntry(barrierSecond)))
                  .map(Map.Entry::getValue)
                  .toList());
    }
  }

  private static long getLogTs(int second) {
    return Timestamps.fromInstant(Instant.parse("2027-01-01T23:30:00Z").plusSeconds(second));
  }

  /** Adds a segment for each second, and returns their lineages by second. */
  private static NavigableMap<Integer, Map<GroupId, Lineage>> addRun(
      Map<String, byte[]> segments, BackupLayout layout, int run, int firstSecond, int lastSecond) {
    var lineages = new TreeMap<Integer, Map<GroupId, Lineage>>();
    for (int second = firstSecond; second <= lastSecond; second++) {
      long closedTs = getLogTs(second);
      var lineage = new Lineage(second + 1, closedTs, List.of(FIRST_EPOCH));
      segments.put(
          layout.getSegmentName(Timestamps.toInstant(closedTs), "node-1", run, second),
          new BlockFileWriter(SPEC.incarnation(), Encryption.NONE)
              .sealSegment(SegmentFooter.newBuilder().putLineages(run, lineage.toMessage()).build())
              .content());
      lineages.put(second, Map.of(new GroupId(run), lineage));
    }
    return lineages;
  }

  /** Thousands of synced files would take too long. */
  private static ObjectStore createStore(NavigableMap<String, byte[]> objects) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "listObjects" ->
                  objects.tailMap((String) arguments[1], /* inclusive= */ false).entrySet().stream()
                      .map(
                          object ->
                              new ObjectSummary(
                                  object.getKey(), object.getValue().length, Instant.EPOCH));
              case "getRange" -> {
                byte[] content = objects.get((String) arguments[0]);
                int offset = Math.toIntExact((Long) arguments[1]);
                yield Optional.of(
                    Arrays.copyOfRange(
                        content,
                        offset,
                        Math.min(content.length, offset + (Integer) arguments[2])));
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private static LineageRecovery createRecovery(TaskStorage storage) {
    long barrierTs = Timestamps.plus(START_TS, Duration.ofHours(1));
    return new LineageRecovery(
        storage, START_TS, new RejoinBarrier(Optional.empty(), OptionalLong.of(barrierTs)));
  }

  /** Returns a coverage that has a report of {@link #GROUP} after it lost its entries from 15. */
  private static TaskCoverage createRolledBackCoverage() {
    var coverage = new TaskCoverage(SPEC);
    var epochs = List.of(FIRST_EPOCH, new Lineage.LeaderEpoch(2, 15));
    coverage.inheritLineages(Map.of(GROUP, new Lineage(30, START_TS + 30, epochs)));
    return coverage;
  }

  private void assertDetectsFork(long baselineTs, OptionalLong barrierTs) {
    var storage = new TaskStorage(SPEC, ObjectStores.open("file://" + directory));
    storeSegment(storage, baselineTs, /* runId= */ 1, /* index= */ 10);
    storeSegment(storage, baselineTs, /* runId= */ 1, /* index= */ 20);
    storeSegment(storage, baselineTs, /* runId= */ 2, /* index= */ 5);
    var coverage = new TaskCoverage(SPEC);

    new LineageRecovery(storage, baselineTs, new RejoinBarrier(Optional.empty(), barrierTs))
        .recoverLineages()
        .forEach(coverage::inheritLineages);

    assertThat(coverage.findFork()).isEmpty();

    coverage.inheritLineages(
        Map.of(
            GROUP,
            new Lineage(
                30, baselineTs + 30, List.of(FIRST_EPOCH, new Lineage.LeaderEpoch(2, 15)))));
    assertThat(coverage.findFork()).hasValue(new ForkDetector.Fork(GROUP, baselineTs + 20));
  }

  private static void storeSegment(TaskStorage storage, long baselineTs, long runId, long index) {
    var lineage = new Lineage(index, baselineTs + index, List.of(FIRST_EPOCH));
    SegmentFooter footer =
        SegmentFooter.newBuilder().putLineages(GROUP.value(), lineage.toMessage()).build();
    storeFooter(storage, lineage.closedTs(), runId, index, footer);
  }

  private static void storeFooter(
      TaskStorage storage, long closedTs, long runId, long sequence, SegmentFooter footer) {
    storage
        .store()
        .putImmutable(
            storage
                .getLayout()
                .getSegmentName(Timestamps.toInstant(closedTs), "node-1", runId, sequence),
            new BlockFileWriter(SPEC.incarnation(), Encryption.NONE).sealSegment(footer).content());
  }
}
