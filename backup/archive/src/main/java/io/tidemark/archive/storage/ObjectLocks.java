package io.tidemark.archive.storage;

import static io.tidemark.archive.storage.S3Failures.BULK_RETRIES;
import static io.tidemark.archive.storage.S3Failures.hasErrorCode;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.UnavailableException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  /**
   * A version of an object, which a later version or a delete marker replaced at {@code endTime}.
   */
  public record ReplacedVersion(String name, String versionId, Instant endTime) {}

  /** {@code versionId} is null for a delete marker. */
  private record ListedVersion(String key, @Nullable String versionId, Instant writeTime) {}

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
    return extendLock(name, /* versionId= */ null, defaultLock, minEndTime, newEndTime);
  }

  /** Locks {@code version} for the default period from its replacement on. */
  public boolean extendLock(ReplacedVersion version, DefaultLock defaultLock) {
    Instant endTime = version.endTime().plus(defaultLock.period());
    // Storage may round the end down to a second.
    return extendLock(
        version.name(), version.versionId(), defaultLock, endTime, endTime.plusSeconds(1));
  }

  private boolean extendLock(
      String name,
      @Nullable String versionId,
      DefaultLock defaultLock,
      Instant minEndTime,
      Instant newEndTime) {
    return sendRequest(
        "extend the lock of",
        name,
        () -> {
          try {
            return updateLock(url.prefix() + name, versionId, defaultLock, minEndTime, newEndTime);
          } catch (NoSuchKeyException _) {
            return false;
          }
        });
  }

  /** Lists the versions in {@code directory} that are not current, one page at a time. */
  public Stream<ReplacedVersion> listReplacedVersions(String directory) {
    var previous = new AtomicReference<>(new ListedVersion("", null, Instant.MIN));
    return Stream.iterate(
            Optional.of(listVersionPage(directory, null, null)),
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
                  .filter(_ -> next.key().equals(version.key()))
                  .map(
                      versionId ->
                          new ReplacedVersion(
                              version.key().substring(url.prefix().length()),
                              versionId,
                              next.writeTime()));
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
      @Nullable String versionId,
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
