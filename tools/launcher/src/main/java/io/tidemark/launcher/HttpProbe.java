package io.tidemark.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.UnavailableException;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.TlsCredentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/** Requests the HTTP endpoints of a process. Each method throws {@link UnavailableException}. */
final class HttpProbe {
  private static final int HEALTH_TIMEOUT_MILLIS = 5000;
  private static final int METRICS_TIMEOUT_MILLIS = 30_000;

  private final @Nullable TlsConfig tls;

  HttpProbe(@Nullable TlsConfig tls) {
    this.tls = tls;
  }

  /** Checks that the process has bound its ports, although it may still be starting. */
  void checkListening(ProcessSpec process) {
    try {
      requestStatusCode(process);
    } catch (UnavailableException e) {
      // A process with other TLS settings listens, but is never healthy.
      if (e.getCause() instanceof ConnectException
          || e.getCause() instanceof SocketTimeoutException) {
        throw e;
      }
    }
  }

  void checkHealthy(ProcessSpec process) {
    int statusCode = requestStatusCode(process);
    if (statusCode != HttpURLConnection.HTTP_OK) {
      throw new UnavailableException(
          "%s answers with status %d".formatted(getUri(process), statusCode));
    }
  }

  /** Returns the lines of a server's Prometheus endpoint. */
  List<String> readMetrics(ProcessSpec process) {
    return sendRequest(
        getUri(process).resolve("/metrics"),
        METRICS_TIMEOUT_MILLIS,
        connection ->
            new String(connection.getInputStream().readAllBytes(), UTF_8).lines().toList());
  }

  private int requestStatusCode(ProcessSpec process) {
    return sendRequest(getUri(process), HEALTH_TIMEOUT_MILLIS, HttpURLConnection::getResponseCode);
  }

  private <T> T sendRequest(
      URI uri, int timeoutMillis, IOFunction<HttpURLConnection, T> responseReader) {
    try {
      var connection = (HttpURLConnection) uri.toURL().openConnection();
      if (tls != null && connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(
            TlsCredentials.forConfig(tls).createSslContext(Role.NODE).getSocketFactory());
      }
      connection.setConnectTimeout(timeoutMillis);
      connection.setReadTimeout(timeoutMillis);
      try {
        return responseReader.apply(connection);
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      throw new UnavailableException("%s: %s".formatted(uri, e.getMessage()), e);
    }
  }

  private URI getUri(ProcessSpec process) {
    String address = process.getHttpAddress();
    return URI.create(
        process.role() == ProcessRole.OBJECT_STORE
            ? "http://%s/minio/health/cluster".formatted(address)
            : "%s://%s/healthz".formatted(tls == null ? "http" : "https", address));
  }
}
