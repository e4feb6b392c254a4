package io.tidemark.storage.s3;

import com.google.common.base.Suppliers;
import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageOptions;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.utils.AttributeMap;

/** Configures the AWS SDK. */
public final class S3Clients {
  private static final Duration PROFILE_RELOAD_INTERVAL = Duration.ofSeconds(1);

  /** The SDK closes an HTTP client only if it has built it. */
  private static final class HttpClientBuilder implements SdkHttpClient.Builder<HttpClientBuilder> {
    @Override
    public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
      return new IdleTimeoutHttpClient(
          new ReplacementHttpClient(
              Apache5HttpClient.builder()
                  .maxConnections(ObjectStores.MAX_CONNECTIONS)
                  .socketTimeout(Duration.ZERO)
                  // Otherwise MinIO fails the request that follows a 412 on the same connection.
                  .expectContinueEnabled(true)
                  .buildWithDefaults(defaults),
              Apache5HttpClient.builder()
                  // Only the idle timeout bounds them, so that hung ones delay no new one.
                  .maxConnections(Integer.MAX_VALUE)
                  .socketTimeout(Duration.ZERO)
                  .expectContinueEnabled(false)
                  .buildWithDefaults(defaults)),
          S3Timeouts::computeIdleTimeout);
    }
  }

  private S3Clients() {}

  /** Returns a client for {@code settings}, or for the process's AWS configuration if null. */
  public static S3Client createClient(@Nullable S3Settings settings) {
    return buildClient(settings == null ? createStandardBuilder() : createBuilder(settings));
  }

  static S3Client createClientWithOptions(StorageOptions options) {
    String profileName = options.profileName();
    return profileName == null
        ? createClient(options.s3Settings())
        : createProfileClient(profileName, options.inheritsEndpoint());
  }

  /**
   * Returns a client for the AWS profile {@code name}. Its credentials, region and endpoint replace
   * those of the environment, which the SDK would prefer.
   */
  private static S3Client createProfileClient(String name, boolean inheritsEndpoint) {
    Profile profile =
        ProfileFile.defaultProfileFile()
            .profile(name)
            .orElseThrow(
                () -> new InvalidInputException("AWS profile '%s' does not exist".formatted(name)));
    S3ClientBuilder builder =
        createBuilder(profile.properties())
            .credentialsProvider(
                ProfileCredentialsProvider.builder()
                    .profileName(name)
                    .profileFile(createProfileSupplier())
                    .build());
    profile.property(ProfileProperty.REGION).map(Region::of).ifPresent(builder::region);
    Optional<String> endpoint = profile.property(ProfileProperty.ENDPOINT_URL);
    if (endpoint.isPresent()) {
      builder.endpointOverride(parseEndpoint(name, endpoint.get()));
    } else if (!inheritsEndpoint) {
      if (profile.property("services").isPresent()) {
        throw new InvalidInputException(
            "AWS profile '%s' has a services section, which is not read; set endpoint_url in the profile itself"
                .formatted(name));
      }
      builder.endpointProvider(createAmazonEndpointProvider());
    }
    return buildClient(builder);
  }

  private static URI parseEndpoint(String profileName, String endpoint) {
    if (!endpoint.matches("https?://[\\w.:/\\[\\]-]+")) {
      throw new InvalidInputException(
          "endpoint_url of AWS profile '%s' must be https://HOST[:PORT] or http://HOST[:PORT]"
              .formatted(profileName));
    }
    return URI.create(endpoint);
  }

  /** The SDK's own reloading ignores a replacement with an older modification time. */
  private static Supplier<ProfileFile> createProfileSupplier() {
    return Suppliers.memoizeWithExpiration(
        ProfileFile::defaultProfileFile, PROFILE_RELOAD_INTERVAL);
  }

  static S3ClientBuilder createBuilder(S3Settings settings) {
    return createBuilder(Map.of())
        .endpointOverride(settings.endpoint())
        .region(Region.of(settings.region()))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(settings.accessKeyId(), settings.secretAccessKey())));
  }

  private static S3ClientBuilder createStandardBuilder() {
    return createBuilder(
        ProfileFile.defaultProfileFile()
            .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
            .map(Profile::properties)
            .orElse(Map.of()));
  }

  private static S3ClientBuilder createBuilder(Map<String, String> profileProperties) {
    return S3Client.builder()
        .httpClientBuilder(new HttpClientBuilder())
        // A hidden retry would report a write that landed as rejected.
        .overrideConfiguration(
            override ->
                override
                    .retryStrategy(AwsRetryStrategy.doNotRetry())
                    .addExecutionInterceptor(new RequestHeaders(profileProperties))
                    .addExecutionInterceptor(new SignedRequestTemplate.Interceptor())
                    .defaultProfileFileSupplier(createProfileSupplier()))
        // A disaster recovery reads a bucket in another region than its own.
        .crossRegionAccessEnabled(true)
        // Readers verify the checksums of the stored formats. Uploads carry CRC-32, or else
        // Content-MD5, which lets S3 refuse a damaged one, and which Object Lock requires.
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .endpointProvider(createEndpointProvider());
  }

  private static S3Client buildClient(S3ClientBuilder builder) {
    try {
      return builder.build();
    } catch (SdkClientException e) {
      throw new StorageAccessException(
          "the AWS configuration is incomplete; check AWS_REGION: " + e.getMessage(), e);
    }
  }

  /** Ignores a custom endpoint that the SDK has found in the environment. */
  static S3EndpointProvider createAmazonEndpointProvider() {
    S3EndpointProvider standard = S3EndpointProvider.defaultProvider();
    return parameters -> standard.resolveEndpoint(parameters.toBuilder().endpoint(null).build());
  }

  /** Uses path-style access for a custom endpoint, wherever the SDK found that endpoint. */
  private static S3EndpointProvider createEndpointProvider() {
    S3EndpointProvider standard = S3EndpointProvider.defaultProvider();
    return parameters ->
        standard.resolveEndpoint(
            parameters.toBuilder().forcePathStyle(parameters.endpoint() != null).build());
  }
}
