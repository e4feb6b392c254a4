package io.tidemark.runtime;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.TlsCredentials;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP port of a server process: {@code /metrics}, {@code /healthz} and extra handlers. With
 * TLS, a caller without a certificate learns only the status code of {@code /healthz}.
 */
public final class HttpEndpoint implements AutoCloseable {
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  private final HttpServer server;
  private final Map<String, BooleanSupplier> healthChecks = new ConcurrentSkipListMap<>();
  private volatile boolean serving;

  private HttpEndpoint(HttpServer server) {
    this.server = server;
    addHealthCheck("serving", () -> serving);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    addHandler("/metrics", new MetricsHandler());
    server.createContext("/healthz", this::reportHealth);
    server.start();
  }

  /** Binds {@code listenAddress}. {@code /healthz} answers 503 until {@link #setServing}. */
  public static HttpEndpoint start(String listenAddress, @Nullable TlsConfig tls) {
    InetSocketAddress address = Addresses.resolveAddress(listenAddress);
    try {
      return new HttpEndpoint(
          tls == null ? HttpServer.create(address, 0) : createHttpsServer(address, tls));
    } catch (IOException e) {
      throw Addresses.createBindError(listenAddress, e);
    }
  }

  /** Sends a complete response and closes {@code exchange}. */
  public static void sendResponse(
      HttpExchange exchange, int statusCode, String contentType, byte[] body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(statusCode, -1);
      } else {
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Serves every path that starts with {@code pathPrefix}, each request on a virtual thread. */
  public void addHandler(String pathPrefix, HttpHandler handler) {
    server.createContext(
        pathPrefix,
        exchange -> {
          if (isAuthorized(exchange)) {
            handler.handle(exchange);
          } else {
            byte[] body = "a client certificate with the role reader is required\n".getBytes(UTF_8);
            sendResponse(exchange, HTTP_FORBIDDEN, PLAIN_TEXT, body);
          }
        });
  }

  /** The handshake has verified the authority and the role of any certificate that was sent. */
  private static boolean isAuthorized(HttpExchange exchange) {
    try {
      return !(exchange instanceof HttpsExchange secure)
          || secure.getSSLSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** Makes {@code /healthz} answer 503 and list {@code name} while {@code isHealthy} is false. */
  public void addHealthCheck(String name, BooleanSupplier isHealthy) {
    healthChecks.put(name, isHealthy);
  }

  /** Records whether the process is between the end of its start-up and its shutdown. */
  public void setServing(boolean serving) {
    this.serving = serving;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer createHttpsServer(InetSocketAddress address, TlsConfig tls)
      throws IOException {
    SSLContext context = TlsCredentials.forConfig(tls).createSslContext(Role.READER);
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = context.getDefaultSSLParameters();
            parameters.setWantClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    return server;
  }

  private void reportHealth(HttpExchange exchange) throws IOException {
    List<String> failedChecks =
        healthChecks.entrySet().stream()
            .filter(check -> !check.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .toList();
    if (failedChecks.isEmpty()) {
      sendResponse(exchange, HTTP_OK, PLAIN_TEXT, "ok\n".getBytes(UTF_8));
    } else {
      String body =
          isAuthorized(exchange)
              ? "failed checks: " + String.join(", ", failedChecks) + "\n"
              : "unavailable\n";
      sendResponse(exchange, HTTP_UNAVAILABLE, PLAIN_TEXT, body.getBytes(UTF_8));
    }
  }
}
