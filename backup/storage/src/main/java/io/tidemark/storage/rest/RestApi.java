package io.tidemark.storage.rest;

import io.tidemark.api.UnavailableException;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The requests and responses of one service, for one bucket. A key is the whole name of an object
 * in that bucket. A method that parses a response throws {@link UnavailableException} if it is
 * malformed.
 */
public interface RestApi {
  /**
   * The request for one page of a listing. An empty string stands for an absent parameter.
   *
   * @param startKey the lowest key to list. The service may ignore it.
   */
  record ListQuery(String prefix, String startKey, String delimiter, String pageToken) {}

  /** The names are keys, and {@code nextPageToken} is empty on the last page. */
  record Page(List<ObjectSummary> objects, List<String> prefixes, String nextPageToken) {}

  /** Adds the credentials, just before {@code request} is sent. */
  RestRequest authorizeRequest(RestRequest request);

  RestRequest createRead(String key);

  /** The write requires {@code expectedEtag}, or without it that the object is missing. */
  RestRequest createWrite(String key, byte[] content, Optional<String> expectedEtag);

  RestRequest createDeletion(String key);

  RestRequest createListing(ListQuery query);

  String parseReadEtag(RestResponse response);

  /** Returns empty unless the write has succeeded, or its condition was false. */
  Optional<WriteResult> parseWrite(RestResponse response);

  Page parseListing(RestResponse response);

  /** Returns whether the bucket exists and the object does not. */
  boolean isObjectMissing(RestResponse response);

  /** Returns whether the service has refused a body that was damaged in transit. */
  boolean isChecksumMismatch(RestResponse response);

  String describeError(RestResponse response);

  /** See {@link io.tidemark.storage.ObjectStore#getMinWriteInterval}. */
  default Duration getMinWriteInterval() {
    return Duration.ZERO;
  }

  /** Returns requests about the existing object {@code key}, for {@link #checkSettings}. */
  default List<RestRequest> createSettingsReads(String key) {
    return List.of();
  }

  /** See {@link io.tidemark.storage.ObjectStore#checkSettings}. */
  default void checkSettings(RestResponse response) {}
}
