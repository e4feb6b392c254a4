package io.tidemark.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Observes the connection of a PUT that replaces an object, on a server that never answers. */
@Timeout(60)
class S3ReplacementTest {
  private static final String BODY = "new-content";

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  @AutoClose
  private final ObjectStore store =
      ObjectStores.open(
          "s3://backups/prod",
          new S3Settings(
              URI.create("http://127.0.0.1:" + server.getLocalPort()),
              "us-east-1",
              "tester",
              "secret"));

  private final FutureTask<WriteResult> result =
      new FutureTask<>(() -> store.replaceObject("checkpoint.json", BODY.getBytes(UTF_8), "etag"));

  S3ReplacementTest() throws IOException {}

  @Test
  void sendsTheBodyWithTheHeader() throws IOException {
    Thread.startVirtualThread(result);
    try (Socket connection = server.accept()) {
      assertThat(readRequest(connection)).doesNotContainIgnoringCase("100-continue");
    }
  }

  @Test
  void timeoutKeepsTheConnectionOpen()
      throws IOException, InterruptedException, ExecutionException {
    Thread.startVirtualThread(result);
    try (Socket connection = server.accept()) {
      var _ = readRequest(connection);

      assertThat(result.get()).isInstanceOf(WriteResult.Unknown.class);
      assertStaysOpen(connection);
    }
  }

  @Test
  void interruptAndCloseKeepTheConnectionOpen()
      throws IOException, InterruptedException, ExecutionException {
    Thread caller = Thread.startVirtualThread(result);
    try (Socket connection = server.accept()) {
      var _ = readRequest(connection);

      caller.interrupt();
      store.close();

      assertThat(result.get()).isInstanceOf(WriteResult.Unknown.class);
      assertStaysOpen(connection);
    }
  }

  private static String readRequest(Socket connection) throws IOException {
    var request = new StringBuilder();
    while (!request.toString().endsWith(BODY)) {
      int next = connection.getInputStream().read();
      assertThat(next).as("the byte after '%s'", request).isNotNegative();
      request.append((char) next);
    }
    return request.toString();
  }

  private static void assertStaysOpen(Socket connection) throws IOException {
    connection.setSoTimeout(500);
    assertThatThrownBy(() -> connection.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
  }
}
