package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createOpenStream;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRelease;
import static io.tidemark.engine.TestCommands.createRetention;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.OutgoingMove;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotTest extends GroupTestBase {
  @Test
  void replicasFromSnapshotsContinueAMoveAndAStream() throws IOException {
    TestGroup source = openGroup(1, createRange("", "m"), createRange("m", ""));
    TestGroup target = openGroup(2);
    source.commitWrite("a=1", 10);
    source.applyCommands(
        createOpenStream("task", 1, 0),
        createPrewrite(20, "x", "b=1", "x=1", "y=1"),
        createCommit(20, "x", 21));
    OutgoingMove move = source.applyCommands(createBeginMove("a", 2)).getMove();
    target.applyCommands(source.readPages(move));
    source.applyCommands(createRelease(move, 30), createRetention(5, 1, "task"));

    TestGroup newSource = copyReplica(source);
    TestGroup newTarget = copyReplica(target);
    newTarget.applyCommands(
        newSource.readPages(newSource.machine().listOutgoingMoves().getFirst()));

    assertThat(newSource.machine().readWatermark()).isEqualTo(source.machine().readWatermark());
    assertThat(newSource.machine().getStatus()).isEqualTo(source.machine().getStatus());
    assertThat(newSource.machine().listStreams()).isEqualTo(source.machine().listStreams());
    assertThat(newSource.readChangelog()).containsExactly("a=1@10", "x=1@21");
    assertThat(newTarget.readValue("a", 30)).isEqualTo("1");
    assertThat(copyReplica(newTarget).machine().readWatermark())
        .isEqualTo(newTarget.machine().readWatermark());
  }

  @Test
  void snapshotIsUnaffectedByLaterWritesAndReplacesThem() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    group.commitWrite("a=1", 10);
    Path snapshot = saveSnapshot(group);

    for (int round = 0; round < 2; round++) {
      group.commitWrite("b=1", 20);
      group.machine().flushMemtables();
      group.machine().loadSnapshot(snapshot);

      assertThat(group.readValue("b", 20)).isNull();
      assertThat(group.readChangelog()).containsExactly("a=1@10");
    }
  }

  @Test
  void damagedOrForeignSnapshotIsRefused() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    Path snapshot = saveSnapshot(group);
    assertThatThrownBy(() -> openGroup(2).machine().loadSnapshot(snapshot))
        .hasMessageContaining("group=1");

    byte[] contents = Files.readAllBytes(snapshot.resolve("state.pb"));
    contents[contents.length / 2] ^= 1;
    Files.write(snapshot.resolve("state.pb"), contents);
    assertThatThrownBy(() -> group.machine().loadSnapshot(snapshot))
        .hasMessageContaining("checksum");
  }

  @Test
  void replicaAnswersNothingAfterAFailedBatch() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);

    assertThatThrownBy(() -> group.applyCommands(createClose(10), Command.getDefaultInstance()))
        .hasMessageContaining("unknown command");

    assertThatThrownBy(group.machine()::readWatermark).isInstanceOf(UnavailableException.class);
  }

  @Test
  void concurrentReadersSurviveSnapshotLoadsAndClose() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    IntStream.range(0, 500).forEach(index -> group.commitWrite("k" + index + "=1", 10));
    Path snapshot = saveSnapshot(group);
    Runnable readUntilClosed =
        () -> {
          while (true) {
            assertThat(group.readChangelog()).hasSize(500);
            group.machine().collectGarbage();
            group.machine().flushMemtables();
          }
        };

    try (var executor = Executors.newFixedThreadPool(3);
        GroupStateMachine machine = group.machine()) {
      var readers = Stream.generate(() -> executor.submit(readUntilClosed)).limit(3).toList();
      for (int round = 0; round < 10; round++) {
        machine.loadSnapshot(snapshot);
      }
      group.machine().close();

      readers.forEach(
          reader -> assertThatThrownBy(reader::get).hasCauseInstanceOf(UnavailableException.class));
    }
  }
}
