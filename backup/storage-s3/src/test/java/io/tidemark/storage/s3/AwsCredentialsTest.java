package io.tidemark.storage.s3;

import static io.tidemark.storage.s3.MockS3Server.Response.ofSuccess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The standard sources of credentials. The SDK reads them from the environment, so each test starts
 * a JVM whose environment names only the test's files and server, and that resolves no host name.
 */
class AwsCredentialsTest {
  private static final String ROLE_ARN = "arn:aws:iam::123456789012:role/backup";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final MockS3Server server = new MockS3Server();
  @TempDir private Path directory;
  private Process uploader;

  /** Uploads an object for each line of its input, and prints the type of the outcome. */
  static final class UploaderProgram {
    private UploaderProgram() {}

    public static void main(String[] arguments) {
      try (ObjectStore store = ObjectStores.open(arguments[0])) {
        while (IO.readln() != null) {
          IO.println(store.createObject("a", new byte[1]).getClass().getSimpleName());
        }
      }
    }
  }

  AwsCredentialsTest() throws IOException {}

  @AfterEach
  void stopUploader() throws InterruptedException {
    uploader.destroyForcibly().waitFor();
  }

  @Test
  void assumesRoleWithWebIdentityToken() throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "test-token");
    startUploader(
        Map.of("AWS_ROLE_ARN", ROLE_ARN, "AWS_WEB_IDENTITY_TOKEN_FILE", tokenFile.toString()));
    server.enqueueResponses(
        ofSuccess(
            """
            <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
              <AccessKeyId>ROLE</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
              <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
            </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
            """));
    assertThat(uploadObject()).isEqualTo("Accepted");
    assertThat(getLastAuthorization()).contains("Credential=ROLE/");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reloadsRotatedCredentialsFile(boolean hasOlderModificationTime) throws IOException {
    String profile = "[default]\naws_secret_access_key = secret\naws_access_key_id = ";
    Files.writeString(directory.resolve("credentials"), profile + "OLD");
    startUploader(Map.of());
    assertThat(uploadObject()).isEqualTo("Accepted");
    assertThat(getLastAuthorization()).contains("Credential=OLD/");

    Path replacement = Files.writeString(directory.resolve("replacement"), profile + "NEW");
    if (hasOlderModificationTime) {
      Files.setLastModifiedTime(replacement, FileTime.from(Instant.EPOCH));
    }
    Files.move(replacement, directory.resolve("credentials"), StandardCopyOption.ATOMIC_MOVE);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(uploadObject()).isEqualTo("Accepted");
              assertThat(getLastAuthorization()).contains("Credential=NEW/");
            });
  }

  @Test
  void failedRefreshOfProcessCredentialsIsTransient() throws IOException {
    Path outputFile =
        Files.writeString(
            directory.resolve("output.json"),
            """
            {"Version": 1, "AccessKeyId": "PROCESS", "SecretAccessKey": "secret", "Expiration": "%s"}
            """
                .formatted(Instant.now()));
    Files.writeString(
        directory.resolve("config"), "[default]\ncredential_process = /bin/cat " + outputFile);
    startUploader(Map.of());
    assertThat(uploadObject()).isEqualTo("Accepted");

    Files.delete(outputFile);
    await().atMost(TIMEOUT).until(() -> uploadObject().equals("Unknown"));
  }

  @Test
  void uploadCarriesMd5IfTheDefaultChecksumIsOff() throws IOException {
    writeCredentials();
    startUploader(Map.of("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required"));
    assertThat(uploadObject()).isEqualTo("Accepted");
    Headers headers = server.getRequests().getLast().headers();
    assertThat(headers.getFirst("Content-MD5")).isEqualTo("k7iFrf4NoInN9jSQT9WfcQ==");
    assertThat(headers.getFirst("x-amz-checksum-crc32")).isNull();
  }

  @Test
  void uploadCarriesTheSignedHeadersOfTheProfile() throws IOException {
    writeCredentials();
    Files.writeString(
        directory.resolve("config"),
        """
        [default]
        tidemark_expected_bucket_owner = 123456789012
        tidemark_storage_class = INTELLIGENT_TIERING
        tidemark_server_side_encryption = aws:kms
        tidemark_sse_kms_key_id = alias/backup
        """);
    startUploader(Map.of());
    assertThat(uploadObject()).isEqualTo("Accepted");
    Map.of(
            "x-amz-expected-bucket-owner", "123456789012",
            "x-amz-storage-class", "INTELLIGENT_TIERING",
            "x-amz-server-side-encryption", "aws:kms",
            "x-amz-server-side-encryption-aws-kms-key-id", "alias/backup")
        .forEach(
            (name, value) -> {
              assertThat(server.getRequests().getLast().headers().get(name)).containsExactly(value);
              assertThat(getLastAuthorization()).contains(name);
            });
  }

  @Test
  void profileInTheUrlReplacesTheEnvironmentAndIsReloaded() throws IOException {
    Files.writeString(
        directory.resolve("config"),
        "[profile eu]\nregion = eu-west-1\nendpoint_url = " + server.getEndpoint());
    String profile = "[eu]\naws_secret_access_key = secret\naws_access_key_id = ";
    Files.writeString(directory.resolve("credentials"), profile + "OLD");
    try (var otherServer = new MockS3Server()) {
      startUploader(
          "s3://backups?profile=eu",
          Map.of(
              "AWS_ENDPOINT_URL", otherServer.getEndpoint().toString(),
              "AWS_ACCESS_KEY_ID", "ENVIRONMENT",
              "AWS_SECRET_ACCESS_KEY", "secret"));
      assertThat(uploadObject()).isEqualTo("Accepted");
      assertThat(getLastAuthorization()).contains("Credential=OLD/", "/eu-west-1/");
      assertThat(otherServer.getRequests()).isEmpty();
    }

    Path replacement = Files.writeString(directory.resolve("replacement"), profile + "NEW");
    Files.move(replacement, directory.resolve("credentials"), StandardCopyOption.ATOMIC_MOVE);
    await()
        .atMost(TIMEOUT)
        .until(() -> uploadObject().equals("Accepted") && getLastAuthorization().contains("=NEW/"));
  }

  private void writeCredentials() throws IOException {
    Files.writeString(
        directory.resolve("credentials"),
        "[default]\naws_secret_access_key = secret\naws_access_key_id = tester");
  }

  private void startUploader(Map<String, String> variables) throws IOException {
    startUploader("s3://backups", variables);
  }

  private void startUploader(String url, Map<String, String> variables) throws IOException {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
            "-Duser.home=" + directory,
            "--class-path=" + System.getProperty("java.class.path"),
            UploaderProgram.class.getName(),
            url);
    Map<String, String> environment = command.environment();
    environment.clear();
    environment.put("AWS_ENDPOINT_URL", server.getEndpoint().toString());
    environment.put("AWS_REGION", "us-east-1");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.put("AWS_CONFIG_FILE", directory.resolve("config").toString());
    environment.put("AWS_SHARED_CREDENTIALS_FILE", directory.resolve("credentials").toString());
    environment.putAll(variables);
    uploader = command.redirectError(directory.resolve("stderr").toFile()).start();
  }

  private String uploadObject() throws IOException {
    server.enqueueResponses(ofSuccess(""));
    uploader.outputWriter(UTF_8).append('\n').flush();
    String outcome = uploader.inputReader(UTF_8).readLine();
    assertThat(outcome).as(Files.readString(directory.resolve("stderr"))).isNotNull();
    return outcome;
  }

  private String getLastAuthorization() {
    return server.getRequests().getLast().getAuthorization();
  }
}
