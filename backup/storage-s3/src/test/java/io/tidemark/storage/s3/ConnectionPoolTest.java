package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
  private static final int LARGE_READ_BYTES = 256 << 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicInteger largeReadCount = new AtomicInteger();
  private final CountDownLatch linkRecovery = new CountDownLatch(1);

  /** A merge of many files starts a read for each of them. */
  @Test
  void slowLargeReadsQueueWithoutTakingEveryConnection() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = HttpServer.create(address, 1024, "/", this::sendResponse);
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        ObjectStore store =
            ObjectStores.open(
                "s3://backups/prod", new S3Settings(endpoint, "us-east-1", "tester", "secret"))) {
      server.setExecutor(executor);
      server.start();
      List<Future<Optional<byte[]>>> reads = new ArrayList<>();
      try {
        for (int index = 0; index < 2 * ObjectStores.MAX_CONNECTIONS; index++) {
          reads.add(executor.submit(() -> store.getRange("large", 0, LARGE_READ_BYTES)));
        }
        await()
            .atMost(TIMEOUT)
            .during(Duration.ofSeconds(1))
            .until(() -> largeReadCount.get() >= ObjectStores.MAX_CONNECTIONS * 3 / 4);

        assertThat(executor.submit(() -> store.containsObject("small")))
            .succeedsWithin(TIMEOUT)
            .isEqualTo(true);
      } finally {
        linkRecovery.countDown();
      }
      assertThat(reads).allSatisfy(read -> assertThat(read).succeedsWithin(TIMEOUT));
    } finally {
      server.stop(0);
    }
  }

  /** Sends a large response at one byte a second until the link recovers. */
  private void sendResponse(HttpExchange exchange) throws IOException {
    boolean isLarge = exchange.getRequestURI().getPath().endsWith("large");
    int remainingBytes = isLarge ? LARGE_READ_BYTES : 1;
    try (exchange) {
      exchange.getResponseHeaders().set("ETag", "\"etag\"");
      exchange.sendResponseHeaders(206, remainingBytes);
      if (isLarge) {
        largeReadCount.incrementAndGet();
        for (; !linkRecovery.await(1, TimeUnit.SECONDS); remainingBytes--) {
          exchange.getResponseBody().write(0);
          exchange.getResponseBody().flush();
        }
      }
      exchange.getResponseBody().write(new byte[remainingBytes]);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
