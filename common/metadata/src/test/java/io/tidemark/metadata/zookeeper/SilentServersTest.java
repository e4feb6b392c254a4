package io.tidemark.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SilentServersTest {
  private final SilentServers servers = new SilentServers(Duration.ofSeconds(1));
  private final Iterator<InetSocketAddress> rotation =
      Iterators.cycle(createAddress(1), createAddress(2), createAddress(3));

  @Test
  void skipsAServerForTwoTimeoutsAfterItsAttemptTimedOut() {
    assertThat(selectPortsAt(0, 1000, 1100, 1200, 2000, 2900, 3000, 3100))
        .containsExactly(1, 2, 3, 2, 3, 2, 3, 1);
  }

  @Test
  void skipsNoServerThatHasAcceptedTheConnection() {
    assertThat(selectPortsAt(0)).containsExactly(1);
    servers.recordConnection();

    assertThat(selectPortsAt(5000, 5100, 5200)).containsExactly(2, 3, 1);
  }

  private List<Integer> selectPortsAt(long... timesMillis) {
    return LongStream.of(timesMillis)
        .mapToObj(millis -> servers.selectServer(rotation::next, 3, millis * 1_000_000).getPort())
        .toList();
  }

  private static InetSocketAddress createAddress(int port) {
    return InetSocketAddress.createUnresolved("server", port);
  }
}
