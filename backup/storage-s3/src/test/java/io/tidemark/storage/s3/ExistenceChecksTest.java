package io.tidemark.storage.s3;

import static io.tidemark.storage.s3.MockS3Server.Response.ofError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.s3.MockS3Server.Request;
import io.tidemark.storage.s3.MockS3Server.Response;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class ExistenceChecksTest {
  private static final Response FIRST_BYTE =
      new Response(206, Map.of("ETag", "\"etag\"", "Content-Length", "1"), "x");

  @AutoClose private final MockS3Server server = new MockS3Server();
  @AutoClose private final ObjectStore store = server.openStore();

  ExistenceChecksTest() throws IOException {}

  @Test
  void laterCheckAddressesItsOwnKeyWithItsOwnSignature() {
    server.enqueueResponses(FIRST_BYTE, FIRST_BYTE);
    assertThat(store.containsObject("log/a b")).isTrue();
    assertThat(store.containsObject("log/c+é")).isTrue();

    Request first = server.getRequests().getFirst();
    Request second = server.getRequests().getLast();
    assertThat(second.uri().getRawPath()).isEqualTo("/backups/prod/log/c%2B%C3%A9");
    assertThat(second.headers().getFirst("Range")).isEqualTo("bytes=0-0");
    assertThat(second.getAuthorization()).contains("tester").isNotEqualTo(first.getAuthorization());
  }

  @Test
  void sdkInterpretsEveryOtherResponse() {
    Response missing = ofError(404, "NoSuchKey");
    server.enqueueResponses(FIRST_BYTE);
    assertThat(store.containsObject("a")).isTrue();
    server.enqueueResponses(missing, missing);
    assertThat(store.containsObject("b")).isFalse();
  }

  @Test
  void missingBucketIsNoMissingObject() {
    Response missing = ofError(404, "NoSuchBucket");
    server.enqueueResponses(FIRST_BYTE, missing, missing);
    assertThat(store.containsObject("a")).isTrue();
    assertThatThrownBy(() -> store.containsObject("b")).isInstanceOf(StorageAccessException.class);
  }

  @Test
  void templateEndsWithItsLifetimeOrItsFirstFailure() {
    var nowNanos = new AtomicLong();
    var template =
        new SignedRequestTemplate(
            SdkHttpRequest.builder().method(SdkHttpMethod.GET).uri(server.getEndpoint()).build(),
            "/backups/",
            UnaryOperator.identity());
    try (var checks =
        new ExistenceChecks(
            new Ticker() {
              @Override
              public long read() {
                return nowNanos.get();
              }
            })) {
      server.enqueueResponses(FIRST_BYTE, ofError(200, "InternalError"));
      checks.setTemplate(template);
      assertThat(checks.confirmObject("a")).isTrue();
      nowNanos.addAndGet(ExistenceChecks.TEMPLATE_LIFETIME.toNanos() + 1);
      assertThat(checks.confirmObject("a")).isFalse();
      assertThat(server.getRequests()).hasSize(1);

      checks.setTemplate(template);
      assertThat(checks.confirmObject("a")).isFalse();
      assertThat(checks.confirmObject("a")).isFalse();
      assertThat(server.getRequests()).hasSize(2);
    }
  }
}
