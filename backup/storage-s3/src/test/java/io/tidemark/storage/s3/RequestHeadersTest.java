package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.S3Settings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

class RequestHeadersTest {
  @ParameterizedTest
  @CsvSource({
    "tidemark_storage_class, GLACIER",
    "tidemark_storage_class, DEEP_ARCHIVE",
    "tidemark_expected_owner, 123456789012"
  })
  void refusesArchiveClassAndUnknownProperty(String name, String value) {
    assertThatThrownBy(() -> new RequestHeaders(Map.of(name, value)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(name);
  }

  @Test
  void readCarriesOnlyTheExpectedOwner() throws IOException {
    var interceptor =
        new RequestHeaders(
            Map.of(
                "tidemark_expected_bucket_owner",
                "1",
                "tidemark_server_side_encryption",
                "AES256"));
    try (var server = new MockS3Server()) {
      S3ClientBuilder builder =
          S3Clients.createBuilder(new S3Settings(server.getEndpoint(), "us-east-1", "id", "secret"))
              .overrideConfiguration(override -> override.addExecutionInterceptor(interceptor));
      server.enqueueResponses(MockS3Server.Response.ofSuccess("x"));
      try (var store = new S3ObjectStore(builder.build(), "backups", /* prefix= */ "")) {
        assertThat(store.getObject("a")).isPresent();
      }
      Headers headers = server.getRequests().getFirst().headers();
      assertThat(headers.getFirst("x-amz-expected-bucket-owner")).isEqualTo("1");
      assertThat(headers.getFirst("x-amz-server-side-encryption")).isNull();
    }
  }
}
