package io.tidemark.placement.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.metadata.zookeeper.DocumentCodec;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaChangeTest {
  /** Release 0.4.0 rejects a group table with a field that it does not know. */
  @Test
  void changeWithoutLossEvidenceKeepsTheReleasedFormat() {
    var change = new ReplicaChange("a", "b", Set.of("c"), null);
    byte[] releasedBytes =
        "{\"joining_node\":\"a\",\"departing_node\":\"b\",\"lost_nodes\":[\"c\"]}".getBytes(UTF_8);

    assertThat(DocumentCodec.encodeDocument("/groups", change)).isEqualTo(releasedBytes);
    assertThat(DocumentCodec.decodeDocument("/groups", releasedBytes, ReplicaChange.class))
        .isEqualTo(change);
  }
}
