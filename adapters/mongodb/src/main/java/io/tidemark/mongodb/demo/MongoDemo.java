package io.tidemark.mongodb.demo;

import static com.google.common.base.Preconditions.checkState;
import static io.tidemark.mongodb.client.Documents.createDocument;

import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.tidemark.mongodb.record.ClusterTimes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/**
 * Backs up a local sharded cluster under load, destroys it, and restores the time before a mistake.
 */
public final class MongoDemo {
  private final String program;
  private final Path directory;
  private final List<String> backupOptions;

  private MongoDemo(String program, Path directory) throws IOException {
    this.program = program;
    this.directory = directory;
    backupOptions =
        List.of(
            "--task",
            "bank",
            "--storage",
            "file://" + Files.createDirectory(directory.resolve("storage")));
  }

  /**
   * The argument is the path of the program {@code tidemark}. The exit status is 0 only for an
   * exact restore.
   */
  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("tidemark-mongodb-");
    var demo = new MongoDemo(arguments[0], directory);
    Runtime.getRuntime().addShutdownHook(new Thread(demo::stopBackup));
    if (!demo.runDemo()) {
      System.out.println("The restore DIFFERS from the source. The files are in " + directory);
      System.exit(1);
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private boolean runDemo() throws IOException {
    long restoreTs;
    Multiset<ByteString> expected;
    System.out.println(
        "Starting a MongoDB cluster with two shards, and transfers between its 1,000 accounts.");
    try (var source = new LocalMongo(directory.resolve("source"))) {
      source.startCluster(1, 1);
      try (var bank = new Bank(source.getRouter())) {
        bank.startTransfers(4, Duration.ofMillis(10));
        runProgram(
            backupOptions,
            "backup",
            "start",
            "--source",
            source.getRouterUrl(),
            "--directory",
            directory.resolve("backup").toString());
        System.out.println("\nMoving 100 accounts to the other shard.");
        bank.moveAccounts(100, 200, "s1");
        restoreTs = Bank.readClusterTime(source.getRouter());
        expected = Bank.readSnapshot(source.getRouter(), Bank.NAMESPACE, restoreTs);
        System.out.printf(
            "After cluster time %s, a faulty script sets every balance to 0.%n",
            ClusterTimes.formatClusterTime(restoreTs));
        source
            .getRouter()
            .getDatabase("bank")
            .getCollection("accounts")
            .updateMany(new BsonDocument(), createDocument("$set", createDocument("balance", 0L)));
        List<String> clusterOptions =
            List.of("--cluster", directory.resolve("backup/cluster.toml").toString());
        runProgram(clusterOptions, "task", "wait", "bank", "--until", "now");
        runProgram(clusterOptions, "task", "status", "bank");
        System.out.printf(
            "%nDestroying the cluster and the backup's processes, after %,d transfers.%n",
            bank.getTransferCount());
      } finally {
        stopBackup();
      }
    }
    System.out.println("Starting an empty cluster with three shards.");
    try (var target = new LocalMongo(directory.resolve("target"))) {
      target.startCluster(1, 1, 1);
      runProgram(
          backupOptions,
          "restore",
          "--to",
          ClusterTimes.formatClusterTime(restoreTs),
          "--target",
          target.getRouterUrl());
      Multiset<ByteString> actual =
          Bank.readSnapshot(
              target.getRouter(), Bank.NAMESPACE, Bank.readClusterTime(target.getRouter()));
      System.out.printf(
          "%nThe target has %,d accounts with a total balance of %,d.%n",
          actual.size(), Bank.sumBalances(actual));
      if (actual.equals(expected)) {
        System.out.println(
            "Each equals the source's own snapshot read at that cluster time, byte for byte.");
      }
      return actual.equals(expected);
    }
  }

  private void stopBackup() {
    if (Files.exists(directory.resolve("backup/cluster.toml"))) {
      runProgram(
          List.of(), "cluster", "down", "--directory", directory.resolve("backup").toString());
    }
  }

  private void runProgram(List<String> options, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(options);
    System.out.println("\n$ tidemark " + String.join(" ", command));
    command.addFirst(program);
    try {
      int status = new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue();
      checkState(
          status == 0, "the command ended with status %s; the logs are in %s", status, directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
