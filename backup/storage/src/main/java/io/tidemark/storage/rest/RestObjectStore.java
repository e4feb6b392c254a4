package io.tidemark.storage.rest;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tidemark.storage.StorageRetries.BRIEF_RETRIES;
import static io.tidemark.storage.StorageRetries.retryRequest;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ListingOrder;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageRetries;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import io.tidemark.storage.rest.RestApi.ListQuery;
import io.tidemark.storage.rest.RestApi.Page;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Objects under a prefix of a bucket whose service has a {@link RestApi}. */
public final class RestObjectStore implements ObjectStore {
  private static final int PARTIAL_CONTENT = 206;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Set<Integer> THROTTLING_STATUS_CODES = Set.of(TOO_MANY_REQUESTS, 503);
  private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(408, 499, 500, 502, 504);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  /** An upload seems idle while socket buffers drain, so its timeout grows at this rate. */
  private static final int BYTES_PER_MILLISECOND = 500;

  private static final int ATTEMPTS_PER_WRITE_INTERVAL = 12;
  private static final int MAX_CONCURRENT_DELETIONS = 32;
  private static final int MAX_PENDING_DELETIONS = 1000;
  private static final int MAX_ERROR_LENGTH = 500;

  private static final RetryPolicy BULK_RETRIES =
      StorageRetries.createBulkPolicy(ThrottlingException.class::isInstance);

  private final RestApi api;
  private final Bucket location;

  /**
   * A replacement that came too soon after another write of its name was not applied. It is sent
   * again often enough to fall between two paced writes of another process.
   */
  private final RetryPolicy replacementRetries;

  private static final class ThrottlingException extends UnavailableException {
    private final int statusCode;

    ThrottlingException(String message, int statusCode) {
      super(message);
      this.statusCode = statusCode;
    }
  }

  public RestObjectStore(RestApi api, Bucket location) {
    this.api = api;
    this.location = location;
    Duration interval = api.getMinWriteInterval();
    replacementRetries =
        RetryPolicy.ofFixedDelay(interval.dividedBy(ATTEMPTS_PER_WRITE_INTERVAL))
            .withMaxAttempts(2L * ATTEMPTS_PER_WRITE_INTERVAL)
            .withCondition(
                (failure, _) ->
                    interval.isPositive()
                        && failure instanceof ThrottlingException throttling
                        && throttling.statusCode == TOO_MANY_REQUESTS);
  }

  @Override
  public String getUrl() {
    return "%s://%s/%s".formatted(location.scheme(), location.bucket(), location.prefix());
  }

  @Override
  public Duration getMinWriteInterval() {
    return api.getMinWriteInterval();
  }

  @Override
  public void checkSettings(String name) {
    for (RestRequest request : api.createSettingsReads(toKey(name))) {
      api.checkSettings(
          retryRequest(
              BRIEF_RETRIES, () -> sendRequest("inspect", name, request, this::requireSuccess)));
    }
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    return retryRequest(
        BRIEF_RETRIES,
        () -> sendRequest("read", name, api.createRead(toKey(name)), this::parseObject));
  }

  private Optional<StoredObject> parseObject(RestResponse response) {
    return api.isObjectMissing(response)
        ? Optional.empty()
        : Optional.of(
            new StoredObject(requireSuccess(response).body(), api.parseReadEtag(response)));
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    checkArgument(offset >= 0 && length > 0, "invalid range: offset=%s, length=%s", offset, length);
    RestRequest request =
        api.createRead(toKey(name))
            .withHeader("range", "bytes=" + offset + "-" + (offset + length - 1));
    return retryRequest(
        BULK_RETRIES,
        () -> sendRequest("read", name, request, response -> parseRange(response, offset, length)));
  }

  private Optional<byte[]> parseRange(RestResponse response, long offset, int length) {
    if (api.isObjectMissing(response)) {
      return Optional.empty();
    }
    if (response.statusCode() == RANGE_NOT_SATISFIABLE) {
      return Optional.of(new byte[0]);
    }
    byte[] content = requireSuccess(response).body();
    if (content.length > length || (offset > 0 && response.statusCode() != PARTIAL_CONTENT)) {
      throw new StorageAccessException("the response ignores the requested range", null);
    }
    return Optional.of(content);
  }

  /** A refusal has a date too. */
  @Override
  public Optional<Instant> readTime(String directory) {
    return sendRequest(
        "read the time of",
        directory,
        api.createRead(toKey(directory + "clock")),
        response ->
            Optional.of(
                DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                    response.requireHeader("date"), Instant::from)));
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return writeObject(name, content, Optional.empty(), replacementRetries.withMaxAttempts(1));
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    return writeObject(name, content, Optional.of(expectedEtag), replacementRetries);
  }

  private WriteResult writeObject(
      String name, byte[] content, Optional<String> expectedEtag, RetryPolicy retries) {
    RestRequest request = api.createWrite(toKey(name), content, expectedEtag);
    Function<RestResponse, WriteResult> parser =
        response -> api.parseWrite(response).orElseThrow(() -> createFailure(response));
    try {
      return retryRequest(retries, () -> sendRequest("write", name, request, parser));
    } catch (UnavailableException e) {
      return new WriteResult.Unknown(e);
    }
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    var order = new ListingOrder(getUrl(), "");
    return listPages(directory, startAfter.compareTo(directory) > 0 ? toKey(startAfter) : "", "")
        .flatMap(
            page -> {
              List<ObjectSummary> objects =
                  page.objects().stream()
                      // Directory markers made by copy tools.
                      .filter(object -> !object.name().endsWith("/"))
                      .map(
                          object ->
                              new ObjectSummary(
                                  object.name().substring(location.prefix().length()),
                                  object.sizeBytes(),
                                  object.lastModified()))
                      .toList();
              order.checkPage(objects);
              return objects.stream();
            })
        .filter(object -> ListingOrder.compareNames(object.name(), startAfter) > 0);
  }

  @Override
  public List<String> listDirectories(String directory) {
    int nameStart = toKey(directory).length();
    return listPages(directory, "", "/")
        .flatMap(page -> page.prefixes().stream())
        .map(prefix -> prefix.substring(nameStart, prefix.length() - 1))
        .distinct()
        .toList();
  }

  /** Retries each page separately. A page may be short or empty without being the last. */
  private Stream<Page> listPages(String directory, String startKey, String delimiter) {
    return Streams.stream(
        new AbstractIterator<Page>() {
          private @Nullable String pageToken = "";

          @Override
          protected @Nullable Page computeNext() {
            if (pageToken == null) {
              return endOfData();
            }
            RestRequest request =
                api.createListing(new ListQuery(toKey(directory), startKey, delimiter, pageToken));
            Function<RestResponse, Page> parser =
                response -> api.parseListing(requireSuccess(response));
            Page page =
                retryRequest(BULK_RETRIES, () -> sendRequest("list", directory, request, parser));
            pageToken = page.nextPageToken().isEmpty() ? null : page.nextPageToken();
            return page;
          }
        });
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    for (List<String> batch : Iterables.partition(names, MAX_PENDING_DELETIONS)) {
      ConcurrentCalls.runAll(batch, MAX_CONCURRENT_DELETIONS, this::deleteObject);
    }
  }

  private void deleteObject(String name) {
    RestRequest request = api.createDeletion(toKey(name));
    Function<RestResponse, RestResponse> parser =
        response -> api.isObjectMissing(response) ? response : requireSuccess(response);
    retryRequest(BULK_RETRIES, () -> sendRequest("delete", name, request, parser));
  }

  private String toKey(String name) {
    return location.prefix() + name;
  }

  /** Makes one attempt, and adds the object's URL to the message of its failure. */
  private <T> T sendRequest(
      String operation, String name, RestRequest request, Function<RestResponse, T> parser) {
    Duration timeout =
        request.bodyParts().isEmpty()
            ? READ_TIMEOUT
            : WRITE_TIMEOUT.plusMillis(request.getBodySize() / BYTES_PER_MILLISECOND);
    try {
      return parser.apply(RestExchange.sendRequest(api.authorizeRequest(request), timeout));
    } catch (UnavailableException | StorageAccessException e) {
      String message = "cannot %s %s%s: %s".formatted(operation, getUrl(), name, e.getMessage());
      throw switch (e) {
        case ThrottlingException cause -> new ThrottlingException(message, cause.statusCode);
        case UnavailableException _ -> new UnavailableException(message, e);
        default -> new StorageAccessException(message, e);
      };
    }
  }

  private RestResponse requireSuccess(RestResponse response) {
    if (!response.isSuccess()) {
      throw createFailure(response);
    }
    return response;
  }

  private TidemarkException createFailure(RestResponse response) {
    int statusCode = response.statusCode();
    String detail = CharMatcher.whitespace().trimAndCollapseFrom(api.describeError(response), ' ');
    String message =
        "status " + statusCode + ": " + Ascii.truncate(detail, MAX_ERROR_LENGTH, "...");
    if (THROTTLING_STATUS_CODES.contains(statusCode)) {
      return new ThrottlingException(message, statusCode);
    }
    return TRANSIENT_STATUS_CODES.contains(statusCode) || api.isChecksumMismatch(response)
        ? new UnavailableException(message)
        : new StorageAccessException(message, null);
  }
}
