package io.tidemark.launcher;

import io.tidemark.api.UnavailableException;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;

/** Requests the health endpoint of a process. Each check throws {@link UnavailableException}. */
final class HealthProbe {
  private static final int TIMEOUT_MILLIS = 5000;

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
    String path = process.role() == ProcessRole.OBJECT_STORE ? "/minio/health/cluster" : "/healthz";
    return URI.create("http://" + process.getHttpAddress() + path);
  }
}
