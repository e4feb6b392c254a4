package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.window.Succession;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A source that returns incomplete after the promotion of its standby. */
class FormerSourceIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Static, because the clusters write to it until the end of the class. */
  @TempDir private static Path directory;

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(FormerSourceIT::configureSmallCluster);

  private static void configureSmallCluster(ClusterOptions options) {
    options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1);
  }

  @Test
  void rewindSeedsASourceOnOlderDisksAgain() throws IOException {
    LocalCluster standby = fixture.getCluster();
    LocalCluster source = fixture.startTargetCluster(FormerSourceIT::configureSmallCluster);
    String storage = "--storage=" + startTask(source, "rewind");
    runOnCluster(source, "kv put first 1").assertSuccess();
    source.stopCluster();
    for (ProcessSpec process : source.listProcesses()) {
      FileUtils.copyDirectory(
          source.getDataDirectory(process.name()).toFile(), getDiskCopy(process));
    }
    source.startCluster();
    runOnCluster(source, "kv put second 2").assertSuccess();
    runOnCluster(source, "task wait payments --until=now").assertSuccess();
    runOnCluster(standby, "standby start --task=payments", storage).assertSuccess();
    runOnCluster(standby, "standby wait --until=0").assertSuccess();
    source.stopCluster();
    runOnCluster(standby, "standby promote --yes --lost-cluster=" + source.loadConfig().clusterId())
        .assertSuccess();
    runOnCluster(standby, "kv put third 3").assertSuccess();
    runOnCluster(standby, "task wait payments --until=now").assertSuccess();

    for (ProcessSpec process : source.listProcesses()) {
      File dataDirectory = source.getDataDirectory(process.name()).toFile();
      FileUtils.deleteDirectory(dataDirectory);
      FileUtils.moveDirectory(getDiskCopy(process), dataDirectory);
    }
    source.startCluster();
    CliResult rewind =
        runOnCluster(
            source,
            "standby start --task=payments --rewind",
            storage,
            "--save-changes=" + directory.resolve("changes"));

    assertThat(rewind.readJson().get("rewind").asString()).isEqualTo("reseed");
    runOnCluster(source, "standby wait --until=now").assertSuccess();
    assertThat(runOnCluster(source, "kv scan").assertSuccess().stdout())
        .contains("first", "second", "third");
    source.stopCluster();
    standby.stopCluster();
  }

  private static File getDiskCopy(ProcessSpec process) {
    return directory.resolve("disks").resolve(process.name()).toFile();
  }

  @Test
  void sourceWithoutItsLowestGroupRefusesWrites() throws IOException {
    LocalCluster source =
        fixture.startTargetCluster(
            options -> options.setNodeCount(5).setProcessCount(ProcessRole.COORDINATOR, 1));
    String storageUrl = startTask(source, "fence");
    List<String> lostNodes;
    try (var metadata = MetadataClient.connect(source.loadConfig());
        var client = TidemarkClient.connect(source.loadConfig())) {
      List<GroupAssignment> groups =
          StoreMetadata.of(metadata).getGroupTable().readValue().groups();
      List<String> lowestReplicas =
          groups.stream()
              .min(Comparator.comparing(GroupAssignment::group))
              .orElseThrow()
              .replicas();
      GroupAssignment survivor =
          groups.stream()
              .filter(
                  group -> group.replicas().stream().filter(lowestReplicas::contains).count() == 1)
              .findFirst()
              .orElseThrow();
      var _ = client.getAdmin().moveRegion(Key.ofUtf8("key"), survivor.group());
      lostNodes = lowestReplicas;
    }
    lostNodes.forEach(source::killProcess);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> runOnCluster(source, "kv put key 1").assertSuccess());

    try (ObjectStore store = ObjectStores.open(storageUrl)) {
      var layout = new BackupCatalog(store).listIncarnations(new TaskName("payments")).getFirst();
      var succession = new Succession(store, layout, Encryption.NONE);
      assertThat(
              succession.tryRecordSuccessor(new IncarnationId("child"), "other", Optional.empty()))
          .isPresent();
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                runOnCluster(source, "kv put key 2").assertFailure(ExitCode.FAILURE, "successor"));
    source.killCluster();
  }

  /** Returns the URL of the task's storage. */
  private static String startTask(LocalCluster cluster, String directoryName) throws IOException {
    String storageUrl = Files.createDirectory(directory.resolve(directoryName)).toUri().toString();
    runOnCluster(cluster, "task start payments", "--storage=" + storageUrl).assertSuccess();
    runOnCluster(cluster, "task wait payments --until=now").assertSuccess();
    return storageUrl;
  }

  private static CliResult runOnCluster(LocalCluster cluster, String command, String... options) {
    return fixture
        .getCli()
        .run(
            ObjectArrays.concat(
                ObjectArrays.concat((command + " --json").split(" "), options, String.class),
                "--cluster=" + cluster.getConfigFile()));
  }
}
