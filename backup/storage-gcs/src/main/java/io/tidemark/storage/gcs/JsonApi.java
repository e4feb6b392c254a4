package io.tidemark.storage.gcs;

import static com.google.common.base.Preconditions.checkArgument;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.WriteResult;
import io.tidemark.storage.rest.RestApi;
import io.tidemark.storage.rest.RestRequest;
import io.tidemark.storage.rest.RestResponse;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The JSON API of Google Cloud Storage, for one bucket. An object's ETag is its generation. */
record JsonApi(GcsService service, String bucket) implements RestApi {
  /** The service permits one write a second to a name. The rest lets another writer in. */
  private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(1100);

  private static final String LISTING_FIELDS =
      "kind,nextPageToken,prefixes,items(name,size,timeCreated)";

  @Override
  public RestRequest authorizeRequest(RestRequest request) {
    return service.signer().apply(request);
  }

  @Override
  public Duration getMinWriteInterval() {
    return MIN_WRITE_INTERVAL;
  }

  private RestRequest createRequest(String method, String suffix) {
    URI uri = URI.create(service.endpoint() + "/storage/v1/b/" + bucket + "/o" + suffix);
    return new RestRequest(method, uri, Map.of(), List.of());
  }

  @Override
  public RestRequest createRead(String key) {
    return createRequest("GET", "/" + RestRequest.escapeText(key) + "?alt=media");
  }

  /** Without {@code no-store}, a cache could serve an earlier version of a public object. */
  @Override
  public RestRequest createWrite(String key, byte[] content, Optional<String> expectedEtag) {
    // Generation 0 would turn a replacement into a creation.
    expectedEtag.ifPresent(
        etag -> checkArgument(etag.matches("[1-9]\\d*"), "invalid generation: %s", etag));
    var checksum = new CRC32C();
    checksum.update(content);
    String metadata =
        Json.MAPPER
            .createObjectNode()
            .put("name", key)
            .put("cacheControl", "no-store")
            .put(
                "crc32c",
                Base64.getEncoder().encodeToString(Ints.toByteArray((int) checksum.getValue())))
            .toString();
    String boundary = UUID.randomUUID().toString();
    String head =
        String.join(
            "\r\n",
            "--" + boundary,
            "Content-Type: application/json; charset=UTF-8",
            "",
            metadata,
            "--" + boundary,
            "Content-Type: application/octet-stream",
            "",
            "");
    return new RestRequest(
        "POST",
        URI.create(
            "%s/upload/storage/v1/b/%s/o?uploadType=multipart&ifGenerationMatch=%s"
                .formatted(service.endpoint(), bucket, expectedEtag.orElse("0"))),
        Map.of("content-type", "multipart/related; boundary=" + boundary),
        List.of(head.getBytes(UTF_8), content, ("\r\n--" + boundary + "--\r\n").getBytes(UTF_8)));
  }

  @Override
  public RestRequest createDeletion(String key) {
    return createRequest("DELETE", "/" + RestRequest.escapeText(key));
  }

  @Override
  public RestRequest createListing(ListQuery query) {
    return createRequest(
        "GET",
        "?"
            + RestRequest.formatQuery(
                Map.of(
                    "fields", LISTING_FIELDS,
                    "prefix", query.prefix(),
                    "startOffset", query.startKey(),
                    "delimiter", query.delimiter(),
                    "pageToken", query.pageToken())));
  }

  @Override
  public String parseReadEtag(RestResponse response) {
    return response.requireHeader("x-goog-generation");
  }

  @Override
  public Optional<WriteResult> parseWrite(RestResponse response) {
    if (response.isSuccess()) {
      return Optional.of(
          parseJson(
              response,
              object -> new WriteResult.Accepted(object.required("generation").asString())));
    }
    return response.statusCode() == HTTP_PRECON_FAILED
        ? Optional.of(new WriteResult.Rejected())
        : Optional.empty();
  }

  @Override
  public Page parseListing(RestResponse response) {
    return parseJson(
        response,
        page -> {
          // An empty page has no other field, so only this tells it from another document.
          if (!page.required("kind").asString().equals("storage#objects")) {
            throw new UnavailableException("the response is not a listing");
          }
          return new Page(
              page.path("items").valueStream().map(JsonApi::parseObject).toList(),
              page.path("prefixes").valueStream().map(JsonNode::asString).toList(),
              page.path("nextPageToken").asString(""));
        });
  }

  /** A change of metadata or of the storage class changes {@code updated}, but not this time. */
  private static ObjectSummary parseObject(JsonNode object) {
    return new ObjectSummary(
        object.required("name").asString(),
        object.required("size").asLong(),
        Instant.parse(object.required("timeCreated").asString()));
  }

  private static <T> T parseJson(RestResponse response, Function<JsonNode, T> parser) {
    try {
      return parser.apply(Json.MAPPER.readTree(response.body()));
    } catch (JacksonException | DateTimeParseException e) {
      throw new UnavailableException("the response is malformed: " + e.getMessage(), e);
    }
  }

  /** A missing bucket has the same status and reason, and differs only in this text. */
  @Override
  public boolean isObjectMissing(RestResponse response) {
    return response.statusCode() == HTTP_NOT_FOUND
        && describeError(response).startsWith("No such object");
  }

  @Override
  public boolean isChecksumMismatch(RestResponse response) {
    return response.statusCode() == HTTP_BAD_REQUEST && describeError(response).contains("CRC32C");
  }

  /** The error of a download is plain text. */
  @Override
  public String describeError(RestResponse response) {
    try {
      return Json.MAPPER.readTree(response.body()).at("/error/message").asString("");
    } catch (JacksonException _) {
      return response.getText();
    }
  }
}
