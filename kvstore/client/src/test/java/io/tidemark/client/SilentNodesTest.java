package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilentNodesTest {
  private static final NodeAddress NODE = NodeAddress.newBuilder().setName("first").build();

  @Test
  void nodeIsSilentUntilAProbeIsAnswered() {
    List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    var nodes =
        new SilentNodes(
            _ -> {
              probes.add(new CompletableFuture<>());
              return probes.getLast();
            });
    assertThat(nodes.isSilent(NODE)).isFalse();

    nodes.recordSilence(NODE);
    nodes.recordSilence(NODE);
    assertThat(nodes.isSilent(NODE)).isTrue();
    assertThat(probes).hasSize(1);

    probes.getLast().completeExceptionally(new ClientClosedException());
    assertThat(nodes.isSilent(NODE)).isTrue();
    assertThat(probes).hasSize(2);

    probes.getLast().complete(true);
    assertThat(nodes.isSilent(NODE)).isFalse();
  }
}
