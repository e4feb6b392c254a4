package io.tidemark.coordinator.status;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.runtime.HttpEndpoint;
import io.tidemark.runtime.text.Json;
import io.tidemark.runtime.text.JsonTimestamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves the read-only status page. The page is static, and its script renders {@code status.json}
 * as text nodes, so a key or a name is never parsed as markup.
 */
public record StatusPage(String coordinatorName, StatusReader reader, StatusMonitor monitor)
    implements HttpHandler {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'";
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  private record PageDocument(String coordinator, List<TaskDocument> tasks) {}

  private record TaskDocument(
      StatusDocument status,
      @JsonTimestamp @Nullable Long earliestTs,
      List<StatusMonitor.LagPoint> lagHistory,
      List<SliceDocument> keySpace) {}

  private record SliceDocument(StatusDocument.RangeDocument range, @Nullable Double lagSeconds) {
    static SliceDocument of(KeySpaceSummary.Slice slice) {
      return new SliceDocument(
          StatusDocument.RangeDocument.of(slice.getRange()),
          slice.hasLagSeconds() ? slice.getLagSeconds() : null);
    }
  }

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
    switch (exchange.getRequestURI().getPath()) {
      case "/" -> sendResource(exchange, "index.html", "text/html");
      case "/status.css" -> sendResource(exchange, "status.css", "text/css");
      case "/status.js" -> sendResource(exchange, "status.js", "text/javascript");
      case "/status.json" ->
          HttpEndpoint.sendResponse(
              exchange,
              HTTP_OK,
              "application/json",
              Json.MAPPER.writeValueAsBytes(buildDocument()));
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

  private PageDocument buildDocument() throws IOException {
    List<TaskDocument> tasks = new ArrayList<>();
    try {
      for (TaskStatus status : monitor.getStatuses()) {
        StatusReader.Details details =
            reader.readDetails(new IncarnationId(status.getIncarnation()));
        tasks.add(
            new TaskDocument(
                StatusDocument.of(status),
                details.earliestTs().orElse(null),
                monitor.getLagHistory(status.getIncarnation()),
                details.slices().stream().map(SliceDocument::of).toList()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while reading the status", e);
    }
    return new PageDocument(coordinatorName, tasks);
  }
}
