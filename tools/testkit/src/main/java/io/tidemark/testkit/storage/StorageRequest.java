package io.tidemark.testkit.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;

/**
 * One S3 request.
 *
 * @param source the name of the process that sent it
 * @param uri the path and query
 * @param body the payload, without the SDK's chunk framing
 */
public record StorageRequest(String source, String method, URI uri, Headers headers, byte[] body) {
  static StorageRequest readFrom(String source, HttpExchange exchange) throws IOException {
    Headers headers = exchange.getRequestHeaders();
    byte[] body = exchange.getRequestBody().readAllBytes();
    return new StorageRequest(
        source,
        exchange.getRequestMethod(),
        exchange.getRequestURI(),
        headers,
        headers.containsKey("x-amz-decoded-content-length") ? decodeChunks(body) : body);
  }

  /** Returns {@code BUCKET/KEY}. */
  public String getObjectName() {
    return uri.getPath().substring(1);
  }

  public boolean isPut() {
    return method.equals("PUT");
  }

  public boolean isWrite() {
    return !method.equals("GET") && !method.equals("HEAD");
  }

  public boolean isList() {
    return Objects.toString(uri.getRawQuery()).contains("list-type=2");
  }

  /** Returns this request for a key below {@code directory}, or for an empty listing. */
  StorageRequest moveBelow(String directory) {
    String target =
        isList()
            ? uri.toString().replaceFirst("prefix=", "prefix=absent")
            : uri.toString().replaceFirst("^/[^/]+/", "$0" + directory);
    return new StorageRequest(source, method, URI.create(target), headers, body);
  }

  StorageRequest withMaxKeys(int maxKeys) {
    String query = Objects.toString(uri.getRawQuery()).replaceAll("&?max-keys=\\d+", "");
    return new StorageRequest(
        source,
        method,
        URI.create(uri.getRawPath() + "?" + query + "&max-keys=" + maxKeys),
        headers,
        body);
  }

  /** Decodes {@code aws-chunked}: {@code SIZE[;signature] CRLF DATA CRLF}, until a size of zero. */
  private static byte[] decodeChunks(byte[] encoded) {
    var decoded = new ByteArrayOutputStream(encoded.length);
    int position = 0;
    int chunkSize;
    do {
      int lineEnd = position;
      while (encoded[lineEnd] != '\r') {
        lineEnd++;
      }
      chunkSize =
          Integer.parseInt(
              new String(encoded, position, lineEnd - position, US_ASCII).split(";")[0], 16);
      decoded.write(encoded, lineEnd + 2, chunkSize);
      position = lineEnd + chunkSize + 4;
    } while (chunkSize > 0);
    return decoded.toByteArray();
  }
}
