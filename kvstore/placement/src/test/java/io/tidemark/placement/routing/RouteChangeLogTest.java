package io.tidemark.placement.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.RouteVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteChangeLogTest {
  @Test
  void returnsChangesOnlyIfItHasThemAll() {
    var log = new RouteChangeLog<String>(7, 2);
    List.of("a", "b", "c", "d", "e").forEach(log::appendChange);

    assertThat(log.findChangesSince(createVersion(7, 2))).contains(List.of("c", "d", "e"));
    assertThat(log.findChangesSince(log.getVersion())).contains(List.of());
    assertThat(log.findChangesSince(createVersion(7, 1))).isEmpty();
    assertThat(log.findChangesSince(createVersion(7, 6))).isEmpty();
    assertThat(log.findChangesSince(createVersion(6, 4))).isEmpty();
  }

  private static RouteVersion createVersion(long epoch, long sequence) {
    return RouteVersion.newBuilder().setEpoch(epoch).setSequence(sequence).build();
  }
}
