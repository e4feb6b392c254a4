package io.tidemark.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** A loopback HTTP server that records requests and answers them with queued responses. */
final class MockS3Server implements AutoCloseable {
  record Request(String method, URI uri, Headers headers, String body) {
    String getAuthorization() {
      return headers.getFirst("Authorization");
    }
  }

  /** A {@code Content-Length} header above the length of {@code body} truncates the response. */
  record Response(int status, Map<String, String> headers, String body) {
    static Response ofSuccess(String body) {
      return new Response(200, Map.of("ETag", "\"etag\""), body);
    }

    static Response ofError(int status, String errorCode) {
      return new Response(
          status,
          Map.of(),
          "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(errorCode, errorCode));
    }
  }

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  MockS3Server() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::sendResponse);
    server.start();
  }

  URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  ObjectStore openStore() {
    return ObjectStores.open(
        "s3://backups/prod", new S3Settings(getEndpoint(), "us-east-1", "tester", "secret"));
  }

  void enqueueResponses(Response... newResponses) {
    responses.addAll(List.of(newResponses));
  }

  List<Request> getRequests() {
    return List.copyOf(requests);
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      requests.add(
          new Request(
              exchange.getRequestMethod(),
              exchange.getRequestURI(),
              exchange.getRequestHeaders(),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
      Response response = responses.remove();
      byte[] body = response.body().getBytes(UTF_8);
      response.headers().forEach(exchange.getResponseHeaders()::set);
      exchange.sendResponseHeaders(
          response.status(),
          Long.parseLong(response.headers().getOrDefault("Content-Length", "0")));
      exchange.getResponseBody().write(body);
      exchange.getResponseBody().flush();
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
