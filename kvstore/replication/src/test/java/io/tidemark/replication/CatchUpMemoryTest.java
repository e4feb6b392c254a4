package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.ELECTION_TIMEOUT;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CatchUpMemoryTest {
  private static final int ENTRY_BYTES = 1 << 20;
  private static final int ENTRY_COUNT = 12;

  /** The share of each replica is at most one entry. Unapplied entries are also on the disk. */
  @Test
  void followerAcceptsOnlyItsShareOfTheHeapWhileItCannotApply(@TempDir Path directory) {
    long groupsPerNode = Runtime.getRuntime().maxMemory() / 12 / ENTRY_BYTES + 1;
    var overrides =
        Map.of(
            "store.groups_per_node",
            Long.toString(groupsPerNode),
            "store.snapshot_log_bytes",
            Integer.toString(1 << 30));
    try (var group = new TestRaftGroup(directory, overrides)) {
      group.startNodes("a", "b", "c");
      group.awaitConvergence();
      group.electLeader("a");
      group.stopNodes("c");
      for (int count = 0; count < ENTRY_COUNT; count++) {
        group.commitValue("x".repeat(ENTRY_BYTES));
      }
      group.isolateNode("c");
      group.startNodes("c");

      synchronized (group.getState("c")) {
        group.healNetwork();
        awaitCondition().until(() -> measureDiskBytes(group) > ENTRY_BYTES);
        awaitCondition()
            .failFast(() -> measureDiskBytes(group) > 4L * ENTRY_BYTES)
            .during(ELECTION_TIMEOUT.multipliedBy(2))
            .until(() -> measureDiskBytes(group) <= 4L * ENTRY_BYTES);
      }

      assertThat(group.awaitConvergence().size()).isGreaterThan(ENTRY_COUNT);
    }
  }

  private static long measureDiskBytes(TestRaftGroup group) {
    return FileUtils.sizeOfDirectory(group.getDisk("c").toFile());
  }
}
