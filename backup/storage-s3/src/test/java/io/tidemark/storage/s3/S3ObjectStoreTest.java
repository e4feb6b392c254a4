package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.RejectionReason;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionResult;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStoreContract;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/**
 * Runs the contract against a MinIO process, which {@code bin/test} puts on the path. With {@code
 * -Dtidemark.externalS3=true}, it uses the server that the four standard AWS variables name.
 */
class S3ObjectStoreTest extends ObjectStoreContract {
  private static final TaskDescriptor TASK =
      new TaskDescriptor(
          new TaskName("payments"), new IncarnationId("first"), "test", 1, Optional.empty(), false);

  @TempDir private static Path directory;
  private static Process server;
  private static S3Settings settings;

  @BeforeAll
  static void createBucket() throws IOException {
    if (Boolean.getBoolean("tidemark.externalS3")) {
      settings = S3Settings.fromEnvironment(System.getenv());
    } else {
      startMinio();
    }
    try (S3Client client = S3Clients.createClient(settings)) {
      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .untilAsserted(() -> client.createBucket(request -> request.bucket("backups")));
      setSingleServerTag(client, "backups", "true");
    }
  }

  private static void startMinio() throws IOException {
    String address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    settings =
        new S3Settings(
            URI.create("http://" + address), "us-east-1", "tester", UUID.randomUUID().toString());
    var command =
        new ProcessBuilder(
            "minio", "server", "--quiet", "--address", address, directory.toString());
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                settings.accessKeyId(),
                "MINIO_ROOT_PASSWORD",
                settings.secretAccessKey(),
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    try {
      server =
          command.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    } catch (IOException e) {
      Assumptions.abort("minio is not installed: " + e.getMessage());
    }
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
    }
  }

  /** The prefix has characters that URLs and XML listings must escape. */
  @Override
  protected ObjectStore openStore() {
    return ObjectStores.open("s3://backups/a b+c%20&é/" + UUID.randomUUID(), settings);
  }

  /** S3 also refuses a request that a wrong clock has signed. */
  @Test
  void readsTheClockFromARefusal() {
    try (ObjectStore store = ObjectStores.open("s3://missing-" + UUID.randomUUID(), settings)) {
      assertThat(store.readTime("task/")).isPresent();
    }
  }

  @Test
  void earlierStateOfAnUnversionedBucketIsNotReportedAsDamage() {
    String url = "s3://backups/" + UUID.randomUUID();
    String name = "task/" + ObjectStores.CHECKPOINT_NAME;
    try (ObjectStore store = ObjectStores.open(url, settings);
        ObjectStore view =
            ObjectStores.open(ObjectStores.formatUrlAsOf(url, Instant.EPOCH), settings)) {
      store.putImmutable(name, new byte[1]);

      assertThatThrownBy(() -> view.getObject(name))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("needs a versioned bucket");
    }
  }

  @Test
  void earlierCheckpointIsReadableAfterARemovalWithoutVersioning() {
    var layout = new BackupLayout(TASK.name(), TASK.incarnation());
    String bucket = "suspended-" + UUID.randomUUID();
    try (S3Client client = S3Clients.createClient(settings);
        ObjectStore store = ObjectStores.open("s3://" + bucket, settings)) {
      client.createBucket(request -> request.bucket(bucket));
      setVersioning(client, bucket, BucketVersioningStatus.ENABLED);
      Checkpoint initial = new CheckpointStore(store, layout).createCheckpoint(TASK);
      Instant time = store.listObjects("").findFirst().orElseThrow().lastModified();
      setVersioning(client, bucket, BucketVersioningStatus.SUSPENDED);
      await().until(() -> Instant.now().isAfter(time.plusMillis(10)));
      new FinalCheckpoint(store, layout)
          .createCopy(CheckpointTransitions.closeCheckpoint(initial, initial));

      try (ObjectStore view =
          ObjectStores.open(ObjectStores.formatUrlAsOf("s3://" + bucket, time), settings)) {
        assertThat(new CheckpointStore(view, layout).readCheckpoint()).isEqualTo(initial);
      }
    }
  }

  @Test
  void probeRefusesAnUnversionedMinioUnlessItIsStatedToHaveOneServer() {
    Assumptions.assumeTrue(server != null, "an external server may enforce the condition");
    String bucket = "unprotected-" + UUID.randomUUID();
    try (S3Client client = S3Clients.createClient(settings);
        ObjectStore store = ObjectStores.open("s3://" + bucket, settings)) {
      client.createBucket(request -> request.bucket(bucket));
      assertRefused(store);
      assertThat(store.listObjects("")).isEmpty();

      setSingleServerTag(client, bucket, "true");
      assertThat(ConditionalWriteProbe.checkStorage(store, "task/")).isPresent();
      setSingleServerTag(client, bucket, "false");
      assertRefused(store);

      setVersioning(client, bucket, BucketVersioningStatus.ENABLED);
      assertThat(ConditionalWriteProbe.checkStorage(store, "task/")).isPresent();
      setVersioning(client, bucket, BucketVersioningStatus.SUSPENDED);
      assertRefused(store);
    }
  }

  private static void assertRefused(ObjectStore store) {
    assertThatThrownBy(() -> ConditionalWriteProbe.checkStorage(store, "task/"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("versioning", "tidemark-single-server=true");
  }

  private static void setSingleServerTag(S3Client client, String bucket, String value) {
    client.putBucketTagging(
        request ->
            request
                .bucket(bucket)
                .tagging(
                    tags ->
                        tags.tagSet(
                            tag -> tag.key(ConditionalWriteProbe.SINGLE_SERVER_TAG).value(value))));
  }

  private static void setVersioning(S3Client client, String bucket, BucketVersioningStatus status) {
    client.putBucketVersioning(
        request -> request.bucket(bucket).versioningConfiguration(config -> config.status(status)));
  }

  @Test
  void rejectedReplacementDoesNotFailTheNextOne() {
    try (ObjectStore store = openStore()) {
      store.putImmutable("a", new byte[1]);
      for (int index = 1; index <= 20; index++) {
        String etag = store.getObject("a").orElseThrow().etag();

        assertThat(store.replaceObject("a", new byte[index * 500], "0".repeat(32)))
            .isInstanceOf(WriteResult.Rejected.class);
        assertThat(store.replaceObject("a", new byte[index * 500], etag))
            .isInstanceOf(WriteResult.Accepted.class);
      }
    }
  }

  /**
   * Expected to fail: this MinIO ignores {@code If-Match} on a missing key, so a deposed owner's
   * delayed write creates a deleted checkpoint again.
   */
  @Test
  void knownIssueDelayedReplacementCreatesADeletedObject() {
    Assumptions.assumeTrue(server != null, "an external server may enforce the condition");
    try (ObjectStore store = openStore()) {
      store.putImmutable("a", new byte[1]);
      String etag = store.getObject("a").orElseThrow().etag();
      store.deleteObjects(List.of("a"));

      WriteResult result = store.replaceObject("a", new byte[2], etag);

      assertThatThrownBy(() -> assertThat(result).isInstanceOf(WriteResult.Rejected.class))
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("Accepted");
    }
  }

  @Test
  void removalSurvivesADelayedWriteToTheDeletedCheckpoint() {
    var layout = new BackupLayout(TASK.name(), TASK.incarnation());
    try (ObjectStore store = openStore()) {
      var checkpoints = new CheckpointStore(store, layout);
      Checkpoint initial = checkpoints.createCheckpoint(TASK);
      StoredObject delayed = store.getObject(layout.getCheckpointName()).orElseThrow();
      Checkpoint removed =
          checkpoints.updateCheckpoint(
              current -> CheckpointTransitions.closeCheckpoint(current, initial));
      new FinalCheckpoint(store, layout).createCopy(removed);

      store.deleteObjects(List.of(layout.getCheckpointName()));
      store.putImmutable(layout.getCheckpointName(), delayed.content());

      assertThat(checkpoints.readCheckpoint()).isEqualTo(removed);
      assertThat(
              new CheckpointStore(store, layout)
                  .applyTransition(
                      new Transition.Claim(TASK.incarnation(), new Owner("owner", 9), "test")))
          .isEqualTo(new TransitionResult.Rejected(RejectionReason.ILLEGAL_STATE, removed));
    }
  }

  @Test
  void probeWarnsExactlyIfAReplacementCreatesAMissingObject() {
    try (ObjectStore store = openStore()) {
      boolean isCreated =
          store.replaceObject("a", new byte[1], "1".repeat(32)) instanceof WriteResult.Accepted;

      assertThat(ConditionalWriteProbe.checkStorage(store, "task/").isPresent())
          .isEqualTo(isCreated);
    }
  }

  @Test
  void refusalIsNeverReportedAsMissingObject() {
    var wrongSecret =
        new S3Settings(
            settings.endpoint(), settings.region(), settings.accessKeyId(), "wrong-secret");
    for (ObjectStore store :
        List.of(
            ObjectStores.open("s3://no-such-bucket", settings),
            ObjectStores.open("s3://backups", wrongSecret))) {
      try (store) {
        assertThatThrownBy(() -> store.getObject("a")).isInstanceOf(StorageAccessException.class);
        assertThatThrownBy(() -> store.listDirectories(""))
            .isInstanceOf(StorageAccessException.class);
        assertThatThrownBy(() -> store.createObject("a", new byte[1]))
            .isInstanceOf(StorageAccessException.class);
      }
    }
  }
}
