package io.tidemark.launcher.process;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.text.Addresses;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.s3.S3Clients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Tag;

/** The object store of a launched cluster. */
public final class Minio {
  private static final Logger logger = LoggerFactory.getLogger(Minio.class);
  private static final String PROGRAM = "minio";
  private static final String BUCKET = "tidemark";

  static final String STORAGE_URL = "s3://" + BUCKET + "/backup";

  private Minio() {}

  public static boolean isInstalled() {
    return Programs.isInstalled(PROGRAM);
  }

  public static void checkInstalled() {
    if (!isInstalled()) {
      throw new TidemarkException(
          "minio is not on PATH; install it (conda-forge package minio-server) or pass --no-object-store");
    }
  }

  /**
   * Creates the bucket if it is absent, and makes it fit for a task, or throws {@link
   * UnavailableException}.
   */
  public static void createBucket(ClusterPlan plan) {
    try (S3Client client = S3Clients.createClient(S3Settings.fromEnvironment(plan.environment()))) {
      try {
        client.createBucket(request -> request.bucket(BUCKET));
      } catch (BucketAlreadyOwnedByYouException _) {
        // An earlier start or another machine created it.
      }
      if (plan.listProcesses(ProcessRole.OBJECT_STORE).stream().anyMatch(Minio::isDistributed)) {
        MinioVersioning.enableVersioning(client, BUCKET);
      } else {
        setSingleServerTag(client);
      }
    } catch (SdkException e) {
      throw new UnavailableException(
          "cannot create bucket %s: %s".formatted(BUCKET, e.getMessage()), e);
    }
  }

  /** Keeps the operator's other tags. */
  private static void setSingleServerTag(S3Client client) {
    List<Tag> tags = new ArrayList<>();
    try {
      tags.addAll(client.getBucketTagging(request -> request.bucket(BUCKET)).tagSet());
    } catch (S3Exception e) {
      if (e.statusCode() != HttpStatusCode.NOT_FOUND) {
        throw e;
      }
    }
    tags.removeIf(tag -> tag.key().equals(ConditionalWriteProbe.SINGLE_SERVER_TAG));
    tags.add(Tag.builder().key(ConditionalWriteProbe.SINGLE_SERVER_TAG).value("true").build());
    client.putBucketTagging(
        request -> request.bucket(BUCKET).tagging(tagging -> tagging.tagSet(tags)));
  }

  private static boolean isDistributed(ProcessSpec process) {
    return process.arguments().size() > 1;
  }

  /** Appends the command of {@code process}, whose arguments are the addresses of all servers. */
  static void configureProcess(
      ProcessBuilder builder, ClusterDirectory directory, ClusterPlan plan, ProcessSpec process)
      throws IOException {
    checkInstalled();
    Path dataDirectory =
        LocalFiles.createPrivateDirectories(directory.getDataDirectory(plan, process));
    enableDirectorySync(dataDirectory);

    S3Settings settings = S3Settings.fromEnvironment(plan.environment());
    Map<String, String> environment = builder.environment();
    environment.put("MINIO_ROOT_USER", settings.accessKeyId());
    environment.put("MINIO_ROOT_PASSWORD", settings.secretAccessKey());
    environment.put("MINIO_UPDATE", "off");
    environment.put("MINIO_BROWSER", "off");

    List<String> command = builder.command();
    command.addAll(List.of(PROGRAM, "server", "--quiet"));
    command.add("--certs-dir=" + directory.getRunDirectory(process).resolve("certs"));
    command.add("--address=" + Addresses.formatAddress(process.getListenHost(), process.port()));
    if (!isDistributed(process)) {
      command.add(dataDirectory.toString());
    } else {
      // Otherwise distributed MinIO refuses a directory on the root file system.
      environment.put("MINIO_CI_CD", "on");
      // The default lets thousands of checkpoint versions accumulate, and their deletion stalls it.
      environment.putIfAbsent("MINIO_SCANNER_SPEED", "fastest");
      process.arguments().forEach(address -> command.add("http://" + address + dataDirectory));
    }
  }

  /**
   * MinIO does not sync directories, so a power loss can undo an acknowledged PUT. The attribute
   * {@code D} makes the file system do so, and new subdirectories inherit it.
   */
  private static void enableDirectorySync(Path dataDirectory) {
    if (!Programs.isInstalled("chattr")
        || !Programs.runProgram("chattr", "+D", dataDirectory.toString()).succeeded()) {
      logger.warn(
          "chattr +D failed on {}: MinIO can lose its last writes in a power loss", dataDirectory);
    }
  }
}
