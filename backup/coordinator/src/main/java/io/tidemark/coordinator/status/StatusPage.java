package io.tidemark.coordinator.status;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tidemark.registry.standby.StandbyStatus;
import io.tidemark.runtime.HttpEndpoint;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Serves the read-only status page. The page is static, and its script renders {@code status.json}
 * as text nodes, so a key or a name is never parsed as markup.
 */
public record StatusPage(
    String coordinatorName,
    StatusReader reader,
    StatusMonitor monitor,
    Supplier<Optional<StandbyStatus>> standby)
    implements HttpHandler {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'";
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  /** The longest that a request waits for storage and the owner, for all tasks together. */
  private static final Duration DETAIL_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      HttpEndpoint.sendResponse(
          exchange, HTTP_BAD_METHOD, PLAIN_TEXT, "the status page is read-only\n".getBytes(UTF_8));
      return;
    }
    String path = exchange.getRequestURI().getPath();
    switch (path) {
      case "/" -> sendResource(exchange, "index.html", "text/html");
      case "/status.css" -> sendResource(exchange, "status.css", "text/css");
      case "/status.js", "/dom.js", "/format.js", "/health.js", "/key-space.js", "/task.js" ->
          sendResource(exchange, path.substring(1), "text/javascript");
      case "/status.json" -> sendDocument(exchange);
      default ->
          HttpEndpoint.sendResponse(
              exchange, HTTP_NOT_FOUND, PLAIN_TEXT, "not found\n".getBytes(UTF_8));
    }
  }

  private static void sendResource(HttpExchange exchange, String name, String mediaType)
      throws IOException {
    HttpEndpoint.sendResponse(
        exchange,
        HTTP_OK,
        mediaType + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource(StatusPage.class, name)));
  }

  private void sendDocument(HttpExchange exchange) throws IOException {
    Optional<StatusSample> sample = monitor.findLatestSample();
    if (sample.isEmpty()) {
      HttpEndpoint.sendResponse(
          exchange,
          HTTP_UNAVAILABLE,
          PLAIN_TEXT,
          "the first status sample is not complete\n".getBytes(UTF_8));
      return;
    }
    try {
      List<StatusReader.Details> details = reader.readDetails(sample.get(), DETAIL_TIMEOUT);
      var document =
          PageDocument.of(coordinatorName, sample.get(), details, monitor, standby.get());
      HttpEndpoint.sendResponse(
          exchange, HTTP_OK, "application/json", Json.MAPPER.writeValueAsBytes(document));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while reading the status", e);
    }
  }
}
