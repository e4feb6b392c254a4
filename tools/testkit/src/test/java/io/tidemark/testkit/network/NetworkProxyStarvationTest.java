package io.tidemark.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NetworkProxyStarvationTest {
  private static final int TIMEOUT_MILLIS = 20_000;

  @Test
  void relaysWhileEveryCarrierThreadIsBusyAndDisconnectsOnClose() throws Exception {
    int carrierCount = Runtime.getRuntime().availableProcessors();
    var started = new CountDownLatch(carrierCount);
    var isBusy = new AtomicBoolean(true);
    for (int index = 0; index < carrierCount; index++) {
      Thread.startVirtualThread(
          () -> {
            started.countDown();
            while (isBusy.get()) {
              Thread.onSpinWait();
            }
          });
    }
    started.await();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var proxy = new NetworkProxy(_ -> "server");
    try (var server = new ServerSocket(0, 1, loopback);
        var client = new Socket(loopback, proxy.openForwarder("client", server.getLocalPort()))) {
      server.setSoTimeout(TIMEOUT_MILLIS);
      client.getOutputStream().write(7);
      try (Socket accepted = server.accept()) {
        accepted.setSoTimeout(TIMEOUT_MILLIS);
        assertThat(accepted.getInputStream().read()).isEqualTo(7);

        proxy.close();
        assertThat(accepted.getInputStream().read()).isEqualTo(-1);
      }
    } finally {
      isBusy.set(false);
      proxy.close();
    }
  }
}
