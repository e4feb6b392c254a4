package io.tidemark.storage.s3;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.storage.S3Settings;
import java.io.ByteArrayInputStream;
import java.net.URI;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Initializes the AWS SDK, whose first request costs about a second of CPU time. It opens no
 * connection: the responses come from memory.
 */
final class S3WarmUp {
  private static final String NAME = "warm-up";
  private static final S3Settings SETTINGS =
      new S3Settings(URI.create("http://warm-up.invalid"), "us-east-1", NAME, NAME);
  private static final byte[] EMPTY_LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>".getBytes(UTF_8);

  /** Answers every request with an empty listing. */
  private static final class InMemoryHttpClient implements SdkHttpClient, ExecutableHttpRequest {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      return this;
    }

    @Override
    public HttpExecuteResponse call() {
      return HttpExecuteResponse.builder()
          .response(
              SdkHttpResponse.builder()
                  .statusCode(HTTP_OK)
                  .putHeader("ETag", "\"0\"")
                  .putHeader("Content-Length", Integer.toString(EMPTY_LISTING.length))
                  .build())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(EMPTY_LISTING)))
          .build();
    }

    @Override
    public void abort() {}

    @Override
    public void close() {}
  }

  private S3WarmUp() {}

  /** Runs the code of a write, a read and a listing. */
  static void runRequests() {
    // In the mode "auto", building a client would query the instance metadata service.
    S3ClientBuilder builder = S3Clients.createBuilder(SETTINGS).defaultsMode(DefaultsMode.STANDARD);
    builder.build().close(); // Initializes the real HTTP client.
    builder.httpClientBuilder(_ -> new InMemoryHttpClient());
    try (var store = new S3ObjectStore(builder.build(), NAME, /* prefix= */ "")) {
      store.putImmutable(NAME, EMPTY_LISTING);
      var _ = store.getObject(NAME);
      var _ = store.listObjects("").count();
    }
  }
}
