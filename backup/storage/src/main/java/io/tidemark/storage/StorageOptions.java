package io.tidemark.storage;

import org.jspecify.annotations.Nullable;

/**
 * How a process opens a storage URL. A back end ignores the options that do not apply to it.
 *
 * @param s3Settings if not null, replaces the process's standard AWS configuration
 * @param profileName if not null, the profile that has the endpoint, region and credentials
 * @param inheritsEndpoint whether a profile without an endpoint has the standard configuration's
 * @param requiresDurableReads whether reads of a checkpoint may return only durable versions
 */
public record StorageOptions(
    @Nullable S3Settings s3Settings,
    @Nullable String profileName,
    boolean inheritsEndpoint,
    boolean requiresDurableReads) {
  StorageOptions(
      @Nullable S3Settings s3Settings, @Nullable String profileName, boolean requiresDurableReads) {
    this(s3Settings, profileName, /* inheritsEndpoint= */ true, requiresDurableReads);
  }
}
