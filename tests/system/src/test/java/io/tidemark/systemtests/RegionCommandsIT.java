package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The {@code region} and {@code group} commands, and moves across crashes of their nodes. */
class RegionCommandsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options ->
              options
                  .setObjectStore(false)
                  .setProcessCount(ProcessRole.COORDINATOR, 1)
                  .setSplitKeys(List.of(Key.ofUtf8("h"), Key.ofUtf8("p"))));

  private final Cli cli = fixture.getCli();

  @Test
  void splitsMovesAndMergesRegion() {
    cli.run("kv", "put", "e", "value").assertSuccess();

    assertThat(cli.run("region", "split", "c", "--json").readJson().get("changed").asBoolean())
        .isTrue();
    assertThat(cli.run("region", "split", "c").assertSuccess().stdout()).startsWith("No change.");
    cli.run("region", "move", "e", "--to-group", "3").assertSuccess();
    assertThat(listRegions()).containsExactly("..c in 1", "c..h in 3");

    cli.run("region", "merge", "63", "--encoding", "hex").assertSuccess();
    assertThat(listRegions()).containsExactly("..h in 1");
    assertThat(cli.run("kv", "get", "e").assertSuccess().stdout()).isEqualTo("value\n");
  }

  @Test
  void transfersAndDescribesGroup() {
    JsonNode transfer =
        cli.run("group", "transfer-leader", "1", "--to", "node-3", "--json").readJson();

    assertThat(transfer.get("leader").asString()).isEqualTo("node-3");
    assertThat(cli.run("group", "list", "--json").readJson().get("groups").size()).isEqualTo(3);
    assertThat(cli.run("group", "describe", "1").assertSuccess().stdout())
        .contains("node-1", "node-2", "node-3", "closed_ts");
  }

  @Test
  void rejectsInvalidArguments() {
    cli.run("region", "split", "").assertFailure(ExitCode.FAILURE, "key is empty");
    cli.run("region", "move", "k".repeat(4097), "--to-group", "1")
        .assertFailure(ExitCode.FAILURE, "the limit is 4096 bytes");
    cli.run("region", "move", "e", "--to-group", "99")
        .assertFailure(ExitCode.FAILURE, "group 99 does not exist");
    cli.run("group", "transfer-leader", "99")
        .assertFailure(ExitCode.FAILURE, "group 99 does not exist");
    cli.run("group", "transfer-leader", "1", "--to", "node-9")
        .assertFailure(ExitCode.FAILURE, "'node-9' is not a replica");
  }

  @Test
  void refusesSecondNodeOnDataDirectory() {
    cli.run(
            "server",
            "node",
            "--name=node-1",
            "--listen=127.0.0.1:0",
            "--http-listen=127.0.0.1:0",
            "--data-directory=" + fixture.getCluster().getDataDirectory("node-1"))
        .assertFailure(ExitCode.FAILURE, "is in use");
  }

  @Test
  void completesMovesAcrossKillOfEachNode() {
    LocalCluster cluster = fixture.getCluster();
    KeyRanges ranges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("m")));
    List<Key> regionKeys =
        IntStream.range(0, 8).mapToObj(index -> Key.ofUtf8("m" + index)).toList();
    var moveCount = new AtomicInteger();
    var isStopped = new AtomicBoolean();
    try (TidemarkClient client = TidemarkClient.connect(cluster.loadConfig())) {
      // The regions range from one page to several, so that moves run with and without a pre-copy.
      for (int index = 0; index < regionKeys.size(); index++) {
        createRegion(client, regionKeys.get(index), 1 << index);
      }
      StateChecksum expected = client.openSnapshot().computeChecksum(ranges);
      List<CompletableFuture<Void>> movers =
          regionKeys.stream()
              .map(
                  key ->
                      CompletableFuture.runAsync(
                          () -> {
                            while (!isStopped.get()) {
                              client
                                  .getAdmin()
                                  .moveRegion(
                                      key, new GroupId(1 + moveCount.incrementAndGet() % 3));
                            }
                          },
                          Thread::startVirtualThread))
              .toList();

      for (ProcessSpec node : cluster.listProcesses(ProcessRole.NODE)) {
        awaitMoves(moveCount);
        cluster.killProcess(node.name());
        // Every group elects and serves while the node is down.
        assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(expected);
        awaitMoves(moveCount);
        cluster.startProcess(node.name());
        cluster.waitUntilHealthy(node.name());
      }
      isStopped.set(true);
      movers.forEach(CompletableFuture::join);

      assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(expected);
    }
  }

  private static void awaitMoves(AtomicInteger moveCount) {
    int expectedCount = moveCount.get() + 100;
    await().atMost(TIMEOUT).until(() -> moveCount.get() >= expectedCount);
  }

  private static void createRegion(TidemarkClient client, Key startKey, int keyCount) {
    client.getAdmin().splitRegion(startKey);
    CommitResult result =
        client.runTransaction(
            transaction -> {
              for (int index = 0; index < keyCount; index++) {
                transaction.put(
                    Key.ofUtf8(startKey + "/" + index), ByteString.copyFrom(new byte[10_000]));
              }
            });
    assertThat(result).isInstanceOf(CommitResult.Committed.class);
  }

  private List<String> listRegions() {
    return cli.run("region", "list", "--range", "..h", "--json")
        .readJson()
        .get("regions")
        .valueStream()
        .map(
            region ->
                "%s..%s in %d"
                    .formatted(
                        region.get("start_key").asString(),
                        region.get("end_key").asString(),
                        region.get("group").asInt()))
        .toList();
  }
}
