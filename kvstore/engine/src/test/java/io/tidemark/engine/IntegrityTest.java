package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createRollback;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.ComputeDigest;
import io.tidemark.engine.proto.RowPosition;
import io.tidemark.engine.storage.SstFiles;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class IntegrityTest extends GroupTestBase {
  private static final String VALUE = "v".repeat(200);

  @Test
  void digestsDoNotDependOnGarbageCollection() throws IOException {
    List<TestGroup> replicas = List.of(openReplica(), openReplica());
    var random = new Random(1);
    for (long timestamp = 10; timestamp < 3000; timestamp += 10) {
      String key = "k" + random.nextInt(6);
      int action = random.nextInt(5);
      for (TestGroup replica : replicas) {
        switch (action) {
          case 0 -> replica.applyCommands(createRetention(timestamp - 5, 1));
          case 1 -> replica.applyCommands(createRollback(timestamp, key));
          case 2 -> replica.commitWrite(key, timestamp);
          default -> replica.commitWrite(key + "=" + timestamp, timestamp);
        }
      }
      replicas.getFirst().machine().collectGarbage();

      assertThat(hashAllSlices(replicas, replicas.get(random.nextInt(2))))
          .as("timestamp=%d", timestamp)
          .allMatch(hashes -> hashes.getFirst().equals(hashes.getLast()));
    }
  }

  @Test
  void oneSliceShowsEachDifferingRow() throws IOException {
    List<TestGroup> replicas = List.of(openReplica(), openReplica());
    for (TestGroup replica : replicas) {
      replica.commitWrite("a=1", 10);
      replica.commitWrite("b=" + replicas.indexOf(replica), 20);
      replica.commitWrite("b=2", 30);
      replica.commitWrite("c=" + replicas.indexOf(replica), 40);
    }

    assertThat(hashAllSlices(replicas, replicas.getFirst()))
        .map(hashes -> hashes.getFirst().equals(hashes.getLast()))
        .containsExactly(true, true, false, false);
  }

  @Test
  void digestIgnoresLaterEntries() throws IOException, InterruptedException {
    TestGroup group = openReplica();
    group.commitWrite("a=1", 10);
    var command = ComputeDigest.newBuilder().setMaxBytes(1000).build();
    RowDigest expected = group.machine().prepareDigest(command).get();
    Supplier<RowDigest> task = group.machine().prepareDigest(command);
    group.commitWrite("b=1", 20);

    List<RowDigest> results = new ArrayList<>();
    Thread.startVirtualThread(() -> results.add(task.get())).join();

    assertThat(results).containsExactly(expected);
  }

  @Test
  void readOfADamagedBlockIsRetriableAndReported() throws IOException {
    TestGroup group = openReplica();
    group.commitWrite("a=" + VALUE, 10);
    for (Path table : listTables(saveSnapshot(group))) {
      String contents = Files.readString(table, StandardCharsets.ISO_8859_1);
      Files.writeString(
          table, contents.replace(VALUE, "w" + VALUE.substring(1)), StandardCharsets.ISO_8859_1);

      assertThatThrownBy(() -> SstFiles.verifyChecksums(table))
          .isInstanceOf(DamagedFileException.class);
    }
    assertThat(group.machine().findDamage()).isEmpty();

    assertThatThrownBy(() -> group.readValue("a", 10)).isInstanceOf(UnavailableException.class);
    assertThat(group.machine().findDamage()).isPresent();
  }

  private TestGroup openReplica() throws IOException {
    return openGroup(1, createRange("", ""));
  }

  private static List<Path> listTables(Path snapshot) throws IOException {
    return MoreFiles.listFiles(snapshot.resolve("tables")).stream()
        .filter(file -> SstFiles.isSstFile(file.toString()))
        .toList();
  }

  /** Returns the hashes of {@code replicas} for each slice of one row. */
  private static List<List<Long>> hashAllSlices(List<TestGroup> replicas, TestGroup leader) {
    List<List<Long>> hashes = new ArrayList<>();
    RowPosition position = RowPosition.getDefaultInstance();
    do {
      var command = ComputeDigest.newBuilder().setStart(position).setMaxBytes(1).build();
      hashes.add(
          replicas.stream()
              .map(replica -> replica.machine().prepareDigest(command).get().hash())
              .toList());
      position = leader.machine().prepareDigest(command).get().nextPosition();
    } while (!position.equals(RowPosition.getDefaultInstance()));
    return hashes;
  }
}
