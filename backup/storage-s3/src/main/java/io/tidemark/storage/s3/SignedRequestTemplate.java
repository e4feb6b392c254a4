package io.tidemark.storage.s3;

import static java.util.Objects.requireNonNull;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import software.amazon.awssdk.core.SelectedAuthScheme;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkInternalExecutionAttribute;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.identity.spi.Identity;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * A GET that the SDK has sent successfully, which can be signed again for another key. It keeps the
 * endpoint, the headers, the credentials and the signing time that the SDK chose. Thread-safe.
 *
 * @param bucketPath the encoded path of {@code request} without its key
 */
record SignedRequestTemplate(
    SdkHttpRequest request, String bucketPath, UnaryOperator<SdkHttpRequest> signer) {
  /** Receives the template of the request that has this attribute. */
  static final ExecutionAttribute<Consumer<SignedRequestTemplate>> LISTENER =
      new ExecutionAttribute<>("TidemarkTemplateListener");

  private static final DateTimeFormatter SIGNING_TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** Serves {@link #LISTENER}. */
  static final class Interceptor implements ExecutionInterceptor {
    @Override
    public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
      Consumer<SignedRequestTemplate> listener = attributes.getAttribute(LISTENER);
      if (listener == null || !(context.request() instanceof GetObjectRequest read)) {
        return;
      }
      SdkHttpRequest sent = context.httpRequest();
      String path = sent.encodedPath();
      String encodedKey = SdkHttpUtils.urlEncodeIgnoreSlashes(read.key());
      SelectedAuthScheme<?> scheme =
          requireNonNull(
              attributes.getAttribute(SdkInternalExecutionAttribute.SELECTED_AUTH_SCHEME));
      sent.firstMatchingHeader("X-Amz-Date")
          .filter(_ -> path.endsWith(encodedKey))
          .map(time -> SIGNING_TIME_FORMAT.parse(time, Instant::from))
          .map(
              signingTime ->
                  new SignedRequestTemplate(
                      sent.toBuilder()
                          .removeHeader("Authorization")
                          .removeHeader("amz-sdk-invocation-id")
                          .removeHeader("amz-sdk-request")
                          .build(),
                      path.substring(0, path.length() - encodedKey.length()),
                      createSigner(scheme, signingTime)))
          .ifPresent(listener);
    }
  }

  SdkHttpRequest createRequest(String key) {
    return signer.apply(
        request.toBuilder()
            .encodedPath(bucketPath + SdkHttpUtils.urlEncodeIgnoreSlashes(key))
            .build());
  }

  private static <T extends Identity> UnaryOperator<SdkHttpRequest> createSigner(
      SelectedAuthScheme<T> scheme, Instant signingTime) {
    T identity = scheme.identity().join();
    Clock clock = Clock.fixed(signingTime, ZoneOffset.UTC);
    return request -> {
      SignRequest.Builder<T> unsigned = SignRequest.builder(identity).request(request);
      scheme.authSchemeOption().forEachSignerProperty(unsigned::putProperty);
      unsigned.putProperty(HttpSigner.SIGNING_CLOCK, clock);
      return scheme.signer().sign(unsigned.build()).request();
    };
  }
}
