package io.tidemark.storage.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tidemark.storage.StorageRetries.BRIEF_RETRIES;
import static io.tidemark.storage.s3.S3Failures.BULK_RETRIES;
import static io.tidemark.storage.s3.S3Failures.hasErrorCode;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.io.ByteStreams;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ListingOrder;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageRetries;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadBucketRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;

/** Objects under a prefix of an S3 bucket. */
final class S3ObjectStore implements ObjectStore {
  private static final int MAX_KEYS_PER_DELETE = 1000;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** The error codes with which one key of a multi-object delete can fail temporarily. */
  private static final Set<String> TRANSIENT_DELETE_ERROR_CODES =
      Set.of("InternalError", "ServiceUnavailable", "SlowDown");

  /**
   * A wait for a pooled connection times out, and on a slow link a large read keeps its connection
   * for minutes. Further large reads therefore wait here, and leave connections to other requests.
   */
  private final Semaphore largeReadPermits =
      new Semaphore(ObjectStores.MAX_CONNECTIONS * 3 / 4, /* fair= */ true);

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private final CheckpointVersionLocks locks = new CheckpointVersionLocks();
  private final PendingReplacements replacements = new PendingReplacements();
  private final ExistenceChecks existenceChecks = new ExistenceChecks(Ticker.systemTicker());

  S3ObjectStore(S3Client client, String bucket, String prefix) {
    this.client = client;
    this.bucket = bucket;
    this.prefix = prefix;
  }

  @Override
  public String getUrl() {
    return "s3://" + bucket + "/" + prefix;
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    return getObject(name, null);
  }

  /** Reads version {@code versionId}, or the current one if that is null. */
  Optional<StoredObject> getObject(String name, @Nullable String versionId) {
    return download(
        name,
        GetObjectRequest.builder()
            .versionId(versionId)
            .overrideConfiguration(S3Timeouts.limitRead(0)),
        BRIEF_RETRIES);
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return getRange(name, null, offset, length);
  }

  Optional<byte[]> getRange(String name, @Nullable String versionId, long offset, int length) {
    checkArgument(offset >= 0 && length > 0, "invalid range: offset=%s, length=%s", offset, length);
    var request =
        GetObjectRequest.builder()
            .versionId(versionId)
            .range("bytes=" + offset + "-" + (offset + length - 1))
            .overrideConfiguration(S3Timeouts.limitRead(length));
    if (length <= S3Timeouts.MAX_SMALL_READ_BYTES) {
      return download(name, request, BULK_RETRIES).map(StoredObject::content);
    }
    try {
      largeReadPermits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting to read " + name, e);
    }
    try {
      return download(name, request, BULK_RETRIES).map(StoredObject::content);
    } finally {
      largeReadPermits.release();
    }
  }

  @Override
  public boolean containsObject(String name) {
    if (existenceChecks.confirmObject(prefix + name)) {
      return true;
    }
    var request =
        GetObjectRequest.builder()
            .range("bytes=0-0")
            .overrideConfiguration(
                S3Timeouts.limitRead(1).toBuilder()
                    .putExecutionAttribute(
                        SignedRequestTemplate.LISTENER, existenceChecks::setTemplate)
                    .build());
    return download(name, request, BULK_RETRIES).isPresent();
  }

  private Optional<StoredObject> download(
      String name, GetObjectRequest.Builder builder, RetryPolicy retries) {
    GetObjectRequest request = builder.bucket(bucket).key(prefix + name).build();
    return StorageRetries.retryRequest(
        retries, () -> sendRequest("read", name, () -> fetchObject(request)));
  }

  private Optional<StoredObject> fetchObject(GetObjectRequest request) {
    try {
      return Optional.of(
          client.getObject(
              request,
              (response, body) -> {
                locks.observeRead(request.key(), response);
                return new StoredObject(readBody(body, response.contentLength()), response.eTag());
              }));
    } catch (S3Exception e) {
      if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return Optional.of(new StoredObject(new byte[0], ""));
      }
      if (hasErrorCode(e, "NoSuchKey") || hasErrorCode(e, "NoSuchVersion")) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static byte[] readBody(InputStream body, @Nullable Long contentLength)
      throws IOException {
    if (contentLength == null) {
      return body.readAllBytes();
    }
    byte[] content = new byte[Math.toIntExact(contentLength)];
    ByteStreams.readFully(body, content);
    return content;
  }

  @Override
  public boolean mayReplaceMissingObjects() {
    return true;
  }

  @Override
  public boolean mayLoseReplacedObject(String name) {
    var protection = new OverwriteProtection(client, bucket);
    return !StorageRetries.retryRequest(
        BRIEF_RETRIES,
        () -> sendRequest("inspect", name, () -> protection.isProtected(prefix + name)));
  }

  /** A refusal has a date too, also that of a request which was signed with a wrong clock. */
  @Override
  public Optional<Instant> readTime(String directory) {
    var request =
        HeadBucketRequest.builder()
            .bucket(bucket)
            .overrideConfiguration(S3Timeouts.limitRead(0))
            .build();
    return sendRequest(
        "read the time of",
        directory,
        () -> {
          SdkHttpResponse response;
          try {
            response = client.headBucket(request).sdkHttpResponse();
          } catch (S3Exception e) {
            response = e.awsErrorDetails().sdkHttpResponse();
            if (response.firstMatchingHeader("Date").isEmpty()) {
              throw e;
            }
          }
          return response.firstMatchingHeader("Date").map(DateUtils::parseRfc1123Date);
        });
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return upload(
        name,
        content,
        PutObjectRequest.builder()
            .ifNoneMatch("*")
            .overrideConfiguration(S3Timeouts.limitWrite(content.length)));
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    // Ceph RGW rejects every quoted ETag. Amazon S3 and MinIO accept both forms.
    String unquotedEtag = CharMatcher.is('"').trimFrom(expectedEtag);
    try {
      return replacements.sendRequest(
          "the write of s3://%s/%s%s".formatted(bucket, prefix, name),
          S3Timeouts.computeReplacementTimeout(content.length),
          () -> upload(name, content, PutObjectRequest.builder().ifMatch(unquotedEtag)));
    } catch (UnavailableException e) {
      return new WriteResult.Unknown(e);
    }
  }

  private WriteResult upload(String name, byte[] content, PutObjectRequest.Builder request) {
    request.bucket(bucket).key(prefix + name);
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    try {
      return locks.sendWrite(
          request.build(), put -> sendRequest("write", name, () -> putObject(put, body)));
    } catch (UnavailableException e) {
      return new WriteResult.Unknown(e);
    }
  }

  private WriteResult putObject(PutObjectRequest request, RequestBody body) {
    try {
      PutObjectResponse response = client.putObject(request, body);
      String etag = requireField("ETag", response.eTag());
      locks.observeWrite(request, response);
      return new WriteResult.Accepted(etag);
    } catch (S3Exception e) {
      if (e.statusCode() == PRECONDITION_FAILED || hasErrorCode(e, "NoSuchKey")) {
        return new WriteResult.Rejected();
      }
      throw e;
    }
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    var request = ListObjectsV2Request.builder();
    if (startAfter.compareTo(directory) > 0) {
      request.startAfter(prefix + startAfter);
    }
    var order = new ListingOrder(getUrl(), startAfter);
    return listPages(directory, request)
        .flatMap(
            page -> {
              List<ObjectSummary> objects =
                  page.contents().stream()
                      // Directory markers made by copy tools.
                      .filter(object -> !object.key().endsWith("/"))
                      .map(
                          object ->
                              new ObjectSummary(
                                  toName(object.key()), object.size(), object.lastModified()))
                      .toList();
              order.checkPage(objects);
              return objects.stream();
            });
  }

  @Override
  public List<String> listDirectories(String directory) {
    int nameStart = prefix.length() + directory.length();
    return listPages(directory, ListObjectsV2Request.builder().delimiter("/"))
        .flatMap(page -> page.commonPrefixes().stream())
        .map(common -> common.prefix().substring(nameStart, common.prefix().length() - 1))
        .toList();
  }

  String toName(String key) {
    return key.substring(prefix.length());
  }

  private Stream<ListObjectsV2Response> listPages(
      String directory, ListObjectsV2Request.Builder request) {
    request
        .bucket(bucket)
        .prefix(prefix + directory)
        .overrideConfiguration(S3Timeouts.limitRead(0));
    return streamPages(
        directory,
        () -> {
          ListObjectsV2Response page = client.listObjectsV2(request.build());
          if (requireField("IsTruncated", page.isTruncated())) {
            request.continuationToken(
                requireField("NextContinuationToken", page.nextContinuationToken()));
          }
          return page;
        },
        ListObjectsV2Response::isTruncated);
  }

  /** Lists the versions and delete markers of the names that start with {@code namePrefix}. */
  Stream<ListObjectVersionsResponse> listVersionPages(
      String namePrefix, String startAfter, ListObjectVersionsRequest.Builder request) {
    request
        .bucket(bucket)
        .prefix(prefix + namePrefix)
        .keyMarker(startAfter.compareTo(namePrefix) > 0 ? prefix + startAfter : null)
        .overrideConfiguration(S3Timeouts.limitRead(0));
    return streamPages(
        namePrefix,
        () -> {
          ListObjectVersionsResponse page = client.listObjectVersions(request.build());
          if (requireField("IsTruncated", page.isTruncated())) {
            request
                .keyMarker(requireField("NextKeyMarker", page.nextKeyMarker()))
                .versionIdMarker(Strings.emptyToNull(page.nextVersionIdMarker()));
          }
          return page;
        },
        ListObjectVersionsResponse::isTruncated);
  }

  /** Retries each page separately. A page may be short or empty without being the last. */
  private <T> Stream<T> streamPages(
      String directory, Supplier<T> fetchNextPage, Predicate<T> isTruncated) {
    return Streams.stream(
        new AbstractIterator<T>() {
          private boolean hasNextPage = true;

          @Override
          protected @Nullable T computeNext() {
            if (!hasNextPage) {
              return endOfData();
            }
            T page =
                StorageRetries.retryRequest(
                    BULK_RETRIES, () -> sendRequest("list", directory, fetchNextPage));
            hasNextPage = isTruncated.test(page);
            return page;
          }
        });
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    for (List<String> batch : Iterables.partition(names, MAX_KEYS_PER_DELETE)) {
      // In a versioned bucket, each repetition of a key would add a delete marker.
      Set<String> remainingKeys = new LinkedHashSet<>(Lists.transform(batch, prefix::concat));
      StorageRetries.retryRequest(BULK_RETRIES, () -> deleteKeys(remainingKeys));
    }
  }

  /** Sends one request, and removes the keys that it has deleted from {@code remainingKeys}. */
  private DeleteObjectsResponse deleteKeys(Set<String> remainingKeys) {
    List<ObjectIdentifier> objects =
        remainingKeys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    var request =
        DeleteObjectsRequest.builder()
            .bucket(bucket)
            .delete(delete -> delete.objects(objects).quiet(true))
            .build();
    DeleteObjectsResponse response =
        sendRequest(
            "delete", toName(objects.getFirst().key()), () -> client.deleteObjects(request));
    // A successful response lists the keys that were not deleted.
    if (response.errors().isEmpty()) {
      return response;
    }
    Set<String> failedKeys = response.errors().stream().map(S3Error::key).collect(toSet());
    if (remainingKeys.containsAll(failedKeys)) {
      remainingKeys.retainAll(failedKeys);
    }
    S3Error error = response.errors().getFirst();
    String message = "cannot delete s3://%s/%s: %s".formatted(bucket, error.key(), error.message());
    throw TRANSIENT_DELETE_ERROR_CODES.contains(error.code())
        ? new UnavailableException(message, toException(error))
        : new StorageAccessException(message, null);
  }

  /** The retry policy recognizes throttling by the cause of a failure. */
  private static AwsServiceException toException(S3Error error) {
    return S3Exception.builder()
        .awsErrorDetails(
            AwsErrorDetails.builder().errorCode(error.code()).errorMessage(error.message()).build())
        .build();
  }

  private <T> T sendRequest(String operation, String name, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException | IllegalStateException e) {
      // The SDK throws IllegalStateException when a credential_process fails.
      throw S3Failures.translateFailure(
          "cannot %s s3://%s/%s%s: %s".formatted(operation, bucket, prefix, name, e.getMessage()),
          e);
    }
  }

  /** The SDK accepts a response with status 200 even if it is empty or its body is an error. */
  private static <T> T requireField(String fieldName, @Nullable T value) {
    if (value == null) {
      throw SdkClientException.create("the response has no " + fieldName);
    }
    return value;
  }

  @Override
  public void close() {
    existenceChecks.close();
    replacements.closeAfterRequests(client::close);
  }
}
