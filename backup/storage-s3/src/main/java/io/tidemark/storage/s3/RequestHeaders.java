package io.tidemark.storage.s3;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.tidemark.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkInternalExecutionAttribute;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.Md5Utils;

/** Adds the headers that a bucket can require, and for which the SDK has no standard setting. */
final class RequestHeaders implements ExecutionInterceptor {
  private static final String PROPERTY_PREFIX = "tidemark_";
  private static final String OWNER_PROPERTY = "tidemark_expected_bucket_owner";
  private static final String STORAGE_CLASS_PROPERTY = "tidemark_storage_class";
  private static final ImmutableMap<String, String> HEADERS_BY_PROPERTY =
      ImmutableMap.of(
          OWNER_PROPERTY,
          "x-amz-expected-bucket-owner",
          STORAGE_CLASS_PROPERTY,
          "x-amz-storage-class",
          "tidemark_server_side_encryption",
          "x-amz-server-side-encryption",
          "tidemark_sse_kms_key_id",
          "x-amz-server-side-encryption-aws-kms-key-id");

  /** S3 accepts an object of these classes, and then refuses to return it. */
  private static final List<String> ARCHIVE_CLASSES = List.of("GLACIER", "DEEP_ARCHIVE");

  private final ImmutableMap<String, String> properties;

  /** Takes the settings from the properties of an AWS profile. */
  RequestHeaders(Map<String, String> profileProperties) {
    properties =
        ImmutableMap.copyOf(
            Maps.filterKeys(profileProperties, name -> name.startsWith(PROPERTY_PREFIX)));
    for (String name : properties.keySet()) {
      if (!HEADERS_BY_PROPERTY.containsKey(name)) {
        throw new InvalidInputException(
            "the AWS profile has the unknown property %s; expected one of %s"
                .formatted(name, HEADERS_BY_PROPERTY.keySet()));
      }
    }
    String storageClass = properties.get(STORAGE_CLASS_PROPERTY);
    if (ARCHIVE_CLASSES.stream().anyMatch(name -> name.equalsIgnoreCase(storageClass))) {
      throw new InvalidInputException(
          "the AWS profile has %s = %s, whose objects cannot be read directly"
              .formatted(STORAGE_CLASS_PROPERTY, storageClass));
    }
  }

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    SdkHttpRequest.Builder request = context.httpRequest().toBuilder();
    properties.forEach(
        (name, value) -> {
          // S3 refuses a read that has an encryption header.
          if (name.equals(OWNER_PROPERTY) || context.request() instanceof PutObjectRequest) {
            request.putHeader(HEADERS_BY_PROPERTY.get(name), value);
          }
        });
    // The SDK would upload without any checksum, which S3 refuses under Object Lock.
    if (attributes.getAttribute(SdkInternalExecutionAttribute.REQUEST_CHECKSUM_CALCULATION)
        == RequestChecksumCalculation.WHEN_REQUIRED) {
      context.requestBody().ifPresent(body -> request.putHeader("Content-MD5", computeMd5(body)));
    }
    return request.build();
  }

  private static String computeMd5(RequestBody body) {
    try (InputStream content = body.contentStreamProvider().newStream()) {
      return Md5Utils.md5AsBase64(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
