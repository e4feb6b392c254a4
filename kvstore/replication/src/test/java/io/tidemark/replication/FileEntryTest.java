package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileIdentity;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.replication.staging.StagingArea;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Entries that only name their files. {@link ListStateMachine} appends each file's contents. */
@Timeout(180)
class FileEntryTest {
  /** Takes two chunks. */
  private static final String CONTENTS = "0123456789".repeat(450_000);

  @AutoClose TestRaftGroup group;

  @BeforeEach
  void startGroup(@TempDir Path directory) {
    // Without snapshots, a replica can get a file only through the log.
    group = new TestRaftGroup(directory, Map.of("store.snapshot_log_bytes", "1000000000"));
    group.startNodes("a", "b", "c");
    group.awaitConvergence();
  }

  @Test
  void replicasCatchUpAndReplayAfterTheStagedCopiesAreGone() throws IOException {
    group.stopNodesCleanly("c");
    for (int index = 0; index < 6; index++) {
      commitFile("a", index + CONTENTS);
    }
    group.stopNodesCleanly("a", "b");

    group.startNodes("a", "b", "c");
    assertThat(group.awaitConvergence()).contains(0 + CONTENTS, 5 + CONTENTS);

    group.stopNodes("b");
    group.eraseDisk("b");
    group.startNodes("b");
    assertThat(group.awaitConvergence()).contains(0 + CONTENTS, 5 + CONTENTS);
  }

  @Test
  void proposesNothingUntilAQuorumHasTheFile() {
    group.blockFileTransfers("b", "c");

    for (String node : TestRaftGroup.MEMBERS) {
      assertThatThrownBy(() -> proposeFile("a", node, CONTENTS))
          .isInstanceOf(UnavailableException.class);
    }

    assertThat(group.awaitConvergence()).doesNotContain(CONTENTS);
  }

  @Test
  void followerAppendsNoEntryWithoutItsFile() {
    group.blockFileTransfers("c");
    commitFile("a", CONTENTS);
    group.commitValue("later");
    assertThat(group.getState("c").getValues()).doesNotContain(CONTENTS, "later");

    group.healNetwork();

    assertThat(group.awaitConvergence()).contains(CONTENTS, "later");
    assertThat(group.getState("c").getEvents()).doesNotContain("failed", "damaged");
  }

  @Test
  void replayOfDamagedFileStopsTheReplica() throws IOException {
    commitFile("a", CONTENTS);
    group.awaitConvergence();
    group.stopNodesCleanly("c");
    damageAttachments("c");

    group.startNodes("c");

    awaitCondition()
        .untilAsserted(
            () -> assertThat(group.getState("c").getEvents()).contains("damaged", "failed"));
    assertThat(group.getState("c").getValues()).noneMatch(value -> value.endsWith("789"));
  }

  @Test
  void leaderThatCannotSendItsFileReportsFailure() throws IOException {
    group.blockFileTransfers("c");
    commitFile("a", CONTENTS);
    awaitCondition()
        .until(
            () ->
                Stream.of("a", "b")
                    .allMatch(node -> group.getState(node).getValues().contains(CONTENTS)));
    damageAttachments("a");
    damageAttachments("b");

    group.healNetwork();

    awaitCondition()
        .until(
            () ->
                Stream.of("a", "b")
                    .anyMatch(node -> group.getState(node).getEvents().contains("failed")));
    assertThat(group.getState("c").getValues()).noneMatch(value -> value.endsWith("789"));
  }

  /** Commits a file that {@code builder} creates at least once, through any leader change. */
  private void commitFile(String builder, String contents) {
    awaitCondition()
        .ignoreExceptions()
        .until(() -> proposeFile(builder, group.findLeader().orElseThrow(), contents) > 0);
  }

  private int proposeFile(String builder, String leader, String contents)
      throws ExecutionException, InterruptedException {
    StagingArea area = group.getHost(builder).getFileTransfers().getStagingArea();
    FileIdentity file = area.createFile(new ByteArrayInputStream(contents.getBytes(UTF_8)));
    try {
      FileLocation source = FileLocation.newBuilder().setFile(file).setNode(builder).build();
      return group.getReplica(leader).proposeFileEntry(ByteString.EMPTY, source).get();
    } finally {
      area.releaseFile(file);
    }
  }

  private void damageAttachments(String node) throws IOException {
    List<Path> attachments;
    try (Stream<Path> paths = Files.walk(group.getDisk(node))) {
      attachments = paths.filter(path -> path.toString().endsWith(".attachment")).toList();
    }
    assertThat(attachments).isNotEmpty();
    for (Path path : attachments) {
      Files.writeString(path, "x" + CONTENTS.substring(1));
    }
  }
}
