package io.tidemark.storage.s3;

import io.tidemark.storage.ConditionalWriteProbe;
import java.util.Set;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Finds whether an interrupted overwrite keeps an object. A MinIO with several servers undoes such
 * a write, and without versioning that deletes the previous content too.
 */
record OverwriteProtection(S3Client client, String bucket) {
  /** The tags are forbidden, absent or not implemented. */
  private static final Set<Integer> NO_TAGS_STATUS_CODES = Set.of(403, 404, 405, 501);

  /** The tag of this bucket, which {@code cluster up} creates, counts for its whole server. */
  private static final String SERVER_BUCKET = "tidemark";

  boolean isProtected(String key) {
    return isVersioned(key) || hasSingleServerTag(bucket) || hasSingleServerTag(SERVER_BUCKET);
  }

  /** Unlike the bucket's setting, this needs no permission, and shows an excluded prefix. */
  private boolean isVersioned(String key) {
    String versionId =
        client
            .headObject(
                request ->
                    request.bucket(bucket).key(key).overrideConfiguration(S3Timeouts.limitRead(0)))
            .versionId();
    return versionId != null && !versionId.equals("null");
  }

  private boolean hasSingleServerTag(String taggedBucket) {
    try {
      return client
          .getBucketTagging(
              request ->
                  request.bucket(taggedBucket).overrideConfiguration(S3Timeouts.limitRead(0)))
          .tagSet()
          .stream()
          .anyMatch(
              tag ->
                  tag.key().equals(ConditionalWriteProbe.SINGLE_SERVER_TAG)
                      && tag.value().equals("true"));
    } catch (S3Exception e) {
      if (NO_TAGS_STATUS_CODES.contains(e.statusCode())) {
        return false;
      }
      throw e;
    }
  }
}
