package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.engine.proto.BeginMove;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.RepairRegions;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ForgottenTargetTest {
  private static final int FORGOTTEN_GROUP_ID = 4;

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void newGroupWaitsForKeysWithoutAGroupAndSkipsAnIdThatOnlyTheSourceOfAMoveHasRecorded()
      throws IOException {
    var begin =
        BeginMove.newBuilder()
            .setKey(Key.ofUtf8("a").toByteString())
            .setTargetGroup(FORGOTTEN_GROUP_ID)
            .setMinSequence(cluster.getClient().fetchTimestamp());
    cluster
        .awaitLeaderReplica(new GroupId(1))
        .executeCommand(Command.newBuilder().setBeginMove(begin), ProposalPriority.IMMEDIATE);
    Document<GroupTable> groupTable = StoreMetadata.of(cluster.getMetadata()).getGroupTable();
    // A finished move before protocol version 3 leaves only keys that no known group holds.
    KeyRangeMessage movedRange = KeyRange.ofPrefix(Key.ofUtf8("z")).toMessage();
    applyRepair(RepairRegions.newBuilder().addStaleRanges(movedRange));
    waitUpToTimeout().until(() -> cluster.getAdmin().listGroups().getLast().getRegionCount() == 2);

    cluster.startNode("node-4");
    try {
      waitUpToTimeout()
          .failFast(() -> groupTable.readValue().groups().size() > GROUPS.size())
          .during(Duration.ofSeconds(4))
          .until(() -> groupTable.readValue().groups().size() == GROUPS.size());
      applyRepair(RepairRegions.newBuilder().addMissingRanges(movedRange));

      waitUpToTimeout().until(() -> groupTable.readValue().groups().size() > GROUPS.size());
      assertThat(groupTable.readValue().groups().getLast().group().value())
          .isEqualTo(FORGOTTEN_GROUP_ID + 1);
    } finally {
      cluster.stopNode("node-4");
    }
  }

  private static void applyRepair(RepairRegions.Builder repair) {
    HostedGroup group = cluster.awaitLeaderReplica(GROUPS.getLast());
    repair.setExpectedNextMoveSequence(
        group
            .executeRepairCommand(Command.newBuilder().setListRegionClaims(true))
            .getRegionClaims()
            .getNextMoveSequence());
    group.executeRepairCommand(Command.newBuilder().setRepairRegions(repair));
  }
}
