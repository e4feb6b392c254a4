package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRelease;
import static io.tidemark.engine.TestCommands.createResolve;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.OutgoingMove;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pushes of all locks that a transaction has in a group. */
class LockPushTest extends GroupTestBase {
  private static final int KEY_COUNT = 20_000;
  private static final int PUSH_COUNT = 20;

  @Test
  void pushAllocatesNothingForEachLock() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    String[] writes =
        IntStream.range(0, KEY_COUNT).mapToObj(index -> "k" + index + "=1").toArray(String[]::new);
    group.applyCommands(createPrewrite(10, "k0", writes), createPush(11));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 1; index <= PUSH_COUNT; index++) {
      group.applyCommands(createPush(20 + index));
    }
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(allocatedBytes / PUSH_COUNT).isLessThan(8L * KEY_COUNT);
    assertThat(group.readValue("k7", 19 + PUSH_COUNT)).isNull();
    assertThat(group.readValue("k7", 20 + PUSH_COUNT)).isEqualTo("LOCKED");
  }

  @Test
  void pushAppliesOnlyToEarlierLocksAlsoInASnapshot() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    group.applyCommands(createPrewrite(10, "a", "a=1", "b=1"), createPush(50));

    for (TestGroup replica : List.of(group, copyReplica(group))) {
      assertThat(replica.applyForStatus(createCommit(10, "a", 20)).getMinCommitTs()).isEqualTo(50);
      replica.applyCommands(createPrewrite(10, "a", "c=1"));
      assertThat(replica.readValue("b", 49)).isNull();
      assertThat(replica.readValue("b", 50)).isEqualTo("LOCKED");
      assertThat(replica.readValue("c", 11)).isEqualTo("LOCKED");
    }
  }

  @Test
  void moveCarriesAnEarlierPushButNoLaterOne() throws IOException {
    TestGroup source = openGroup(1, createRange("", "m"), createRange("m", ""));
    TestGroup target = openGroup(2);
    source.applyCommands(createPrewrite(10, "a", "a=1", "x=1"), createPush(50));
    OutgoingMove move = source.applyCommands(createBeginMove("x", 2)).getMove();
    target.applyCommands(source.readPages(move));
    move = source.applyCommands(createRelease(move, 20)).getMove();

    source.applyCommands(createPush(70));
    target.applyCommands(source.readPages(move));

    assertThat(source.readValue("a", 69)).isNull();
    assertThat(target.readValue("x", 49)).isNull();
    assertThat(target.readValue("x", 50)).isEqualTo("LOCKED");
  }

  private static Command createPush(long minCommitTs) {
    return createResolve(
        10,
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.PENDING)
            .setMinCommitTs(minCommitTs)
            .build());
  }
}
