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

class UploadTeamsTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 1", "3, 3, 1", "30, 1, 2", "30, 3, 3", "300, 1, 19", "300, 3, 21"})
  void everyNodeAgreesOnItsTeam(int nodeCount, int zoneCount, int expectedTeamCount) {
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
    Set<List<Member>> teams = new HashSet<>();
    for (Member node : nodes) {
      List<Member> team = UploadTeams.findTeam(node.name(), nodes);
      assertThat(team).contains(node).hasSizeLessThanOrEqualTo(UploadTeams.MAX_TEAM_SIZE);
      assertThat(UploadTeams.findTeam(node.name(), nodes.reversed())).isEqualTo(team);
      if (nodeCount / zoneCount >= UploadTeams.MIN_ZONE_SIZE) {
        assertThat(team).map(Member::getZone).containsOnly(node.getZone());
      }
      teams.add(team);
    }
    assertThat(teams).hasSize(expectedTeamCount);
    assertThat(UploadTeams.findTeam("unregistered", nodes)).isEmpty();
  }
}
