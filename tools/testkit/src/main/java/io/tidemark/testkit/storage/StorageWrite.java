package io.tidemark.testkit.storage;

/**
 * A write that reached the object store, and the store's answer. It took effect, if at all, between
 * the two times, which are {@link System#nanoTime} values.
 */
public record StorageWrite(
    StorageRequest request, int status, long forwardedNanos, long answeredNanos) {
  public boolean isAccepted() {
    return status / 100 == 2;
  }
}
