package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createFinishMove;
import static io.tidemark.engine.TestCommands.createForget;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createResolve;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createSplit;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CreateRegions;
import io.tidemark.engine.proto.MoveSection;
import io.tidemark.engine.proto.OutgoingMove;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures what one replica spends on a write: parsing and applying its prewrite, its commit and a
 * share of the rest, and RocksDB's background work. It is not part of the default test run:
 *
 * <pre>
 * ./mvnw -pl kvstore/engine -am test -Dtest=WriteCostBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
class WriteCostBenchmark {
  private static final int REGION_COUNT = 6_000;
  private static final int ACCOUNTS_PER_REGION = 50;
  private static final int PAYMENTS_PER_ENTRY = 25;
  private static final int WRITES_PER_ROUND = 500_000;
  private static final int ROUND_COUNT = 6;

  private final SplittableRandom random = new SplittableRandom(1);
  private long timestamp = 1;

  @Test
  void measureCpuPerWrite(@TempDir Path directory) throws IOException {
    try (var resources = new StoreResources(64 << 20, 128 << 20, 4096);
        var machine = GroupStateMachine.open(new GroupId(1), directory.resolve("1"), resources);
        var moveTarget =
            GroupStateMachine.open(new GroupId(2), directory.resolve("2"), resources)) {
      var group = new TestGroup(1, machine);
      var regions = CreateRegions.newBuilder().addRanges(KeyRange.ALL.toMessage());
      group.applyCommands(
          Command.newBuilder().setCreateRegions(regions).build(),
          createSplit(
              IntStream.range(0, REGION_COUNT)
                  .mapToObj(index -> index + "/")
                  .toArray(String[]::new)));
      for (int round = 0; round < ROUND_COUNT; round++) {
        measureRound(group);
      }
      assertThat(group.getOffsets().last()).isEqualTo((long) ROUND_COUNT * WRITES_PER_ROUND);
      measureMoves(group, new TestGroup(2, moveTarget));
    }
  }

  /** Moves the 100 hottest regions. Both groups work on this thread; compactions are left out. */
  private static void measureMoves(TestGroup source, TestGroup target) {
    long start = getThreadCpuNanos();
    long rowCount = 0;
    for (int index = 0; index < 100; index++) {
      var begin = createBeginMove(index + "/", target.id()).toBuilder();
      begin.getBeginMoveBuilder().setReleaseTs(1);
      OutgoingMove move = source.applyCommands(begin.build()).getMove();
      for (var pages = source.machine().readMoveCommands(move, 512 << 10); pages.hasNext(); ) {
        Command page = pages.next();
        target.applyCommands(page);
        rowCount +=
            page.getImportMovePage().getSectionsList().stream()
                .mapToInt(MoveSection::getKeysCount)
                .sum();
      }
      source.applyCommands(createFinishMove(move));
    }
    System.out.printf(
        "CPU microseconds per moved row: %.2f%n",
        (getThreadCpuNanos() - start) / 1000.0 / rowCount);
  }

  private void measureRound(TestGroup group) throws IOException {
    long backgroundStart = getProcessCpuNanos() - getThreadCpuNanos();
    Command retention = createRetention(timestamp, 0);
    long firstOffset = group.getOffsets().last();
    List<byte[]> entries =
        Stream.generate(this::generateEntry)
            .limit(WRITES_PER_ROUND / 4 / PAYMENTS_PER_ENTRY)
            .toList();

    long applyStart = getThreadCpuNanos();
    for (byte[] entry : entries) {
      group.machine().applyBatch(/* index= */ 1, CommandBatch.parseFrom(entry));
    }
    long readStart = getThreadCpuNanos();
    for (long offset = firstOffset; offset < group.getOffsets().last(); ) {
      offset =
          group
              .machine()
              .readChanges(new OffsetRange(offset, group.getOffsets().last()), 1 << 20)
              .getNextOffset();
    }
    long collectionStart = getThreadCpuNanos();
    group.applyCommands(retention);
    group.machine().collectGarbage();
    double divisor = 1000.0 * WRITES_PER_ROUND;
    System.out.printf(
        "CPU microseconds per write: apply %.2f, changelog read %.2f, garbage collection %.2f, other threads %.2f%n",
        (readStart - applyStart) / divisor,
        (collectionStart - readStart) / divisor,
        (getThreadCpuNanos() - collectionStart) / divisor,
        (getProcessCpuNanos() - getThreadCpuNanos() - backgroundStart) / divisor);
  }

  /** Each payment overwrites two balances and adds two records, with one operation per key. */
  private byte[] generateEntry() {
    Set<String> lockedAccounts = new HashSet<>();
    var prewrites = CommandBatch.newBuilder();
    List<Command> commits = new ArrayList<>();
    for (int payment = 0; payment < PAYMENTS_PER_ENTRY; payment++) {
      long startTs = timestamp++;
      var status =
          TransactionStatus.newBuilder()
              .setState(TransactionStatus.State.COMMITTED)
              .setCommitTs(timestamp++)
              .build();
      List<String> keys =
          Stream.generate(this::chooseAccount)
              .filter(lockedAccounts::add)
              .limit(2)
              .flatMap(account -> Stream.of(account, account + "/" + startTs))
              .toList();
      for (String key : keys) {
        var prewrite = createPrewrite(startTs, keys.getFirst(), key).toBuilder();
        prewrite
            .getKvBuilder()
            .getPrewriteBuilder()
            .getMutationsBuilder(0)
            .setValue(generateValue());
        prewrites.addCommands(prewrite);
        commits.add(
            key.equals(keys.getFirst())
                ? createCommit(startTs, key, status.getCommitTs())
                : createResolve(startTs, status, key));
      }
      commits.add(createForget(startTs, keys.getFirst()));
    }
    return prewrites.addAllCommands(commits).build().toByteArray();
  }

  /** Chooses the region with a power law of exponent 0.8. */
  private String chooseAccount() {
    return (int) (REGION_COUNT * Math.pow(random.nextDouble(), 5))
        + "/"
        + random.nextInt(ACCOUNTS_PER_REGION);
  }

  private ByteString generateValue() {
    byte[] half = new byte[90];
    random.nextBytes(half);
    return ByteString.copyFrom(Arrays.copyOf(half, 180));
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
