package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.storage.ObjectStore;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The commands that permit a key, after a retirement or with another keyset than the servers'. */
class RetiredKeyIT {
  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(RetiredKeyIT::configureCluster);

  @TempDir private Path directory;

  private static void configureCluster(ClusterOptions options) {
    options
        .setNodeCount(1)
        .setProcessCount(ProcessRole.COORDINATOR, 1)
        .setProcessCount(ProcessRole.COMPACTOR, 0);
  }

  @Test
  void noCommandPermitsARetiredKey() throws IOException {
    Path originalFile = directory.resolve("original.json");
    String keyId = Integer.toUnsignedString(Keysets.createKeyset(originalFile));
    Path rotatedFile = Files.copy(originalFile, directory.resolve("rotated.json"));
    Keysets.rotateKeyset(rotatedFile);
    String storage = "--storage=" + fixture.getCluster().getStorageUrl();
    String copy = "file://" + Files.createDirectory(directory.resolve("copy"));
    String original = "--encryption-keyset=" + originalFile;
    String rotated = "--encryption-keyset=" + rotatedFile;
    runCommand("kv put account 1").assertSuccess();
    runCommand("task start payments", storage, original).assertSuccess();
    runCommand("task wait payments --until=now").assertSuccess();
    runCommand("task remove payments").assertSuccess();
    runCommand("backup copy --task=payments", storage, original, "--destination=" + copy)
        .assertSuccess();
    runCommand("keyset add --task=payments", storage, rotatedFile.toString()).assertSuccess();
    runCommand("keyset retire --task=payments", storage, keyId).assertSuccess();
    runCommand("backup copy --task=payments", storage, rotated, "--destination=" + copy)
        .assertSuccess();
    LocalCluster target = fixture.startTargetCluster(RetiredKeyIT::configureCluster);
    String cluster = "--cluster=" + target.getConfigFile();
    String restore = "restore --task=payments --to=latest --continue-backup";

    String refusal = "has retired key " + keyId;
    for (String location : new String[] {storage, "--storage=" + copy}) {
      runCommand("task start payments", location, original)
          .assertFailure(ExitCode.FAILURE, refusal);
      runCommand(restore, location, original, cluster).assertFailure(ExitCode.FAILURE, refusal);
    }
    runCommand("keyset add --task=payments", storage, originalFile.toString())
        .assertFailure(ExitCode.FAILURE, refusal);

    runCommand(restore, storage, rotated, cluster).assertSuccess();
    runCommand("task wait payments --until=now", cluster).assertSuccess();
    assertThat(runCommand("kv get account", cluster).assertSuccess().stdout()).contains("1");
  }

  /** {@code /proc/self/cwd} lets each process of one machine find its own file at one path. */
  @Test
  void continuedRestoreRefusesAKeyThatTheServersDoNotUse() throws IOException {
    Path relativeFile = Path.of("target/clusters/RetiredKeyIT/keyset.json");
    Path commandFile = directory.resolve(relativeFile);
    Files.createDirectories(commandFile.getParent());
    Keysets.createKeyset(commandFile);
    Keysets.rotateKeyset(Files.copy(commandFile, relativeFile, REPLACE_EXISTING));
    String storage = "--storage=" + fixture.getCluster().getStorageUrl();
    runCommand("task start outdated", storage, "--encryption-keyset=" + commandFile)
        .assertSuccess();
    runCommand("task wait outdated --until=now").assertSuccess();
    runCommand("task remove outdated").assertSuccess();
    LocalCluster target = fixture.startTargetCluster(RetiredKeyIT::configureCluster);
    String[] arguments = {
      "restore",
      "--task=outdated",
      "--to=latest",
      "--continue-backup",
      storage,
      "--cluster=" + target.getConfigFile(),
      "--encryption-keyset=/proc/self/cwd/" + relativeFile
    };
    var command =
        new ProcessBuilder(
            JavaCommand.createCommand(fixture.getCli().jvmOptions(), List.of(arguments)));
    command.environment().putAll(fixture.getCli().environment());

    Process restore = command.directory(directory.toFile()).redirectErrorStream(true).start();

    assertThat(restore.inputReader(UTF_8).readAllAsString())
        .contains("but another where this command runs");
    assertThat(restore.onExit().join().exitValue()).isEqualTo(1);
    try (ObjectStore store = fixture.getCluster().openStorage()) {
      assertThat(store.listDirectories("outdated/")).hasSize(1);
    }
    fixture.getCli().run(arguments).assertSuccess();
    runCommand("task wait outdated --until=now", "--cluster=" + target.getConfigFile())
        .assertSuccess();
  }

  private static CliResult runCommand(String command, String... options) {
    return fixture.getCli().run(ObjectArrays.concat(command.split(" "), options, String.class));
  }
}
