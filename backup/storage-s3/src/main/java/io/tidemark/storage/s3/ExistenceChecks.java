package io.tidemark.storage.s3;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/**
 * Finds objects by repeating a recent one-byte read of the SDK for other keys, with only its signer
 * and HTTP client. The owner checks 100 objects a second for each 300 nodes, and the rest of the
 * SDK costs several times as much. Only a success counts here, so the SDK still interprets every
 * other response. Thread-safe. See journal/owner-cost.md.
 */
final class ExistenceChecks implements AutoCloseable {
  /** The SDK renews credentials at least a minute before they expire. */
  static final Duration TEMPLATE_LIFETIME = Duration.ofSeconds(10);

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(5);
  private static final int PARTIAL_CONTENT = 206;

  private record Template(SignedRequestTemplate request, Stopwatch age, SdkHttpClient client) {}

  private final Ticker ticker;
  private volatile @Nullable Template template;
  private @Nullable SdkHttpClient client;
  private boolean isClosed;

  ExistenceChecks(Ticker ticker) {
    this.ticker = ticker;
  }

  /** {@code request} must have read the first byte of an object. */
  synchronized void setTemplate(SignedRequestTemplate request) {
    if (isClosed) {
      return;
    }
    if (client == null) {
      client =
          Apache5HttpClient.builder()
              .maxConnections(ObjectStores.MAX_CONNECTIONS)
              .socketTimeout(SOCKET_TIMEOUT)
              .build();
    }
    template = new Template(request, Stopwatch.createStarted(ticker), client);
  }

  /** Returns true if {@code key} exists, and false if that is unknown. */
  boolean confirmObject(String key) {
    Template current = template;
    if (current == null || current.age().elapsed().compareTo(TEMPLATE_LIFETIME) > 0) {
      return false;
    }
    boolean isFound = readFirstByte(current, key);
    if (!isFound) {
      template = null; // Failing storage then receives no check twice.
    }
    return isFound;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    template = null;
    if (client != null) {
      client.close();
    }
  }

  private static boolean readFirstByte(Template template, String key) {
    var request =
        HttpExecuteRequest.builder().request(template.request().createRequest(key)).build();
    try {
      HttpExecuteResponse response = template.client().prepareRequest(request).call();
      try (InputStream body =
          response
              .responseBody()
              .map(InputStream.class::cast)
              .orElseGet(InputStream::nullInputStream)) {
        return response.httpResponse().statusCode() == PARTIAL_CONTENT && body.read() >= 0;
      }
    } catch (IOException | IllegalStateException _) {
      return false; // A closed client throws the latter.
    }
  }
}
