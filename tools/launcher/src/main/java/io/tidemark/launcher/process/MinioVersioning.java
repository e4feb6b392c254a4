package io.tidemark.launcher.process;

import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Enables versioning on a distributed MinIO. Such a MinIO undoes a write whose client is killed,
 * and without versioning that deletes the previous content too.
 */
final class MinioVersioning {
  private static final int NOT_FOUND = 404;

  /** MinIO keeps all versions of an object in one file, which each publish rewrites. */
  private static final int MAX_NONCURRENT_VERSIONS = 10;

  private static final List<LifecycleRule> RULES =
      List.of(
          createRule("tidemark-limit-versions")
              .noncurrentVersionExpiration(
                  expiration -> expiration.newerNoncurrentVersions(MAX_NONCURRENT_VERSIONS))
              .build(),
          createRule("tidemark-free-deleted-objects")
              .noncurrentVersionExpiration(expiration -> expiration.noncurrentDays(1))
              .expiration(expiration -> expiration.expiredObjectDeleteMarker(true))
              .build());

  private MinioVersioning() {}

  /** Changes nothing if versioning has ever been configured, so an operator's settings remain. */
  static void enableVersioning(S3Client client, String bucket) {
    if (client.getBucketVersioning(request -> request.bucket(bucket)).status() != null) {
      return;
    }
    List<LifecycleRule> rules = new ArrayList<>(readRules(client, bucket));
    rules.removeIf(rule -> RULES.stream().anyMatch(added -> added.id().equals(rule.id())));
    rules.addAll(RULES);
    client.putBucketLifecycleConfiguration(
        request -> request.bucket(bucket).lifecycleConfiguration(config -> config.rules(rules)));
    client.putBucketVersioning(
        request ->
            request
                .bucket(bucket)
                .versioningConfiguration(config -> config.status(BucketVersioningStatus.ENABLED)));
  }

  private static List<LifecycleRule> readRules(S3Client client, String bucket) {
    try {
      return client.getBucketLifecycleConfiguration(request -> request.bucket(bucket)).rules();
    } catch (S3Exception e) {
      if (e.statusCode() == NOT_FOUND) {
        return List.of();
      }
      throw e;
    }
  }

  private static LifecycleRule.Builder createRule(String id) {
    return LifecycleRule.builder()
        .id(id)
        .status(ExpirationStatus.ENABLED)
        .filter(filter -> filter.prefix(""));
  }
}
