package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks that leaderships avoid a node only while it alone cannot upload. */
class UploadHandoffIT {
  private static final String NODE = "node-1";

  @AutoClose private TaskFaultFixture fixture;

  @Test
  void movesGroupsOffNodeWhileOnlyItCannotUpload(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    var options =
        new ClusterOptions()
            .addConfigOverrides(TaskFaultFixture.DIRECT_UPLOADS)
            .addConfigOverrides(Map.of("store.leader_return_delay", "1s"));
    fixture = new TaskFaultFixture(directory, options.setRegionCount(3));
    BackupLayout payments = fixture.startTask(new TaskName("payments"), Duration.ofMillis(200));
    BackupLayout orders = fixture.startTask(new TaskName("orders"), Duration.ofMillis(200));
    fixture.waitForAdvance(payments);

    // An outage that all nodes share moves nothing, and does not hide the later fault.
    fixture.rejectWrites("node-", orders.getRootDirectory());
    Thread.sleep(Duration.ofSeconds(5));
    waitUntil("a group led by " + NODE, this::leadsGroup);
    assertThat(readNodeLogs()).doesNotContain("because it cannot upload");

    var faultEnd = new CountDownLatch(1);
    fixture
        .faults
        .storage()
        .addRule(
            StorageRule.of(
                request -> request.source().equals(NODE), new StorageFault.Hold(faultEnd)));
    try {
      waitUntil(
          "a refusal to return the group",
          () -> readNodeLogs().contains(NODE + " gets no group back"));
      fixture.waitForAdvance(payments);
      assertThat(readNodeLogs()).contains("because it cannot upload for task payments");
    } finally {
      faultEnd.countDown();
    }

    waitUntil("the return of a group during the shared outage", this::leadsGroup);
  }

  private String readNodeLogs() throws IOException {
    var logs = new StringBuilder();
    for (String node : List.of(NODE, "node-2", "node-3")) {
      logs.append(Files.readString(fixture.cluster.getLogFile(node)));
    }
    return logs.toString();
  }

  private boolean leadsGroup() {
    return fixture.client.getAdmin().listGroups().stream()
        .anyMatch(route -> route.getLeader().getName().equals(NODE));
  }
}
