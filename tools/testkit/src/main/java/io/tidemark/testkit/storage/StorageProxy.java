package io.tidemark.testkit.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Striped;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Consumer;

/**
 * A loopback proxy in front of an S3 server. Each process gets its own endpoint, so rules and
 * listeners know who sent a request.
 *
 * <p>A write reaches the server without another request for its object, and listeners hear of it
 * before its sender or any reader does. The order of their events is therefore the server's order.
 * Reads run concurrently, or those of a checkpoint would queue up and delay its writes.
 */
public final class StorageProxy implements AutoCloseable {
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(200);

  static {
    // Nagle's algorithm would add 40 ms to each response that has a body.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("storage-proxy-", 1).daemon().factory());
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
  private final List<StorageRule> rules = new CopyOnWriteArrayList<>();
  private final List<Consumer<StorageWrite>> listeners = new CopyOnWriteArrayList<>();
  private final Striped<ReadWriteLock> objectLocks = Striped.lazyWeakReadWriteLock(1 << 20);
  private final UpstreamClient upstream;
  private volatile boolean enforcesIfMatch;

  /** Creates a proxy for the server that the AWS variables in {@code environment} describe. */
  public StorageProxy(Map<String, String> environment) {
    this.upstream = new UpstreamClient(environment);
  }

  /** Returns the URL of a new endpoint, whose requests are attributed to {@code source}. */
  public String openEndpoint(String source) {
    try {
      HttpServer server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              1024,
              "/",
              exchange -> handleExchange(source, exchange));
      server.setExecutor(executor);
      server.start();
      servers.add(server);
      return "http://127.0.0.1:" + server.getAddress().getPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds a rule. The earliest rule that chooses a fault decides a request. */
  public void addRule(StorageRule rule) {
    rules.add(rule);
  }

  /**
   * Adds the {@link CloudStorageProfile}, and rejects {@code If-Match} for a missing object, as
   * Amazon S3 does and MinIO does not.
   */
  public void emulateCloudStorage(long seed) {
    enforcesIfMatch = true;
    addRule(new CloudStorageProfile(new Random(seed)));
  }

  public void removeRule(StorageRule rule) {
    rules.remove(rule);
  }

  public void addListener(Consumer<StorageWrite> listener) {
    listeners.add(listener);
  }

  private void handleExchange(String source, HttpExchange exchange) throws IOException {
    // Closing an exchange that has no response closes its connection.
    try (exchange) {
      var request = StorageRequest.readFrom(source, exchange);
      switch (chooseFault(request)) {
        case StorageFault.Delay(var duration) -> {
          Thread.sleep(duration);
          if (enforcesIfMatch && replacesMissingObject(request)) {
            sendError(exchange, HttpURLConnection.HTTP_NOT_FOUND, "NoSuchKey");
          } else {
            relayResponse(exchange, forwardRequest(request));
          }
        }
        case StorageFault.Hold(var release) -> {
          release.await();
          relayResponse(exchange, forwardRequest(request));
        }
        case StorageFault.Reject(var status, var errorCode) ->
            sendError(exchange, status, errorCode);
        case StorageFault.LoseRequest() -> {}
        case StorageFault.LoseReply() -> forwardRequest(request);
        case StorageFault.ApplyLate(var delay) -> {
          exchange.close();
          Thread.sleep(delay);
          forwardRequest(request);
        }
        case StorageFault.WrongLocation() ->
            relayResponse(
                exchange,
                upstream.sendRequest(request.moveBelow(StorageFault.WrongLocation.DIRECTORY)));
        case StorageFault.ShortPage(var maxKeys) ->
            relayResponse(exchange, forwardRequest(request.withMaxKeys(maxKeys)));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean replacesMissingObject(StorageRequest request)
      throws IOException, InterruptedException {
    var probe =
        new StorageRequest(request.source(), "HEAD", request.uri(), new Headers(), new byte[0]);
    return request.isPut()
        && request.headers().containsKey("If-Match")
        && upstream.sendRequest(probe).statusCode() == HttpURLConnection.HTTP_NOT_FOUND;
  }

  private StorageFault chooseFault(StorageRequest request) {
    return rules.stream()
        .flatMap(rule -> rule.chooseFault(request).stream())
        .findFirst()
        .orElse(new StorageFault.Delay(Duration.ZERO));
  }

  private HttpResponse<byte[]> forwardRequest(StorageRequest request)
      throws IOException, InterruptedException {
    ReadWriteLock objectLock = objectLocks.get(request.getObjectName());
    Lock lock = request.isWrite() ? objectLock.writeLock() : objectLock.readLock();
    lock.lockInterruptibly();
    try {
      return request.isWrite() ? forwardWrite(request) : upstream.sendRequest(request);
    } finally {
      lock.unlock();
    }
  }

  private HttpResponse<byte[]> forwardWrite(StorageRequest request)
      throws IOException, InterruptedException {
    long forwardedNanos = System.nanoTime();
    Optional<HttpResponse<byte[]>> response = trySend(request);
    int status = response.isPresent() ? response.get().statusCode() : resolveOutcome(request);
    var write = new StorageWrite(request, status, forwardedNanos, System.nanoTime());
    listeners.forEach(listener -> listener.accept(write));
    return response.orElseThrow(() -> new IOException("the object store is unavailable"));
  }

  /** Waits for a server that failed during a write, then reads a PUT back or repeats a delete. */
  private int resolveOutcome(StorageRequest write) throws InterruptedException {
    var probe =
        write.isPut()
            ? new StorageRequest(write.source(), "GET", write.uri(), new Headers(), new byte[0])
            : write;
    while (true) {
      Optional<HttpResponse<byte[]>> response = trySend(probe);
      if (response.isPresent()) {
        return !write.isPut() || Arrays.equals(response.get().body(), write.body())
            ? response.get().statusCode()
            : HttpURLConnection.HTTP_BAD_GATEWAY;
      }
      Thread.sleep(RESEND_INTERVAL);
    }
  }

  private Optional<HttpResponse<byte[]>> trySend(StorageRequest request)
      throws InterruptedException {
    try {
      return Optional.of(upstream.sendRequest(request))
          .filter(response -> response.statusCode() < 500);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static void relayResponse(HttpExchange exchange, HttpResponse<byte[]> response)
      throws IOException {
    exchange.getResponseHeaders().putAll(response.headers().map());
    exchange.getResponseHeaders().remove("Transfer-Encoding");
    sendResponse(exchange, response.statusCode(), response.body());
  }

  private static void sendError(HttpExchange exchange, int status, String errorCode)
      throws IOException {
    sendResponse(
        exchange, status, "<Error><Code>%s</Code></Error>".formatted(errorCode).getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    boolean hasBody = body.length > 0 && !exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(status, hasBody ? body.length : -1);
    if (hasBody) {
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
    executor.shutdownNow();
    upstream.close();
  }
}
