package io.tidemark.storage;

/** The outcome of a conditional write. */
public sealed interface WriteResult {
  /** The object is durable and has {@code etag}. */
  record Accepted(String etag) implements WriteResult {}

  /** The condition was false, possibly because an earlier attempt of the same write landed. */
  record Rejected() implements WriteResult {}

  /** The write may have landed, and may still land later: a timeout, a 5xx or a 409 response. */
  record Unknown(Exception cause) implements WriteResult {}
}
