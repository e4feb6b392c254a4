package io.tidemark.testkit.chaos;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.testkit.recording.Recording;
import java.util.ArrayList;
import java.util.List;

/** Prepares the processes of commands that read the backup of {@code task}. */
public record BackupCommands(LocalCluster cluster, String task, Recording recording) {
  /** The process has one output stream. */
  ProcessBuilder createProcess(List<String> command, String... options) {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(List.of("--storage=" + cluster.getStorageUrl(), "--task=" + task));
    arguments.addAll(List.of(options));
    recording.findKeysetFile().ifPresent(file -> arguments.add("--encryption-keyset=" + file));
    var builder =
        new ProcessBuilder(
                JavaCommand.createCommand(
                    List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"), arguments))
            .redirectErrorStream(true);
    builder.environment().putAll(cluster.getEnvironment());
    return builder;
  }
}
