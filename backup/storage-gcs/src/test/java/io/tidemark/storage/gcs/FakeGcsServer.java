package io.tidemark.storage.gcs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The part of Cloud Storage's JSON API that Tidemark uses, written from its documentation, with the
 * one bucket {@link #BUCKET}. It refuses an unknown parameter, a write without a precondition or a
 * checksum, and any write of a name within the write interval after its last change.
 */
public final class FakeGcsServer implements AutoCloseable {
  public static final String BUCKET = "backups";

  /** Shorter than the service's pages, as a page may be. */
  private static final int PAGE_SIZE = 100;

  private static final Map<String, Set<String>> PARAMETERS =
      Map.of(
          "POST upload", Set.of("uploadType", "ifGenerationMatch"),
          "GET object", Set.of("alt"),
          "GET bucket", Set.of("fields", "prefix", "startOffset", "delimiter", "pageToken"));

  private static final Pattern PATH =
      Pattern.compile("(?<upload>/upload)?/storage/v1/b/(?<bucket>[^/]+)/o(/(?<name>[^/]+))?");
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");

  /** What happens to a request. */
  public enum Fault {
    NONE,
    /** The request is not applied, and gets status 503. */
    REFUSE,
    /** The request is applied, and its connection is closed without a response. */
    LOSE_RESPONSE,
    /** One bit of an upload's content changes in transit. */
    DAMAGE_CONTENT
  }

  private record StoredVersion(byte[] content, long generation, Instant creationTime) {}

  private record Response(int statusCode, Map<String, String> headers, byte[] body) {
    static Response ofText(int statusCode, Object text) {
      return new Response(statusCode, Map.of(), text.toString().getBytes(UTF_8));
    }

    static Response ofError(int statusCode, String message) {
      ObjectNode document = Json.MAPPER.createObjectNode();
      document.putObject("error").put("code", statusCode).put("message", message);
      return ofText(statusCode, document);
    }
  }

  private final NavigableMap<String, StoredVersion> objects =
      new TreeMap<>((a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8)));
  private final Map<String, Long> changeNanosByName = new HashMap<>();
  private final AtomicInteger throttledUploadCount = new AtomicInteger();
  private final Duration writeInterval;
  private final HttpServer server;
  private volatile Function<HttpExchange, Fault> faultSelector = _ -> Fault.NONE;
  private long lastGeneration = 1_700_000_000_000_000L;

  public FakeGcsServer(Duration writeInterval) throws IOException {
    this.writeInterval = writeInterval;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 1024);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handleExchange);
    server.start();
  }

  public Map<String, String> getEnvironment() {
    return Map.of("STORAGE_EMULATOR_HOST", "127.0.0.1:" + server.getAddress().getPort());
  }

  /** {@code selector} runs before each request is applied, and may block to delay it. */
  public void setFaults(Function<HttpExchange, Fault> selector) {
    faultSelector = selector;
  }

  public int getThrottledUploadCount() {
    return throttledUploadCount.get();
  }

  HttpServer getHttpServer() {
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      Fault fault = faultSelector.apply(exchange);
      Response response =
          fault == Fault.REFUSE
              ? Response.ofError(503, "Backend Error")
              : applyRequest(exchange, body, fault == Fault.DAMAGE_CONTENT);
      if (fault != Fault.LOSE_RESPONSE) {
        response.headers().forEach(exchange.getResponseHeaders()::set);
        int length = response.body().length;
        exchange.sendResponseHeaders(response.statusCode(), length == 0 ? -1 : length);
        if (length > 0) {
          exchange.getResponseBody().write(response.body());
        }
      }
    }
  }

  private synchronized Response applyRequest(
      HttpExchange exchange, byte[] body, boolean isDamaged) {
    Matcher path = PATH.matcher(exchange.getRequestURI().getRawPath());
    if (!path.matches()) {
      return Response.ofText(404, "Not Found");
    }
    Map<String, String> query =
        Maps.transformValues(
            Splitter.on('&')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(Objects.toString(exchange.getRequestURI().getRawQuery(), "")),
            value -> URLDecoder.decode(value, UTF_8));
    if (!path.group("bucket").equals(BUCKET)) {
      String message = "The specified bucket does not exist.";
      return query.containsKey("alt")
          ? Response.ofText(404, message)
          : Response.ofError(404, message);
    }
    String name = URLDecoder.decode(Objects.toString(path.group("name"), ""), UTF_8);
    String kind = path.group("upload") != null ? "upload" : name.isEmpty() ? "bucket" : "object";
    String operation = exchange.getRequestMethod() + " " + kind;
    if (!PARAMETERS.getOrDefault(operation, Set.of()).containsAll(query.keySet())) {
      return Response.ofError(400, "Invalid parameter in " + exchange.getRequestURI());
    }
    return switch ((operation
            + " "
            + query.getOrDefault("uploadType", query.getOrDefault("alt", "")))
        .strip()) {
      case "POST upload multipart" ->
          insertObject(
              exchange.getRequestHeaders().getFirst("Content-Type"),
              body,
              Long.parseLong(query.get("ifGenerationMatch")),
              isDamaged);
      case "GET object media" -> readObject(name, exchange.getRequestHeaders().getFirst("Range"));
      case "DELETE object" -> deleteObject(name);
      case "GET bucket" -> listObjects(query);
      default -> Response.ofError(400, "Invalid request " + exchange.getRequestURI());
    };
  }

  private Response insertObject(
      String contentType, byte[] body, long expectedGeneration, boolean isDamaged) {
    String delimiter = "\r\n--" + contentType.replace("multipart/related; boundary=", "");
    List<String> parts = Splitter.on(delimiter).splitToList("\r\n" + new String(body, ISO_8859_1));
    if (parts.size() != 4
        || !parts.getLast().startsWith("--")
        || !parts.get(1).contains("application/json")) {
      return Response.ofError(400, "Invalid multipart request");
    }
    JsonNode metadata = Json.MAPPER.readTree(removeHeaders(parts.get(1)));
    byte[] content = removeHeaders(parts.get(2));
    if (isDamaged) {
      content[0] ^= 1;
    }
    String checksum =
        Base64.getEncoder()
            .encodeToString(Ints.toByteArray(Hashing.crc32c().hashBytes(content).asInt()));
    if (!checksum.equals(metadata.path("crc32c").asString(""))) {
      return Response.ofError(400, "Provided CRC32C doesn't match calculated CRC32C " + checksum);
    }
    String name = metadata.required("name").asString();
    if (isThrottled(name)) {
      throttledUploadCount.incrementAndGet();
      return Response.ofError(
          429, "The object exceeded the rate limit for object mutation operations");
    }
    if (expectedGeneration != (objects.containsKey(name) ? objects.get(name).generation() : 0)) {
      return Response.ofError(
          412, "At least one of the pre-conditions you specified did not hold.");
    }
    var version = new StoredVersion(content, ++lastGeneration, Instant.now());
    objects.put(name, version);
    changeNanosByName.put(name, System.nanoTime());
    return Response.ofText(200, describeObject(name, version));
  }

  private static byte[] removeHeaders(String part) {
    return part.substring(part.indexOf("\r\n\r\n") + 4).getBytes(ISO_8859_1);
  }

  private boolean isThrottled(String name) {
    return changeNanosByName.containsKey(name)
        && System.nanoTime() - changeNanosByName.get(name) < writeInterval.toNanos();
  }

  /** The API sends 64-bit numbers as strings. */
  private static ObjectNode describeObject(String name, StoredVersion version) {
    return Json.MAPPER
        .createObjectNode()
        .put("name", name)
        .put("generation", Long.toString(version.generation()))
        .put("size", Integer.toString(version.content().length))
        .put("timeCreated", version.creationTime().toString());
  }

  private Response readObject(String name, String rangeHeader) {
    StoredVersion version = objects.get(name);
    if (version == null) {
      return Response.ofText(404, "No such object: " + BUCKET + "/" + name);
    }
    Map<String, String> headers =
        Map.of("x-goog-generation", Long.toString(version.generation()), "ETag", "no generation");
    Matcher range = RANGE.matcher(Objects.toString(rangeHeader, ""));
    if (!range.matches()) {
      return new Response(200, headers, version.content());
    }
    long start = Long.parseLong(range.group(1));
    long end = Math.min(Long.parseLong(range.group(2)) + 1, version.content().length);
    return start >= end
        ? Response.ofText(416, "Request range not satisfiable")
        : new Response(206, headers, Arrays.copyOfRange(version.content(), (int) start, (int) end));
  }

  private Response deleteObject(String name) {
    if (!objects.containsKey(name)) {
      return Response.ofError(404, "No such object: " + BUCKET + "/" + name);
    }
    if (isThrottled(name)) {
      return Response.ofError(
          429, "The object exceeded the rate limit for object mutation operations");
    }
    objects.remove(name);
    changeNanosByName.put(name, System.nanoTime());
    return Response.ofText(204, "");
  }

  /** {@code startOffset} is inclusive, and a page omits an empty array. */
  private Response listObjects(Map<String, String> query) {
    String prefix = query.getOrDefault("prefix", "");
    String start = query.getOrDefault("pageToken", query.getOrDefault("startOffset", prefix));
    ObjectNode page = Json.MAPPER.createObjectNode().put("kind", "storage#objects");
    String lastDirectory = null;
    int entryCount = 0;
    for (Map.Entry<String, StoredVersion> object : objects.tailMap(start, true).entrySet()) {
      String name = object.getKey();
      if (!name.startsWith(prefix) || (lastDirectory != null && name.startsWith(lastDirectory))) {
        continue;
      }
      if (entryCount++ == PAGE_SIZE) {
        page.put("nextPageToken", name);
        break;
      }
      int slashIndex = query.containsKey("delimiter") ? name.indexOf('/', prefix.length()) : -1;
      if (slashIndex < 0) {
        page.withArrayProperty("items").add(describeObject(name, object.getValue()));
      } else {
        lastDirectory = name.substring(0, slashIndex + 1);
        page.withArrayProperty("prefixes").add(lastDirectory);
      }
    }
    if (query.containsKey("fields")) {
      page.retain(Splitter.onPattern("[,()]").splitToList(query.get("fields")));
    }
    return Response.ofText(200, page);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
