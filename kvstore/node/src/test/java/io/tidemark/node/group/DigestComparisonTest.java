package io.tidemark.node.group;

import static io.tidemark.node.group.DigestComparison.DISPUTED;
import static io.tidemark.node.group.DigestComparison.MATCHING;
import static io.tidemark.node.group.DigestComparison.OUTVOTED;
import static io.tidemark.node.group.DigestComparison.compareHashes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DigestComparisonTest {
  @Test
  void onlyAnAgreeingMajorityOutvotesAReplica() {
    assertThat(compareHashes(1, List.of(1L, 1L), 3)).isEqualTo(MATCHING);
    assertThat(compareHashes(1, List.of(2L, 2L), 3)).isEqualTo(OUTVOTED);
    assertThat(compareHashes(1, List.of(1L, 2L), 3)).isEqualTo(DISPUTED);
    assertThat(compareHashes(1, List.of(2L, 3L), 3)).isEqualTo(DISPUTED);
    assertThat(compareHashes(1, List.of(1L, 2L, 2L), 4)).isEqualTo(DISPUTED);
    assertThat(compareHashes(1, List.of(2L), 1)).isEqualTo(DISPUTED);
  }
}
