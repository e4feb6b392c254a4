package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.api.proto.MoveRegionRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.engine.proto.BeginMove;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.RegionClaims;
import io.tidemark.engine.proto.RepairRegions;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverride.RepairState;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.ReplicaProgress;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster in which a group waits for the repair of its regions after an override. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PendingRepairTest {
  private static final String READ_ONLY_ERROR = "the cluster is read-only";

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AfterEach
  void clearOverrides() {
    updateOverrides(
        current -> {
          LossyOverrides repaired = current;
          for (LossyOverride override : current.overrides()) {
            repaired = repaired.withState(override, RepairState.REPAIRED);
          }
          return repaired;
        });
  }

  @Test
  void beginsNoMoveUntilTheRepairIsComplete() {
    // No node hosts group 99, so its repair stays pending.
    updateOverrides(current -> current.withOverride(new GroupId(99), NODE_NAMES, 1));
    Key key = Key.ofUtf8("p");

    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> requestMove(key, 3, 2))
                    .hasMessageContaining("no move begins until the groups [99] have repaired"));

    clearOverrides();
    cluster.getAdmin().moveRegion(key, new GroupId(2));
    waitUpToTimeout().until(() -> holdsKey(new GroupId(2), key));
  }

  @Test
  void skipsAGroupOnlyOnceItHasLostAllReplicasAndCreatesNoRange() {
    Map<Key, ByteString> values = createValues("a/", 10, 10);
    cluster.putValues(values);
    RegionClaims earlierClaims = listClaims(new GroupId(1));
    applyRepair(
        new GroupId(2),
        RepairRegions.newBuilder().addStaleRanges(KeyRange.ofPrefix(Key.ofUtf8("k")).toMessage()));
    var lostGroup = new GroupId(4);
    List<String> deadNodes = List.of("node-4", "node-5");
    String address = cluster.getConfig().placementAddresses().getFirst();
    for (String node : deadNodes) {
      var member = new Member(node, MemberRole.NODE, address, Map.of());
      cluster.getMetadata().getMembership().registerMember(member).close();
    }
    var assignment =
        new GroupAssignment(
            lostGroup,
            List.of("node-1", "node-4", "node-5"),
            "node-1",
            null,
            /* needsRegions= */ false);
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    metadata
        .getGroupTable()
        .updateValue(table -> table.withMissingGroups(new GroupTable(5, List.of(assignment))));
    updateOverrides(
        current ->
            current
                .withOverride(lostGroup, NODE_NAMES, 1)
                .withOverride(new GroupId(1), NODE_NAMES, 1));

    try (var fleet = new FleetAdmin(cluster.getConfig())) {
      removeNode(fleet, "node-4");
      // Longer than two reads that skip group 4, although node-5 may have its regions.
      waitUpToTimeout()
          .during(Duration.ofSeconds(13))
          .until(() -> metadata.getLossyOverrides().readValue().listUnrepairedGroups().size() == 2);
      removeNode(fleet, "node-5");
    }

    cluster.awaitLeader(new GroupId(1));
    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
    assertThat(GROUPS).noneMatch(group -> holdsKey(group, Key.ofUtf8("k")));
    assertThat(metadata.getLossyOverrides().readValue().listSkippedGroups()).contains(lostGroup);
    assertThat(listClaims(new GroupId(1)).getClaimsList()).isEqualTo(earlierClaims.getClaimsList());
    assertThatThrownBy(() -> cluster.putValues(values)).hasMessageContaining(READ_ONLY_ERROR);
  }

  @Test
  @Order(1)
  void groupThatRelease060SkippedReturnsOnlyIfNoOtherGroupHasServedItsKeys() {
    var group = new GroupId(3);
    Map<Key, ByteString> values = createValues("z/", 3, 10);
    cluster.putValues(values);
    assertThat(skipAsRelease060(group).state()).isEqualTo(RepairState.REPAIRED);
    KeyRangeMessage range = KeyRange.ofPrefix(Key.ofUtf8("z")).toMessage();
    // Group 1 takes a copy of a range of group 3 at a later epoch, as in a repair of that release.
    applyRepair(
        new GroupId(1),
        RepairRegions.newBuilder()
            .setTimestamp(cluster.getClient().fetchTimestamp())
            .addMissingRanges(range));

    assertThat(skipAsRelease060(group).state()).isEqualTo(RepairState.SKIPPED);

    cluster.putValues(createValues("c/", 1, 10));
    applyRepair(new GroupId(1), RepairRegions.newBuilder().addStaleRanges(range));
    clearOverrides();
    assertThat(cluster.scanPrefix("z/")).isEqualTo(values);
  }

  /** Returns the entry of {@code group}, which has a leader, once its repair has been attempted. */
  private static LossyOverride skipAsRelease060(GroupId group) {
    Document<LossyOverrides> record = StoreMetadata.of(cluster.getMetadata()).getLossyOverrides();
    int revision = record.readValue().findOverride(group).map(LossyOverride::revision).orElse(0);
    var skipped =
        new LossyOverride(
            group,
            0,
            List.of(),
            Map.of(),
            RepairState.SKIPPED,
            revision + 1,
            /* wasSkipped= */ true,
            /* blocksWrites= */ false);
    record.updateValue(current -> current.withNewerEntries(new LossyOverrides(List.of(skipped))));
    return waitUpToTimeout()
        .until(
            () -> record.readValue().findOverride(group).orElseThrow(),
            entry -> entry.revision() > skipped.revision() && entry.state() != RepairState.PENDING);
  }

  @Test
  @Order(3) // Before other tests add groups that slow each repair.
  void sourceOfASupersededMoveKeepsTheRowsThatNoOtherGroupHas() {
    var source = new GroupId(1);
    var target = new GroupId(2);
    Map<Key, ByteString> values = createValues("e/", 10, 10);
    cluster.putValues(values);
    cluster.getAdmin().splitRegion(Key.ofUtf8("e"));
    updateOverrides(
        current ->
            current
                .withOverride(new GroupId(99), NODE_NAMES, 1)
                .withOverride(target, NODE_NAMES, 1));
    var begin =
        BeginMove.newBuilder()
            .setKey(Key.ofUtf8("e").toByteString())
            .setTargetGroup(target.value())
            .setReleaseTs(cluster.getClient().fetchTimestamp());
    cluster
        .awaitLeaderReplica(source)
        .executeCommand(Command.newBuilder().setBeginMove(begin), ProposalPriority.IMMEDIATE);
    // As if the target had installed the region in lost entries, and moved prefix g to group 3.
    applyRepair(
        new GroupId(3),
        RepairRegions.newBuilder()
            .setTimestamp(cluster.getClient().fetchTimestamp())
            .addMissingRanges(KeyRange.ofPrefix(Key.ofUtf8("g")).toMessage()));

    Document<LossyOverrides> record = StoreMetadata.of(cluster.getMetadata()).getLossyOverrides();
    record.updateValue(
        current ->
            current.withState(
                current.findOverride(new GroupId(99)).orElseThrow(), RepairState.REPAIRED));
    waitUpToTimeout().until(() -> record.readValue().listUnrepairedGroups().isEmpty());

    assertThat(cluster.scanPrefix("e/")).isEqualTo(values);
    assertThat(GROUPS).filteredOn(group -> holdsKey(group, Key.ofUtf8("e"))).hasSize(1);
    assertThat(GROUPS)
        .filteredOn(group -> holdsKey(group, Key.ofUtf8("g")))
        .containsExactly(new GroupId(3));
  }

  @Test
  @Order(Integer.MAX_VALUE - 1) // Its group would slow the repairs of the other tests.
  void givesUpAnUnrepairedGroupThatHasLostAllReplicas() throws IOException {
    var lostGroup = new GroupId(5);
    GroupAssignment assignment =
        new GroupAssignment(
                lostGroup, List.of("node-1", "node-6"), "node-1", null, /* needsRegions= */ false)
            .markLost("node-6", null);
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    addEmptyReplica(assignment);
    Key key = Key.ofUtf8("h");

    waitUpToTimeout()
        .until(
            () -> metadata.getLossyOverrides().readValue().listSkippedGroups().contains(lostGroup));
    assertMovesOnlyAfterTheRepair(key, 2, 3);
  }

  @Test
  @Order(Integer.MAX_VALUE) // Its group would block the repairs of the other tests.
  void skipsAGroupWithOneReplicaOnlyOnRequest() throws IOException {
    var lostGroup = new GroupId(6);
    addEmptyReplica(
        new GroupAssignment(
            lostGroup, List.of("node-1"), "node-1", null, /* needsRegions= */ false));
    Document<LossyOverrides> record = StoreMetadata.of(cluster.getMetadata()).getLossyOverrides();
    // An empty disk alone must not give the group up. Each node checks every 2 s.
    waitUpToTimeout()
        .failFast(() -> record.readValue().listSkippedGroups().contains(lostGroup))
        .during(Duration.ofSeconds(5))
        .until(() -> record.readValue().listUnrepairedGroups().contains(lostGroup));
    Key key = Key.ofUtf8("a");
    assertThatThrownBy(() -> requestMove(key, 1, 2))
        .hasMessageContaining("no move begins until the groups [6] have repaired");

    try (var fleet = new FleetAdmin(cluster.getConfig())) {
      assertThatThrownBy(() -> fleet.overrideGroup(new GroupId(1)))
          .hasMessageContaining("has the replicas");
      fleet.overrideGroup(lostGroup);
    }

    assertMovesOnlyAfterTheRepair(key, 1, 2);
  }

  private void assertMovesOnlyAfterTheRepair(Key key, int sourceGroup, int targetGroup) {
    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> requestMove(key, sourceGroup, targetGroup))
                    .hasMessageContaining(READ_ONLY_ERROR));
    clearOverrides();
    waitUpToTimeout()
        .ignoreExceptions()
        .untilAsserted(() -> requestMove(key, sourceGroup, targetGroup));
    waitUpToTimeout().until(() -> holdsKey(new GroupId(targetGroup), key));
  }

  /** Adds an unrepaired group whose replica on node-1 lacks a recorded entry. */
  private static void addEmptyReplica(GroupAssignment assignment) throws IOException {
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    int id = assignment.group().value();
    cluster.stopNode("node-1");
    Map<Integer, Long> indexes =
        new HashMap<>(metadata.readReplicaProgress("node-1").durableIndexes());
    indexes.put(id, 10L);
    metadata.writeReplicaProgress("node-1", new ReplicaProgress(indexes));
    metadata
        .getGroupTable()
        .updateValue(table -> table.withMissingGroups(new GroupTable(id + 1, List.of(assignment))));
    updateOverrides(current -> current.withOverride(assignment.group(), NODE_NAMES, 1));
    cluster.startNode("node-1");
  }

  /** Expected to fail: only the primary key's group knows whether the transaction committed. */
  @Test
  @Order(2) // Before a test moves key p out of group 3.
  void knownIssueScanOfAnIntactGroupStopsAtALockOfAnUnavailableGroup() {
    Map<Key, ByteString> values = createValues("b/", 3, 10);
    cluster.putValues(values);
    var config = cluster.getConfig().withOverrides(Map.of("client.operation_timeout", "3s"));
    try (var client = TidemarkClient.connect(config);
        Transaction transaction = cluster.getClient().beginTransaction()) {
      transaction.put(Key.ofUtf8("p"), ByteString.EMPTY); // The shortest key is the primary.
      transaction.put(Key.ofUtf8("b/locked"), ByteString.EMPTY);
      transaction.prepare();
      // Group 3 stays fenced behind group 99, which no node hosts.
      updateOverrides(
          current ->
              current
                  .withOverride(new GroupId(99), NODE_NAMES, 1)
                  .withOverride(new GroupId(3), NODE_NAMES, 1));
      Snapshot snapshot = client.openSnapshot();

      assertThat(snapshot.getAll(values.keySet())).isEqualTo(values);
      assertThatThrownBy(
              () ->
                  assertThatCode(
                          () ->
                              snapshot
                                  .scan(KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("b/"))))
                                  .toList())
                      .doesNotThrowAnyException())
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("b/locked");
      clearOverrides();
    }
  }

  /** Sends one request, without the retries of a client. */
  private static void requestMove(Key key, int sourceGroup, int targetGroup) {
    var request =
        MoveRegionRequest.newBuilder()
            .setGroup(sourceGroup)
            .setKey(key.toByteString())
            .setTargetGroup(targetGroup);
    NodeAdminGrpc.newBlockingStub(cluster.getChannel(cluster.awaitLeader(new GroupId(sourceGroup))))
        .withDeadlineAfter(TIMEOUT)
        .moveRegion(request.build());
  }

  private static void removeNode(FleetAdmin fleet, String node) {
    waitUpToTimeout()
        .ignoreExceptions()
        .untilAsserted(() -> fleet.removeNode(node, /* isForced= */ true));
  }

  private static void applyRepair(GroupId group, RepairRegions.Builder repair) {
    repair.setExpectedNextMoveSequence(listClaims(group).getNextMoveSequence());
    cluster
        .awaitLeaderReplica(group)
        .executeRepairCommand(Command.newBuilder().setRepairRegions(repair));
  }

  private static RegionClaims listClaims(GroupId group) {
    return cluster
        .awaitLeaderReplica(group)
        .executeRepairCommand(Command.newBuilder().setListRegionClaims(true))
        .getRegionClaims();
  }

  private static boolean holdsKey(GroupId group, Key key) {
    return cluster.awaitLeaderReplica(group).getAppliedRegions().containsKey(key);
  }

  /** Returns once every node has applied {@code update}. */
  private static void updateOverrides(UnaryOperator<LossyOverrides> update) {
    LossyOverrides overrides =
        StoreMetadata.of(cluster.getMetadata()).getLossyOverrides().updateValue(update);
    List<GroupId> expectedGroups = overrides.listUnrepairedGroups();
    waitUpToTimeout()
        .until(
            () ->
                cluster.listNodes().stream()
                    .allMatch(node -> node.getGroups().listFencedGroups().equals(expectedGroups)));
  }
}
