package io.tidemark.storage.s3;

import java.io.IOException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends a PUT that replaces an object without {@code Expect: 100-continue}. MinIO locks the object
 * once it has the header, so a writer that paused before the body would block the other writers and
 * all readers for 30 s.
 *
 * @param replacementClient must not add that header. Its connections are separate, because a
 *     replacement keeps its own after the caller has timed out.
 */
record ReplacementHttpClient(SdkHttpClient defaultClient, SdkHttpClient replacementClient)
    implements SdkHttpClient {
  private static final int PRECONDITION_FAILED = 412;

  static boolean isReplacement(SdkHttpRequest request) {
    return request.firstMatchingHeader("If-Match").isPresent();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest original) {
    if (!isReplacement(original.httpRequest())) {
      return defaultClient.prepareRequest(original);
    }
    var builder =
        HttpExecuteRequest.builder()
            .request(original.httpRequest().toBuilder().removeHeader("Expect").build());
    original.metricCollector().ifPresent(builder::metricCollector);
    original.contentStreamProvider().ifPresent(builder::contentStreamProvider);
    ExecutableHttpRequest request = replacementClient.prepareRequest(builder.build());
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        HttpExecuteResponse response = request.call();
        if (response.httpResponse().statusCode() != PRECONDITION_FAILED) {
          return response;
        }
        // MinIO has not read the body, and would fail the next request on this connection.
        response.responseBody().ifPresent(AbortableInputStream::abort);
        return HttpExecuteResponse.builder().response(response.httpResponse()).build();
      }

      @Override
      public void abort() {
        request.abort();
      }
    };
  }

  @Override
  public String clientName() {
    return defaultClient.clientName();
  }

  @Override
  public void close() {
    try (defaultClient) {
      replacementClient.close();
    }
  }
}
