package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A promotion that resumes after the backup has given up the writes that the standby lacks. */
class ExpiredPinIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(ExpiredPinIT::configureCluster);

  @TempDir static Path directory;

  private static void configureCluster(ClusterOptions options) {
    options
        .setNodeCount(1)
        .setProcessCount(ProcessRole.COORDINATOR, 1)
        .setProcessCount(ProcessRole.COMPACTOR, 0);
  }

  @Test
  void refusesToEndTheParentAndPermitsDetach() {
    LocalCluster source = fixture.getCluster();
    LocalCluster standby = fixture.startTargetCluster(ExpiredPinIT::configureCluster);
    String storage = "--storage=file://" + directory;
    String incarnation =
        runOnCluster(source, "task start main", storage).readJson().get("incarnation").asString();
    commitKey(source, "applied");
    String expectedChecksum = readChecksum(source);
    runOnCluster(standby, "standby start --task=main", storage).assertSuccess();
    runOnCluster(standby, "standby wait --until=now").assertSuccess();
    interruptSwitchover(source, standby);

    commitKey(source, "missed");
    runCommand("backup compact --task=main --snapshot --grace-period=0s", storage).assertSuccess();
    String lastTs = commitKey(source, "last");
    removePins(incarnation);
    runCommand("backup truncate --task=main --grace-period=0s --yes", storage, "--before=" + lastTs)
        .assertSuccess();
    standby.startCluster();

    String clusterId = source.loadConfig().clusterId();
    runOnCluster(standby, "standby promote --yes --timeout=10s --lost-cluster=" + clusterId)
        .assertFailure(ExitCode.FAILURE, "use --detach");
    commitKey(source, "after-refusal");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> runOnCluster(standby, "standby promote --yes --detach").assertSuccess());
    assertThat(readChecksum(standby)).isEqualTo(expectedChecksum);
  }

  /** Leaves the standby stopped with a pending promotion, and the source writable. */
  private static void interruptSwitchover(LocalCluster source, LocalCluster standby) {
    String sourceOption = "--source-cluster=" + source.getConfigFile();
    source.killProcess("coordinator-1");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                runOnCluster(standby, "standby promote --yes --timeout=1s", sourceOption)
                    .assertFailure(ExitCode.FAILURE, "the source's last commit"));
    standby.stopCluster();
    runOnCluster(source, "standby promote --abort").assertSuccess();
    source.startProcess("coordinator-1");
  }

  /** Has the effect of their expiry, which takes a day. */
  private static void removePins(String incarnation) {
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      var layout = new BackupLayout(new TaskName("main"), new IncarnationId(incarnation));
      BackupWrites.applyTransition(
          Backup.open(store, layout, Encryption.load(null)),
          window -> WindowTransitions.removePins(window, window.getPinsList()));
    }
  }

  /** Returns the commit's timestamp once the backup has published it. */
  @CanIgnoreReturnValue
  private static String commitKey(LocalCluster cluster, String key) {
    String commitTs =
        runOnCluster(cluster, "kv put", key, "1").readJson().get("commit_ts").asString();
    runOnCluster(cluster, "task wait main --until=now").assertSuccess();
    return commitTs;
  }

  private static String readChecksum(LocalCluster cluster) {
    return runOnCluster(cluster, "kv checksum").readJson().get("checksum").asString();
  }

  private static CliResult runOnCluster(LocalCluster cluster, String command, String... options) {
    return runCommand(
        command, ObjectArrays.concat(options, "--cluster=" + cluster.getConfigFile()));
  }

  private static CliResult runCommand(String command, String... options) {
    return fixture
        .getCli()
        .run(ObjectArrays.concat((command + " --json").split(" "), options, String.class));
  }
}
