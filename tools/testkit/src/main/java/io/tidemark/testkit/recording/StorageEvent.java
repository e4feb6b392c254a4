package io.tidemark.testkit.recording;

import org.jspecify.annotations.Nullable;

/**
 * A PUT or delete that reached the object store.
 *
 * @param objectName relative to the storage URL
 * @param bodyFile the copy of a PUT's body in the recording, or null for a delete
 */
public record StorageEvent(
    String source,
    String objectName,
    @Nullable String bodyFile,
    int status,
    long forwardedNanos,
    long answeredNanos) {
  public boolean wasAccepted() {
    return status / 100 == 2;
  }

  /** Returns whether this is a PUT of an object whose last path component is {@code simpleName}. */
  public boolean putsObject(String simpleName) {
    return bodyFile != null && objectName.endsWith("/" + simpleName);
  }
}
