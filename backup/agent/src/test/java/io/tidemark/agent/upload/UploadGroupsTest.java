package io.tidemark.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadGroupsTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 1",
    "3, 3, 1",
    "30, 1, 2",
    "30, 3, 3",
    "300, 1, 16",
    "300, 3, 18",
    "1000, 3, 33"
  })
  void everyNodeAgreesOnItsUploadGroup(int nodeCount, int zoneCount, int expectedUploadGroupCount) {
    List<Member> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new Member(
                        "node-" + index,
                        MemberRole.NODE,
                        "",
                        Map.of(Member.ZONE_LABEL, "zone-" + index % zoneCount)))
            .toList();
    Set<List<Member>> uploadGroups = new HashSet<>();
    for (Member node : nodes) {
      List<Member> uploadGroup = UploadGroups.findUploadGroup(node.name(), nodes);
      assertThat(uploadGroup).contains(node).hasSizeLessThanOrEqualTo(nodeCount <= 256 ? 16 : 32);
      assertThat(UploadGroups.findUploadGroup(node.name(), nodes.reversed()))
          .isEqualTo(uploadGroup);
      if (nodeCount / zoneCount >= UploadGroups.MIN_ZONE_SIZE) {
        assertThat(uploadGroup).map(Member::getZone).containsOnly(node.getZone());
      }
      uploadGroups.add(uploadGroup);
    }
    assertThat(uploadGroups).hasSize(expectedUploadGroupCount);
    assertThat(UploadGroups.findUploadGroup("unregistered", nodes)).isEmpty();
  }
}
