package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.client.admin.RegionLocation;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.fault.FaultCluster;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A region changes while its first group, A, cannot upload a write. Each task covers only that
 * region, so nothing but the region's own history can hold the checkpoint.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class UnreportedRangeIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  static FaultCluster faultCluster;
  static TidemarkClient client;

  @Parameter boolean combinesUploads;

  @BeforeParameterizedClassInvocation
  static void startCluster(boolean combinesUploads) {
    faultCluster =
        FaultCluster.attachProxies(
            LocalCluster.create(
                directory.resolve("combined-" + combinesUploads),
                new ClusterOptions()
                    .addConfigOverrides(
                        combinesUploads ? Map.of() : TaskFaultFixture.DIRECT_UPLOADS)
                    .setLightweight(true)));
    faultCluster.cluster().startCluster();
    client = TidemarkClient.connect(faultCluster.cluster().loadConfig());
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() {
    client.close();
    faultCluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"split", "split-B", "split-B-merge", "B", "B-C", "B-A", "split-B-merge-transfer"})
  void holdsCheckpointAndNamesRange(String steps) {
    Cli cli = Cli.forCluster(faultCluster.cluster());
    String storage = "--storage=" + faultCluster.cluster().getStorageUrl();
    KeyRange range = KeyRange.ofPrefix(Key.ofUtf8(steps + "/"));
    Key key = Key.ofUtf8(steps + "/payment");
    client.getAdmin().splitRegion(range.startKey());
    client.getAdmin().splitRegion(range.endKey());
    cli.run("task", "start", steps, storage, "--prefix=" + steps + "/", "--flush-interval=250ms")
        .assertSuccess();
    cli.run("task", "wait", steps, "--until=now").assertSuccess();

    RegionLocation source = client.getAdmin().findRegion(key);
    // The node passes its storage probe. An election can still give the group another leader.
    var blockedUploads =
        StorageRule.of(
            request ->
                request.getObjectName().contains("/log/")
                    && ((request.isPut() && holdsChangesOf(request, key))
                        || (!combinesUploads && request.source().equals(source.leader()))),
            StorageFault.Reject.SLOW_DOWN);
    faultCluster.storage().addRule(blockedUploads);
    long commitTs;
    try {
      var result =
          client.runTransaction(
              transaction -> transaction.put(key, ByteString.copyFromUtf8("100")));
      commitTs = ((CommitResult.Committed) result).commitTs();
      applySteps(steps, key, source);
      waitForOtherNodesToFlush();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(readStatus(cli, steps).get("blockers"))
                      .anySatisfy(
                          blocker -> {
                            assertThat(parseRange(blocker).contains(key)).isTrue();
                            assertThat(blocker.get("node").asString())
                                .isEqualTo(findLeader(source.group()));
                          }));
      assertThat(readStatus(cli, steps).get("checkpoint_ts").asLong()).isLessThan(commitTs);
    } finally {
      faultCluster.storage().removeRule(blockedUploads);
    }

    cli.run("task", "wait", steps, "--until=" + commitTs).assertSuccess();
    assertThat(cli.run("export", storage, "--task=" + steps, "--to=" + commitTs).readJsonLines())
        .map(line -> line.get("key").asString())
        .containsExactly(key.toString());
    cli.run("task", "remove", steps).assertSuccess();
  }

  /** Returns whether the log object of {@code put} has a record of {@code key}, by any route. */
  private static boolean holdsChangesOf(StorageRequest put, Key key) {
    String name = UUID.randomUUID().toString();
    try (ObjectStore store = ObjectStores.open(directory.toUri().toString())) {
      var _ = store.createObject(name, put.body());
      return LogObjects.openSegments(store, name, put.body().length, Encryption.NONE).stream()
          .flatMap(segment -> segment.readChanges().stream())
          .anyMatch(change -> change.key().equals(key));
    }
  }

  private static void applySteps(String steps, Key key, RegionLocation source) {
    ClusterAdmin admin = client.getAdmin();
    List<GroupId> otherGroups =
        admin.listGroups().stream()
            .map(route -> new GroupId(route.getGroup()))
            .filter(group -> !group.equals(source.group()))
            .toList();
    for (String step : steps.split("-")) {
      boolean changed =
          switch (step) {
            case "split" -> admin.splitRegion(key);
            case "merge" -> admin.mergeRegions(key);
            case "A" -> admin.moveRegion(key, source.group());
            case "B" -> admin.moveRegion(key, otherGroups.get(0));
            case "C" -> admin.moveRegion(key, otherGroups.get(1));
            case "transfer" -> !admin.transferLeader(source.group(), Optional.empty()).isEmpty();
            default -> throw new IllegalArgumentException("unknown step " + step);
          };
      assertThat(changed).as(step).isTrue();
    }
  }

  private static String findLeader(GroupId group) {
    return client.getAdmin().listGroups().stream()
        .filter(route -> route.getGroup() == group.value())
        .findAny()
        .orElseThrow()
        .getLeader()
        .getName();
  }

  private static void waitForOtherNodesToFlush() {
    var segmentCount = new AtomicInteger();
    faultCluster
        .storage()
        .addListener(
            write -> {
              if (write.request().getObjectName().contains("/log/")) {
                segmentCount.incrementAndGet();
              }
            });
    await().atMost(TIMEOUT).until(() -> segmentCount.get() >= 16);
  }

  private static JsonNode readStatus(Cli cli, String task) {
    return cli.run("task", "status", task, "--json").readJson();
  }

  private static KeyRange parseRange(JsonNode blocker) {
    return KeyRange.ofBounds(
        Key.parseHex(blocker.get("start_key").asString("")),
        Key.parseHex(blocker.get("end_key").asString("")));
  }
}
