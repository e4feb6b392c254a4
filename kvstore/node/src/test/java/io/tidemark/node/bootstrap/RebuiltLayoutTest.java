package io.tidemark.node.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.NodeInventory;
import io.tidemark.api.proto.StoredReplica;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.metadata.zookeeper.MetadataGeneration;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverrides;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RebuiltLayoutTest {
  private static final GroupId GROUP = new GroupId(1);

  @Test
  void assignsEachGroupToItsHoldersAndSpreadsTheLeaders() {
    GroupTable table =
        assignReplicas(List.of(createNode("a", 1, 2), createNode("b", 1, 2), createNode("c", 2)));

    assertThat(table.nextGroupId()).isEqualTo(3);
    assertThat(table.groups())
        .map(GroupAssignment::replicas)
        .containsExactly(List.of("a", "b"), List.of("a", "b", "c"));
    assertThat(table.groups()).map(GroupAssignment::preferredLeader).containsExactly("a", "b");
  }

  @Test
  void refusesAMissingGroupAndTooManyHolders() {
    assertThatThrownBy(() -> assignReplicas(List.of(createNode("a", 1, 3))))
        .hasMessageContaining("only the groups [1, 3] of 1 to 3");
    List<NodeInventory> holders =
        Stream.of("a", "b", "c", "d", "e").map(name -> createNode(name, 1)).toList();
    assertThatThrownBy(() -> assignReplicas(holders))
        .hasMessageContaining("group 1 is stored on [a, b, c, d, e]");
  }

  @Test
  void acceptsAGroupInWhichTwoNodesWereReplaced() {
    List<NodeInventory> holders =
        Stream.of("a", "b", "c", "d", "e").map(name -> createHolder(name, 0)).toList();

    assertThat(listReplicas(holders)).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void omitsTheHoldersThatTheNewestOverrideHasExcluded() {
    LossyOverrides first = LossyOverrides.EMPTY.withOverride(GROUP, List.of("a", "c"), 10);
    LossyOverrides second = first.withOverride(GROUP, List.of("c"), 20);
    NodeInventory removed = addCopy(createHolder("a", 0), first);
    NodeInventory removedJoiner = createHolder("b", 10);

    assertThat(
            listReplicas(
                List.of(
                    removed,
                    removedJoiner,
                    addCopy(createNode("c", 1), second),
                    addCopy(createHolder("d", 20), first))))
        .containsExactly("c", "d");
    assertThatThrownBy(
            () -> listReplicas(List.of(removed, removedJoiner, addCopy(createNode("e"), second))))
        .hasMessageContaining("stored only on [a, b], but an override continued it on [c]");
  }

  @Test
  void omitsAnExcludedDiskOfANodeThatSurvivedLaterOverrides() {
    LossyOverrides overrides =
        LossyOverrides.EMPTY
            .withOverride(GROUP, List.of("a"), 10)
            .withOverride(GROUP, List.of("a", "b", "c"), 20)
            .withOverride(GROUP, List.of("a", "b", "c"), 30);

    assertThat(
            listReplicas(
                List.of(
                    addCopy(createHolder("a", 0), overrides),
                    createHolder("b", 0),
                    createHolder("c", 10))))
        .containsExactly("a", "c");
  }

  @Test
  void omitsAHolderThatAnOverrideOfAnEarlierReleaseMayHaveExcluded() {
    assertThat(
            listReplicas(List.of(createNode("a", 1), createHolder("b", 0), createHolder("c", 0))))
        .containsExactly("b", "c");
  }

  @Test
  void refusesANewerOrUnknownLogOfANodeThatAnotherLogOmits() {
    NodeInventory survivor = createLogHolder("c", 3, "c");

    for (NodeInventory removed :
        List.of(createLogHolder("a", 5, "a", "b", "c"), createNode("a", 1))) {
      assertThatThrownBy(() -> listReplicas(List.of(removed, survivor)))
          .hasMessageContaining("on c has the voters [c], but the logs on [a] may be newer");
    }
  }

  @Test
  void omitsAnOlderLogOfANodeThatTheNewestLogOmits() {
    assertThat(
            listReplicas(
                List.of(
                    createLogHolder("a", 2, "a", "b", "c"),
                    createLogHolder("b", 2, "a", "b", "c"),
                    createLogHolder("c", 3, "b", "c"))))
        .containsExactly("b", "c");
  }

  /** Expected to fail: before protocol version 3, only the survivors' logs show an override. */
  @Test
  void knownIssueAcceptsDiscardedLogsWithoutTheDiskOfAnySurvivor() {
    List<NodeInventory> nodes =
        List.of(
            createLogHolder("a", 5, "a", "b", "c"),
            createLogHolder("b", 5, "a", "b", "c"),
            createNode("c"));

    assertThatThrownBy(() -> assertThat(listReplicas(nodes)).doesNotContain("a", "b"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("not to contain");
  }

  @Test
  void refusesDisksOfTwoInitializations() {
    List<NodeInventory> nodes =
        Stream.of("a", "b")
            .map(name -> createNode(name, 1).toBuilder().setInitializationId(name).build())
            .toList();

    assertThatThrownBy(() -> RebuiltLayout.findInitializationId(nodes))
        .hasMessageContaining("different initializations");
  }

  @Test
  void acceptsTheGapInIdsThatAnOverrideLeaves() {
    int firstId = new MetadataGeneration(2).getMaxEarlierGroupId() + 1;

    assertThat(assignReplicas(List.of(createNode("a", 1, 2, firstId))).nextGroupId())
        .isEqualTo(firstId + 1);
    assertThatThrownBy(() -> assignReplicas(List.of(createNode("a", 1, firstId + 1))))
        .hasMessageContaining("start the other nodes");
  }

  private static GroupTable assignReplicas(List<NodeInventory> nodes) {
    return RebuiltLayout.assignReplicas(
        nodes, RebuiltLayout.mergeOverrides(nodes, LossyOverrides.EMPTY));
  }

  private static List<String> listReplicas(List<NodeInventory> nodes) {
    return assignReplicas(nodes).findGroup(GROUP).orElseThrow().replicas();
  }

  private static NodeInventory createHolder(String name, long overrideNumber) {
    NodeInventory.Builder node = createNode(name, GROUP.value()).toBuilder();
    node.getReplicasBuilder(0).setOverrideNumber(overrideNumber);
    return node.build();
  }

  private static NodeInventory createLogHolder(String name, long term, String... voters) {
    NodeInventory.Builder node = createNode(name, GROUP.value()).toBuilder();
    node.getReplicasBuilder(0)
        .getLogEndBuilder()
        .setTerm(term)
        .setIndex(9)
        .addAllVoters(List.of(voters));
    return node.build();
  }

  private static NodeInventory addCopy(NodeInventory node, LossyOverrides overrides) {
    return node.toBuilder()
        .setLossyOverrides(ByteString.copyFrom(DocumentCodec.encodeDocument("copy", overrides)))
        .build();
  }

  private static NodeInventory createNode(String name, int... groups) {
    NodeInventory.Builder node = NodeInventory.newBuilder().setNode(name);
    for (int group : groups) {
      node.addReplicas(StoredReplica.newBuilder().setGroup(group));
    }
    return node.build();
  }
}
