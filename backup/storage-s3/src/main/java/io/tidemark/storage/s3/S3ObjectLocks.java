package io.tidemark.storage.s3;

import static io.tidemark.storage.s3.S3Failures.BULK_RETRIES;
import static io.tidemark.storage.s3.S3Failures.hasErrorCode;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.UnavailableException;
import io.tidemark.storage.ObjectLocks;
import io.tidemark.storage.ObjectLocks.DefaultLock;
import io.tidemark.storage.ObjectLocks.ObjectVersion;
import io.tidemark.storage.StorageRetries;
import io.tidemark.storage.StorageUrl;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DefaultRetention;
import software.amazon.awssdk.services.s3.model.GetObjectLockConfigurationResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectLockConfiguration;
import software.amazon.awssdk.services.s3.model.ObjectLockRule;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/** The Object Lock retention of the objects under one S3 URL. Thread-safe. */
final class S3ObjectLocks implements ObjectLocks {
  private static final int DAYS_PER_LEAP_YEAR = 366;

  /** {@code versionId} is null for a delete marker. */
  private record ListedVersion(String key, @Nullable String versionId, Instant writeTime) {}

  private final S3Client client;
  private final StorageUrl.Bucket url;

  S3ObjectLocks(S3Client client, StorageUrl.Bucket url) {
    this.client = client;
    this.url = url;
  }

  @Override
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
    return findStorageTime(response)
        .orElseThrow(() -> new UnavailableException("the response of S3 has no valid Date header"));
  }

  /** Returns the time of {@code response} by the storage's clock, unless it states no valid one. */
  static Optional<Instant> findStorageTime(SdkResponse response) {
    try {
      return response
          .sdkHttpResponse()
          .firstMatchingHeader("Date")
          .map(DateUtils::parseRfc1123Date);
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  @Override
  public boolean extendLock(
      ObjectVersion version, DefaultLock defaultLock, Instant minEndTime, Instant newEndTime) {
    return sendRequest(
        "extend the lock of",
        version.name(),
        () -> {
          try {
            return updateLock(
                url.prefix() + version.name(),
                version.versionId(),
                defaultLock,
                minEndTime,
                newEndTime);
          } catch (NoSuchKeyException _) {
            return false;
          }
        });
  }

  @Override
  public Stream<ObjectVersion> listVersions(String directory, String startAfter) {
    var previous = new AtomicReference<>(new ListedVersion("", null, Instant.MIN));
    return Stream.iterate(
            Optional.of(
                listVersionPage(
                    directory, startAfter.isEmpty() ? null : url.prefix() + startAfter, null)),
            Optional::isPresent,
            page ->
                page.filter(ListObjectVersionsResponse::isTruncated)
                    .map(
                        last ->
                            listVersionPage(
                                directory, last.nextKeyMarker(), last.nextVersionIdMarker())))
        .flatMap(page -> sortNewestFirst(page.orElseThrow()))
        .flatMap(
            version -> {
              ListedVersion next = previous.getAndSet(version);
              return Stream.ofNullable(version.versionId())
                  .map(
                      versionId ->
                          new ObjectVersion(
                              version.key().substring(url.prefix().length()),
                              versionId,
                              version.writeTime(),
                              Optional.of(next.writeTime())
                                  .filter(_ -> next.key().equals(version.key()))));
            });
  }

  private ListObjectVersionsResponse listVersionPage(
      String directory, @Nullable String keyMarker, @Nullable String versionIdMarker) {
    return sendRequest(
        "list the versions in",
        directory,
        () ->
            client.listObjectVersions(
                list ->
                    list.bucket(url.bucket())
                        .prefix(url.prefix() + directory)
                        .keyMarker(keyMarker)
                        .versionIdMarker(versionIdMarker)));
  }

  /** The SDK separates the delete markers from the versions. */
  private static Stream<ListedVersion> sortNewestFirst(ListObjectVersionsResponse page) {
    return Stream.concat(
            page.deleteMarkers().stream()
                .map(marker -> new ListedVersion(marker.key(), null, marker.lastModified())),
            page.versions().stream()
                .map(
                    version ->
                        new ListedVersion(
                            version.key(), version.versionId(), version.lastModified())))
        .sorted(
            Comparator.comparing(ListedVersion::key)
                .thenComparing(ListedVersion::writeTime, Comparator.reverseOrder()));
  }

  private boolean updateLock(
      String key,
      String versionId,
      DefaultLock defaultLock,
      Instant minEndTime,
      Instant newEndTime) {
    HeadObjectResponse version =
        client.headObject(head -> head.bucket(url.bucket()).key(key).versionId(versionId));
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
    return StorageRetries.retryRequest(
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
