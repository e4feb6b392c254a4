package io.tidemark.launcher;

import io.tidemark.api.UnavailableException;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.TlsCredentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Requests the health endpoint of a process. Each check throws {@link UnavailableException}. */
final class HealthProbe {
  private static final int TIMEOUT_MILLIS = 5000;

  private final @Nullable TlsConfig tls;

  HealthProbe(@Nullable TlsConfig tls) {
    this.tls = tls;
  }

  /** Checks that the process has bound its ports, although it may still be starting. */
  void checkListening(ProcessSpec process) {
    requestStatusCode(process);
  }

  void checkHealthy(ProcessSpec process) {
    int statusCode = requestStatusCode(process);
    if (statusCode != HttpURLConnection.HTTP_OK) {
      throw new UnavailableException(
          "%s answers with status %d".formatted(getUri(process), statusCode));
    }
  }

  private int requestStatusCode(ProcessSpec process) {
    try {
      var connection = (HttpURLConnection) getUri(process).toURL().openConnection();
      if (tls != null && connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(
            TlsCredentials.forConfig(tls).createSslContext(Role.NODE).getSocketFactory());
      }
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode();
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      throw new UnavailableException("%s: %s".formatted(getUri(process), e.getMessage()), e);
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
