package io.tidemark.launcher.plan;

import io.tidemark.api.InvalidInputException;
import java.util.Map;
import java.util.UUID;

/** The root credentials of the MinIO servers that the launcher starts. */
final class ObjectStoreCredentials {
  private final String accessKeyId;
  private final String secretAccessKey;

  private ObjectStoreCredentials(String accessKeyId, String secretAccessKey) {
    this.accessKeyId = accessKeyId;
    this.secretAccessKey = secretAccessKey;
  }

  static ObjectStoreCredentials generateCredentials() {
    return new ObjectStoreCredentials("tidemark", UUID.randomUUID().toString());
  }

  static ObjectStoreCredentials fromEnvironment(Map<String, String> environment) {
    String user = environment.get("MINIO_ROOT_USER");
    String password = environment.get("MINIO_ROOT_PASSWORD");
    if (user == null || password == null) {
      throw new InvalidInputException(
          "several hosts cannot generate shared credentials: set MINIO_ROOT_USER and"
              + " MINIO_ROOT_PASSWORD to the same values on every host, or pass --no-object-store");
    }
    return new ObjectStoreCredentials(user, password);
  }

  Map<String, String> toAwsEnvironment(String endpointUrl) {
    return Map.of(
        "AWS_ENDPOINT_URL", endpointUrl,
        "AWS_REGION", "us-east-1",
        "AWS_ACCESS_KEY_ID", accessKeyId,
        "AWS_SECRET_ACCESS_KEY", secretAccessKey,
        "AWS_EC2_METADATA_DISABLED", "true");
  }
}
