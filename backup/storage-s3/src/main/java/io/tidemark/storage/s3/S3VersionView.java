package io.tidemark.storage.s3;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.ReadOnlyObjectStore;
import io.tidemark.storage.StoredObject;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/**
 * A versioned bucket as it was at {@code time}, by the storage's clock. An object is its newest
 * version up to then, unless that is a delete marker.
 */
final class S3VersionView implements ReadOnlyObjectStore {
  private static final int MAX_CACHED_VERSIONS = 100_000;

  /** {@code versionId} is null for a delete marker. */
  private record Version(ObjectSummary object, @Nullable String versionId) {}

  /** Times can tie. An object that was about to be deleted is harmless, so it precedes a marker. */
  private static final Comparator<Version> NEWEST_FIRST =
      Comparator.comparing((Version version) -> version.object().name())
          .thenComparing(version -> version.object().lastModified(), Comparator.reverseOrder())
          .thenComparing(version -> version.versionId() == null);

  private final S3ObjectStore bucket;
  private final Instant time;
  private final Cache<String, String> versionIds =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_VERSIONS).build();

  S3VersionView(S3ObjectStore bucket, Instant time) {
    this.bucket = bucket;
    this.time = time;
  }

  @Override
  public String getUrl() {
    return bucket.getUrl();
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    Optional<String> foundId = findVersionId(name);
    if (foundId.isEmpty() && name.endsWith(ObjectStores.CHECKPOINT_NAME) && isUnversioned(name)) {
      throw new InvalidInputException(
          "--as-of needs a versioned bucket, but %s was written without versioning after %s"
              .formatted(name, time));
    }
    return foundId.flatMap(versionId -> bucket.getObject(name, versionId));
  }

  /** S3 gives the ID "null" to an object that was written while versioning was off. */
  private boolean isUnversioned(String name) {
    return bucket
        .listVersionPages(name, "", ListObjectVersionsRequest.builder())
        .limit(1)
        .flatMap(page -> page.versions().stream())
        .anyMatch(version -> "null".equals(version.versionId()));
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return findVersionId(name)
        .flatMap(versionId -> bucket.getRange(name, versionId, offset, length));
  }

  private Optional<String> findVersionId(String name) {
    return Optional.ofNullable(versionIds.getIfPresent(name))
        .or(
            () ->
                listVersions(name, "")
                    .findFirst()
                    .filter(version -> version.object().name().equals(name))
                    .map(Version::versionId));
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    return listVersions(directory, startAfter)
        .filter(version -> version.versionId() != null && !version.object().name().endsWith("/"))
        .map(Version::object);
  }

  /** A listing by delimiter also returns the directories whose objects are all newer or deleted. */
  @Override
  public List<String> listDirectories(String directory) {
    return bucket
        .listVersionPages(directory, "", ListObjectVersionsRequest.builder().delimiter("/"))
        .flatMap(page -> page.commonPrefixes().stream())
        .map(common -> bucket.toName(common.prefix()))
        .distinct()
        .filter(name -> listObjects(name).findAny().isPresent())
        .map(name -> name.substring(directory.length(), name.length() - 1))
        .toList();
  }

  /** Lists the version or delete marker that each name had at {@link #time}, in name order. */
  private Stream<Version> listVersions(String namePrefix, String startAfter) {
    var previousName = new AtomicReference<>("");
    return bucket
        .listVersionPages(namePrefix, startAfter, ListObjectVersionsRequest.builder())
        .flatMap(this::sortVersions)
        .filter(version -> !version.object().lastModified().isAfter(time))
        .filter(
            version -> {
              String name = version.object().name();
              return name.compareTo(startAfter) > 0 && !previousName.getAndSet(name).equals(name);
            })
        .map(this::cacheVersionId);
  }

  private Version cacheVersionId(Version version) {
    if (version.versionId() != null) {
      versionIds.put(version.object().name(), version.versionId());
    }
    return version;
  }

  /** S3 lists the versions of a key newest first, but the SDK separates the delete markers. */
  private Stream<Version> sortVersions(ListObjectVersionsResponse page) {
    return Stream.concat(
            page.versions().stream()
                .map(
                    version ->
                        new Version(
                            new ObjectSummary(
                                bucket.toName(version.key()),
                                version.size(),
                                version.lastModified()),
                            version.versionId())),
            page.deleteMarkers().stream()
                .map(
                    marker ->
                        new Version(
                            new ObjectSummary(
                                bucket.toName(marker.key()), 0, marker.lastModified()),
                            null)))
        .sorted(NEWEST_FIRST);
  }

  @Override
  public void close() {
    bucket.close();
  }

  @Override
  public String toString() {
    return "the storage as of " + time;
  }
}
