package io.tidemark.archive.storage;

import static io.tidemark.archive.storage.S3Failures.BULK_RETRIES;
import static io.tidemark.archive.storage.S3Failures.hasErrorCode;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DefaultRetention;
import software.amazon.awssdk.services.s3.model.GetObjectLockConfigurationResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectLockConfiguration;
import software.amazon.awssdk.services.s3.model.ObjectLockRule;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The Object Lock retention of the objects under one S3 URL. Thread-safe. */
public final class ObjectLocks implements AutoCloseable {
  private static final int DAYS_PER_LEAP_YEAR = 366;

  /**
   * The lock that a bucket gives each new object.
   *
   * @param storageTime the storage's time at the read. A compliance lock can never be shortened, so
   *     no other clock may decide its end.
   */
  public record DefaultLock(String mode, Duration period, Instant storageTime) {}

  private final S3Client client;
  private final StorageUrl.S3 url;

  private ObjectLocks(S3Client client, StorageUrl.S3 url) {
    this.client = client;
    this.url = url;
  }

  /**
   * Opens {@code url} with the AWS profile {@code profileName}, or else with the standard
   * configuration. Returns empty for a directory, which has no locks.
   */
  public static Optional<ObjectLocks> openLocks(String url, Optional<String> profileName) {
    return StorageUrl.parse(url) instanceof StorageUrl.S3 bucketUrl
        ? Optional.of(
            new ObjectLocks(
                profileName
                    .map(S3Clients::createProfileClient)
                    .orElseGet(() -> S3Clients.createClient(null)),
                bucketUrl))
        : Optional.empty();
  }

  /** Returns empty if the bucket has no default retention. */
  public Optional<DefaultLock> readDefaultLock() {
    return sendRequest("read the default lock of", "", this::fetchDefaultLock);
  }

  private Optional<DefaultLock> fetchDefaultLock() {
    GetObjectLockConfigurationResponse response;
    try {
      response = client.getObjectLockConfiguration(get -> get.bucket(url.bucket()));
    } catch (S3Exception e) {
      if (hasErrorCode(e, "ObjectLockConfigurationNotFoundError")) {
        return Optional.empty();
      }
      throw e;
    }
    return Optional.ofNullable(response.objectLockConfiguration())
        .map(ObjectLockConfiguration::rule)
        .map(ObjectLockRule::defaultRetention)
        .map(lock -> new DefaultLock(lock.modeAsString(), getPeriod(lock), parseDate(response)));
  }

  private static Duration getPeriod(DefaultRetention lock) {
    return Duration.ofDays(
        requireNonNullElse(lock.days(), 0)
            + (long) DAYS_PER_LEAP_YEAR * requireNonNullElse(lock.years(), 0));
  }

  private static Instant parseDate(GetObjectLockConfigurationResponse response) {
    return response
        .sdkHttpResponse()
        .firstMatchingHeader("Date")
        .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
        .orElseThrow(() -> new UnavailableException("the response of S3 has no Date header"));
  }

  /**
   * Locks the current version of {@code name} until {@code newEndTime}, unless its lock lasts until
   * {@code minEndTime}. A missing object is ignored. S3 refuses to change the mode of an unexpired
   * lock, so only other objects get the mode of {@code defaultLock}.
   *
   * @return whether it has changed the lock
   */
  public boolean extendLock(
      String name, DefaultLock defaultLock, Instant minEndTime, Instant newEndTime) {
    return sendRequest(
        "extend the lock of",
        name,
        () -> {
          try {
            return updateLock(url.prefix() + name, defaultLock, minEndTime, newEndTime);
          } catch (NoSuchKeyException _) {
            return false;
          }
        });
  }

  private boolean updateLock(
      String key, DefaultLock defaultLock, Instant minEndTime, Instant newEndTime) {
    HeadObjectResponse version = client.headObject(head -> head.bucket(url.bucket()).key(key));
    Instant endTime = requireNonNullElse(version.objectLockRetainUntilDate(), Instant.MIN);
    if (!endTime.isBefore(minEndTime)) {
      return false;
    }
    String mode =
        endTime.isAfter(defaultLock.storageTime())
            ? version.objectLockModeAsString()
            : defaultLock.mode();
    client.putObjectRetention(
        put ->
            put.bucket(url.bucket())
                .key(key)
                .versionId(version.versionId())
                .retention(retention -> retention.mode(mode).retainUntilDate(newEndTime)));
    return true;
  }

  private <T> T sendRequest(String operation, String name, Supplier<T> request) {
    return S3Failures.retryRequest(
        BULK_RETRIES,
        () -> {
          try {
            return request.get();
          } catch (SdkException | UncheckedIOException | IllegalStateException e) {
            throw S3Failures.translateFailure(
                "cannot %s s3://%s/%s%s: %s"
                    .formatted(operation, url.bucket(), url.prefix(), name, e.getMessage()),
                e);
          }
        });
  }

  @Override
  public void close() {
    client.close();
  }
}
