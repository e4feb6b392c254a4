package io.tidemark.storage.azure;

import com.google.common.hash.Hashing;
import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.WriteResult;
import io.tidemark.storage.rest.RestApi;
import io.tidemark.storage.rest.RestRequest;
import io.tidemark.storage.rest.RestResponse;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The REST interface of Azure Blob Storage, for the block blobs of one container. */
record BlobApi(AzureAccount account, String container) implements RestApi {
  /** The first version with {@code startFrom}. */
  private static final String API_VERSION = "2026-02-06";

  private static final String PAGE_SIZE = "1000";
  private static final Pattern MESSAGE = Pattern.compile("<Message>([^<\\n]*)");

  /** Other responses with status 409 or 412 report a lease or an immutability policy. */
  private static final Set<String> FALSE_CONDITION_CODES =
      Set.of("BlobAlreadyExists", "ConditionNotMet", "BlobNotFound");

  @Override
  public RestRequest authorizeRequest(RestRequest request) {
    return account.signer().apply(request);
  }

  RestRequest createRequest(
      String method, String key, Map<String, String> parameters, List<byte[]> bodyParts) {
    String path = key.isEmpty() ? "" : "/" + RestRequest.escapeText(key).replace("%2F", "/");
    String query = parameters.isEmpty() ? "" : "?" + RestRequest.formatQuery(parameters);
    return new RestRequest(
        method,
        URI.create(account.endpoint() + "/" + container + path + query),
        Map.of("x-ms-version", API_VERSION),
        bodyParts);
  }

  @Override
  public RestRequest createRead(String key) {
    return createRequest("GET", key, Map.of(), List.of());
  }

  @Override
  @SuppressWarnings("deprecation") // MD5 only detects damage in transit.
  public RestRequest createWrite(String key, byte[] content, Optional<String> expectedEtag) {
    byte[] digest = Hashing.md5().hashBytes(content).asBytes();
    return createRequest("PUT", key, Map.of(), List.of(content))
        .withHeader("x-ms-blob-type", "BlockBlob")
        .withHeader("content-md5", Base64.getEncoder().encodeToString(digest))
        .withHeader(
            expectedEtag.isPresent() ? "if-match" : "if-none-match", expectedEtag.orElse("*"));
  }

  @Override
  public RestRequest createDeletion(String key) {
    return createRequest("DELETE", key, Map.of(), List.of());
  }

  @Override
  public RestRequest createListing(ListQuery query) {
    return createRequest(
        "GET",
        "",
        Map.of(
            "restype",
            "container",
            "comp",
            "list",
            "maxresults",
            PAGE_SIZE,
            "prefix",
            query.prefix(),
            "delimiter",
            query.delimiter(),
            "marker",
            query.pageToken(),
            "startFrom",
            query.pageToken().isEmpty() ? query.startKey() : ""),
        List.of());
  }

  @Override
  public String parseReadEtag(RestResponse response) {
    return response.requireHeader("etag");
  }

  @Override
  public Optional<WriteResult> parseWrite(RestResponse response) {
    if (response.isSuccess()) {
      return Optional.of(new WriteResult.Accepted(response.requireHeader("etag")));
    }
    return FALSE_CONDITION_CODES.contains(getErrorCode(response))
        ? Optional.of(new WriteResult.Rejected())
        : Optional.empty();
  }

  @Override
  public Page parseListing(RestResponse response) {
    return BlobListing.parsePage(response.body());
  }

  @Override
  public boolean isObjectMissing(RestResponse response) {
    return getErrorCode(response).equals("BlobNotFound");
  }

  @Override
  public boolean isChecksumMismatch(RestResponse response) {
    return getErrorCode(response).equals("Md5Mismatch");
  }

  /** The rest of the body can quote the request. */
  @Override
  public String describeError(RestResponse response) {
    Matcher message = MESSAGE.matcher(response.getText());
    return getErrorCode(response) + (message.find() ? ": " + message.group(1) : "");
  }

  @Override
  public List<RestRequest> createSettingsReads(String key) {
    return List.of(
        createRequest("GET", key, Map.of("restype", "account", "comp", "properties"), List.of()),
        createRead(key));
  }

  @Override
  public void checkSettings(RestResponse response) {
    if (Boolean.parseBoolean(response.getHeader("x-ms-is-hns-enabled"))) {
      throw new InvalidInputException(BlobListing.HIERARCHICAL_NAMESPACE_MESSAGE);
    }
    if (!response.getHeader("x-ms-version-id").isEmpty()) {
      throw new InvalidInputException(
          "the Azure storage account has blob versioning. Each publish would add a version of the checkpoint, and Azure advises fewer than 1,000 of one blob; use an account without versioning");
    }
  }

  private static String getErrorCode(RestResponse response) {
    return response.getHeader("x-ms-error-code");
  }
}
