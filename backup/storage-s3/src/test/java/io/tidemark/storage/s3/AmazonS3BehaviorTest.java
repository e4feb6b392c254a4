package io.tidemark.storage.s3;

import static io.tidemark.storage.s3.MockS3Server.Response.ofError;
import static io.tidemark.storage.s3.MockS3Server.Response.ofSuccess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.UnavailableException;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.WriteResult;
import io.tidemark.storage.s3.MockS3Server.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The responses and requirements that Amazon S3 documents and that MinIO does not reproduce. */
class AmazonS3BehaviorTest {
  private static final byte[] CONTENT = "123456789".getBytes(UTF_8);

  @AutoClose private final MockS3Server server = new MockS3Server();
  @AutoClose private final ObjectStore store = server.openStore();

  AmazonS3BehaviorTest() throws IOException {}

  /** A bucket with Object Lock refuses a PUT without one. */
  @Test
  void uploadCarriesChecksum() {
    server.enqueueResponses(ofSuccess(""));
    store.putImmutable("a", CONTENT);
    assertThat(server.getRequests().getFirst().headers().getFirst("x-amz-checksum-crc32"))
        .isEqualTo("y/Q5Jg==");
  }

  @ParameterizedTest
  @CsvSource({"412, PreconditionFailed", "404, NoSuchKey"})
  void falseConditionRejectsWrite(int status, String errorCode) {
    server.enqueueResponses(ofError(status, errorCode));
    assertThat(store.replaceObject("a", CONTENT, "\"etag\"")).isEqualTo(new WriteResult.Rejected());
  }

  @ParameterizedTest
  @CsvSource({
    "409, ConditionalRequestConflict",
    "500, InternalError",
    "503, SlowDown",
    "400, RequestTimeout",
    "400, BadDigest",
    "400, ThrottlingException",
    "400, KMS.ThrottlingException",
    "403, RequestTimeTooSkewed",
    "200, InternalError"
  })
  void transientFailureOfWriteIsUnknownAndNotRetried(int status, String errorCode) {
    server.enqueueResponses(ofError(status, errorCode));
    assertThat(store.createObject("a", CONTENT)).isInstanceOf(WriteResult.Unknown.class);
    assertThat(server.getRequests()).hasSize(1);
  }

  /** Without {@code s3:ListBucket}, a missing object is also answered with AccessDenied. */
  @ParameterizedTest
  @CsvSource({
    "403, AccessDenied",
    "403, InvalidObjectState",
    "400, ExpiredToken",
    "404, NoSuchBucket"
  })
  void refusedReadIsNotMissingObject(int status, String errorCode) {
    server.enqueueResponses(ofError(status, errorCode));
    assertThatThrownBy(() -> store.getObject("a"))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContainingAll("s3://backups/prod/a", errorCode);
  }

  @Test
  void followsRedirectToRegionOfBucket() {
    server.enqueueResponses(
        new Response(
            301,
            Map.of("x-amz-bucket-region", "eu-west-1"),
            ofError(301, "PermanentRedirect").body()),
        ofSuccess("x"),
        ofSuccess(""));
    assertThat(store.getObject("a")).isPresent();
    store.putImmutable("b", CONTENT);
    assertThat(server.getRequests().subList(1, 3))
        .allSatisfy(request -> assertThat(request.getAuthorization()).contains("/eu-west-1/"));
  }

  @Test
  void retriesReadAfterClockSkewAndTruncatedBody() {
    server.enqueueResponses(
        ofError(403, "RequestTimeTooSkewed"),
        new Response(200, Map.of("Content-Length", "9"), "1234"),
        ofSuccess("123456789"));
    assertThat(store.getObject("a").orElseThrow().content()).isEqualTo(CONTENT);
  }

  @Test
  void rangedReadOutlastsThrottling() {
    enqueueRepeatedly(8, ofError(503, "SlowDown"));
    server.enqueueResponses(ofSuccess("123456789"));
    assertThat(store.getRange("a", 0, CONTENT.length)).contains(CONTENT);
  }

  /** The owner reads the checkpoint this way, and must report a failing publish promptly. */
  @Test
  void throttledReadOfWholeObjectFailsAfterSixAttempts() {
    enqueueRepeatedly(6, ofError(503, "SlowDown"));
    server.enqueueResponses(ofSuccess(""));
    assertThatThrownBy(() -> store.getObject("a")).isInstanceOf(UnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>prod/",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        ""
      })
  void incompleteResponseIsNotEndOfListing(String body) {
    server.enqueueResponses(
        createPage("<IsTruncated>true</IsTruncated>" + formatToken("first") + formatEntry("a")),
        createPage("<IsTruncated>true</IsTruncated>" + formatToken("second")),
        ofSuccess(body),
        createPage("<IsTruncated>false</IsTruncated>" + formatEntry("b")));
    assertThat(store.listObjects("").map(ObjectSummary::name)).containsExactly("a", "b");
    assertThat(server.getRequests().getLast().uri()).hasParameter("continuation-token", "second");
  }

  @ParameterizedTest
  @CsvSource({"'', b, a", "'', a, a", "a, a, b", "b, a, c"})
  void refusesPageThatIsOutOfOrder(String startAfter, String firstName, String secondName) {
    server.enqueueResponses(
        createPage(
            "<IsTruncated>false</IsTruncated>" + formatEntry(firstName) + formatEntry(secondName)));
    assertThatThrownBy(() -> store.listObjects("", startAfter).findFirst())
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("does not list objects in name order");
  }

  @Test
  void refusesPageThatStartsBeforeTheEndOfThePreviousOne() {
    server.enqueueResponses(
        createPage("<IsTruncated>true</IsTruncated>" + formatToken("first") + formatEntry("b")),
        createPage("<IsTruncated>false</IsTruncated>" + formatEntry("a")));
    assertThatThrownBy(() -> store.listObjects("").toList()).hasMessageContaining("a after b");
  }

  @Test
  void acceptsOrderOfUtf8BytesWhereUtf16Differs() {
    server.enqueueResponses(
        createPage(
            "<IsTruncated>false</IsTruncated>"
                + formatEntry("&#xFF21;")
                + formatEntry("&#x1F600;")));
    assertThat(store.listObjects("")).hasSize(2);
  }

  @Test
  void repeatsOnlyTheKeysThatWereNotDeleted() {
    server.enqueueResponses(createDeleteResult("SlowDown"), ofSuccess("<DeleteResult/>"));
    store.deleteObjects(List.of("a", "b"));
    assertThat(server.getRequests().getLast().body()).contains("prod/b").doesNotContain("prod/a");
  }

  @Test
  void retriesDeleteThatFailsInsideSuccessfulResponse() {
    server.enqueueResponses(
        ofError(200, "SlowDown"),
        createDeleteResult("InternalError"),
        createDeleteResult("SlowDown"),
        ofSuccess("<DeleteResult/>"));
    store.deleteObjects(List.of("a", "b"));
    assertThat(server.getRequests()).hasSize(4);
    assertThat(server.getRequests().getLast().body()).contains("prod/b");
  }

  @Test
  void deleteOutlastsThrottlingOfOneKey() {
    enqueueRepeatedly(8, createDeleteResult("SlowDown"));
    server.enqueueResponses(ofSuccess("<DeleteResult/>"));
    store.deleteObjects(List.of("a", "b"));
    assertThat(server.getRequests()).hasSize(9);
  }

  /** Ceph RGW rejects the quoted form that it has returned. */
  @Test
  void sendsEtagWithoutQuotes() {
    server.enqueueResponses(ofSuccess(""));
    assertThat(store.replaceObject("a", CONTENT, "\"old\""))
        .isInstanceOf(WriteResult.Accepted.class);
    assertThat(server.getRequests().getFirst().headers().get("If-Match")).containsExactly("old");
  }

  @Test
  void interruptedReadIsUnavailableAndKeepsTheFlag() {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> store.getRange("a", 0, 1)).isInstanceOf(UnavailableException.class);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void refusedDeleteNamesObject() {
    server.enqueueResponses(createDeleteResult("AccessDenied"));
    assertThatThrownBy(() -> store.deleteObjects(List.of("a", "b")))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContainingAll("s3://backups/prod/b", "AccessDenied");
  }

  private void enqueueRepeatedly(int count, Response response) {
    for (int index = 0; index < count; index++) {
      server.enqueueResponses(response);
    }
  }

  private static Response createPage(String elements) {
    return ofSuccess("<ListBucketResult>" + elements + "</ListBucketResult>");
  }

  private static String formatToken(String token) {
    return "<NextContinuationToken>" + token + "</NextContinuationToken>";
  }

  private static String formatEntry(String name) {
    return "<Contents><Key>prod/%s</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        .formatted(name);
  }

  private static Response createDeleteResult(String errorCode) {
    return ofSuccess(
        "<DeleteResult><Error><Key>prod/b</Key><Code>%s</Code><Message>%s</Message></Error></DeleteResult>"
            .formatted(errorCode, errorCode));
  }
}
