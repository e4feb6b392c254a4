package io.tidemark.testkit.storage;

import io.tidemark.storage.S3Settings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Forwards requests to the object store. It signs them again, because faults can modify them. */
final class UpstreamClient implements AutoCloseable {
  private static final Pattern FORWARDED_HEADERS =
      Pattern.compile(
          "if-match|if-none-match|range|content-type|content-md5|x-amz-checksum-.*",
          Pattern.CASE_INSENSITIVE);

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final S3Settings settings;

  UpstreamClient(Map<String, String> environment) {
    settings = S3Settings.fromEnvironment(environment);
  }

  HttpResponse<byte[]> sendRequest(StorageRequest request)
      throws IOException, InterruptedException {
    SdkHttpRequest signed = signRequest(request);
    var builder =
        HttpRequest.newBuilder(signed.getUri())
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()))
            .timeout(Duration.ofMinutes(2));
    signed.forEachHeader(
        (name, values) -> {
          if (!name.equalsIgnoreCase("host")) {
            builder.header(name, values.getFirst());
          }
        });
    return httpClient.send(builder.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private SdkHttpRequest signRequest(StorageRequest request) {
    var unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(request.method()))
            .uri(settings.endpoint().resolve(request.uri()));
    request
        .headers()
        .forEach(
            (name, values) -> {
              if (FORWARDED_HEADERS.matcher(name).matches()) {
                unsigned.putHeader(name, values);
              }
            });
    var identity =
        AwsCredentialsIdentity.create(settings.accessKeyId(), settings.secretAccessKey());
    return signer
        .sign(
            builder ->
                builder
                    .identity(identity)
                    .request(unsigned.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, settings.region())
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
        .request();
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
