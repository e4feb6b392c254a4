package io.tidemark.storage;

import io.tidemark.api.InvalidInputException;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** An explicit S3 endpoint and credentials, in place of the process's AWS configuration. */
public record S3Settings(URI endpoint, String region, String accessKeyId, String secretAccessKey) {
  /** Reads the four standard AWS variables from {@code environment}. */
  public static S3Settings fromEnvironment(Map<String, String> environment) {
    UnaryOperator<String> getVariable =
        name ->
            Optional.ofNullable(environment.get(name))
                .orElseThrow(
                    () ->
                        new InvalidInputException("environment variable " + name + " is not set"));
    return new S3Settings(
        URI.create(getVariable.apply("AWS_ENDPOINT_URL")),
        getVariable.apply("AWS_REGION"),
        getVariable.apply("AWS_ACCESS_KEY_ID"),
        getVariable.apply("AWS_SECRET_ACCESS_KEY"));
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "S3Settings[endpoint=%s, region=%s]".formatted(endpoint, region);
  }
}
