package io.tidemark.node.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.NodeInventory;
import io.tidemark.api.proto.StoredReplica;
import io.tidemark.metadata.zookeeper.MetadataGeneration;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RebuiltLayoutTest {
  @Test
  void assignsEachGroupToItsHoldersAndSpreadsTheLeaders() {
    GroupTable table =
        RebuiltLayout.assignReplicas(
            List.of(createNode("a", 1, 2), createNode("b", 1, 2), createNode("c", 2)));

    assertThat(table.nextGroupId()).isEqualTo(3);
    assertThat(table.groups())
        .map(GroupAssignment::replicas)
        .containsExactly(List.of("a", "b"), List.of("a", "b", "c"));
    assertThat(table.groups()).map(GroupAssignment::preferredLeader).containsExactly("a", "b");
  }

  @Test
  void refusesAMissingGroupAndTooManyHolders() {
    assertThatThrownBy(() -> RebuiltLayout.assignReplicas(List.of(createNode("a", 1, 3))))
        .hasMessageContaining("only the groups [1, 3] of 1 to 3");
    List<NodeInventory> holders =
        Stream.of("a", "b", "c", "d", "e").map(name -> createNode(name, 1)).toList();
    assertThatThrownBy(() -> RebuiltLayout.assignReplicas(holders))
        .hasMessageContaining("group 1 is stored on [a, b, c, d, e]");
  }

  /** Expected to fail: nothing tells the disks of replaced nodes from those of removed ones. */
  @Test
  void knownIssueRefusesAGroupInWhichTwoNodesWereReplaced() {
    List<NodeInventory> holders =
        Stream.of("a", "b", "c", "d", "e").map(name -> createNode(name, 1)).toList();

    assertThatThrownBy(
            () ->
                assertThatCode(() -> RebuiltLayout.assignReplicas(holders))
                    .doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("group 1 is stored on");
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

    assertThat(RebuiltLayout.assignReplicas(List.of(createNode("a", 1, 2, firstId))).nextGroupId())
        .isEqualTo(firstId + 1);
    assertThatThrownBy(() -> RebuiltLayout.assignReplicas(List.of(createNode("a", 1, firstId + 1))))
        .hasMessageContaining("start the other nodes");
  }

  private static NodeInventory createNode(String name, int... groups) {
    NodeInventory.Builder node = NodeInventory.newBuilder().setNode(name);
    for (int group : groups) {
      node.addReplicas(StoredReplica.newBuilder().setGroup(group));
    }
    return node.build();
  }
}
