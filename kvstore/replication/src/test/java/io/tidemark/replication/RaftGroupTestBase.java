package io.tidemark.replication;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a converged group of the nodes a, b and c, led by a. */
@Timeout(180)
abstract class RaftGroupTestBase {
  @AutoClose TestRaftGroup group;

  @BeforeEach
  void startGroup(@TempDir Path directory) {
    group = new TestRaftGroup(directory);
    group.startNodes("a", "b", "c");
    group.awaitConvergence();
    group.electLeader("a");
  }
}
