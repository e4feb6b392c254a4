package io.tidemark.cli;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskNameRequest;
import io.tidemark.api.proto.TaskQueryGrpc;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.launcher.process.Programs;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * The training run for the ahead-of-time cache of commands, which {@code bin/tidemark} creates once
 * per build. It calls a loopback server in the same process, and so loads the classes for
 * arguments, configuration, gRPC, TLS and S3 that most commands and servers need.
 */
final class StartupTraining extends TaskQueryGrpc.TaskQueryImplBase {
  private static final String NAME = "training";

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(NAME);
    try {
      runClusterCommands(directory, null);
      runClusterCommands(directory, createCertificates(directory));
      StorageTraining.runRequests(
          store -> {
            var _ = store.getRange(NAME, /* offset= */ 0, /* length= */ 1);
            var _ = store.listObjects("").count();
          });
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  @Override
  public void getTaskStatus(TaskNameRequest request, StreamObserver<TaskStatus> observer) {
    RpcErrors.sendResponse(
        observer,
        TaskStatus.newBuilder().setCheckpointTs(1).addBlockers(TaskBlocker.getDefaultInstance())
            ::build);
  }

  /**
   * Uses another process: if this one loaded any class of Bouncy Castle, every later start would
   * verify the signature of its JAR file.
   */
  private static TlsConfig createCertificates(Path directory) {
    List<String> command =
        JavaCommand.createCommand(
            List.of(), List.of("tls", "create-ca", "--directory=" + directory));
    Programs.runProgram(command.toArray(String[]::new)).getOutputOrThrow();
    return new TlsConfig(
        directory.resolve("ca.pem"), directory.resolve("node.pem"), directory.resolve("node.key"));
  }

  private static void runClusterCommands(Path directory, @Nullable TlsConfig tls)
      throws IOException {
    var settings = ServerSettings.onLoopback(NAME, createConfig(List.of(), tls), directory);
    try (ServerContext server = ServerContext.open(settings)) {
      server.getRpcServer().addService(new StartupTraining(), Role.READER);
      Path configFile =
          Files.writeString(
              directory.resolve("cluster.toml"),
              createConfig(List.of(server.getAdvertisedAddress()), tls).toToml());
      String clusterOption = "--cluster=" + configFile;
      runCommand("task", "status", NAME, clusterOption);
      runCommand("task", "status", NAME, clusterOption, "--json");
      // The server is no placement server, but the client is loaded before it finds that out.
      runCommandExpecting(ExitCode.FAILURE, "kv", "get", NAME, clusterOption, "--timeout=100ms");
    }
  }

  private static ClusterConfig createConfig(List<String> addresses, @Nullable TlsConfig tls) {
    return ClusterConfig.create(NAME, List.of(), addresses, addresses).withTls(tls);
  }

  static void runCommand(String... arguments) {
    runCommandExpecting(ExitCode.SUCCESS, arguments);
  }

  private static void runCommandExpecting(int expectedExitCode, String... arguments) {
    var output = new StringWriter();
    int exitCode = Main.runCommand(new PrintWriter(output), new PrintWriter(output), arguments);
    checkState(
        exitCode == expectedExitCode,
        "%s exited with status %s: %s",
        List.of(arguments),
        exitCode,
        output);
  }
}
