package io.tidemark.cli;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.tidemark.runtime.HttpEndpoint;
import io.tidemark.runtime.text.Addresses;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.function.Consumer;

/** Lets a training run use the S3 client, against a handler in the same process. */
final class StorageTraining {
  private static final byte[] EMPTY_LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>".getBytes(UTF_8);

  private StorageTraining() {}

  static void runRequests(Consumer<ObjectStore> requests) {
    try (var endpoint =
        HttpEndpoint.start(Addresses.formatAddress(Addresses.LOOPBACK_HOST, 0), /* tls= */ null)) {
      endpoint.addHandler("/training", StorageTraining::answerRequest);
      String address = Addresses.formatAddress(Addresses.LOOPBACK_HOST, endpoint.getPort());
      var settings = new S3Settings(URI.create("http://" + address), "us-east-1", "id", "secret");
      try (ObjectStore store = ObjectStores.open("s3://training/backup", settings)) {
        requests.accept(store);
      }
    }
  }

  private static void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      exchange.getResponseHeaders().set("ETag", "\"0\"");
      if (exchange.getRequestMethod().equals("GET")) {
        exchange.sendResponseHeaders(HTTP_OK, EMPTY_LISTING.length);
        exchange.getResponseBody().write(EMPTY_LISTING);
      } else {
        exchange.sendResponseHeaders(HTTP_OK, /* responseLength= */ -1);
      }
    }
  }
}
