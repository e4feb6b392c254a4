package io.tidemark.compactor;

import io.tidemark.catalog.Usage;
import java.util.function.DoubleConsumer;

/** What one round of a copy has uploaded, and how far it is. Thread-safe. */
final class CopyProgress {
  private final DoubleConsumer listener;
  private Usage uploaded = new Usage(0, 0);
  private long expectedBytes;
  private long finishedBytes;

  /** {@code listener} receives the finished fraction of the expected bytes, from any thread. */
  CopyProgress(DoubleConsumer listener) {
    this.listener = listener;
  }

  /** Replaces the bytes that remain. */
  synchronized void setRemainingBytes(long sizeBytes) {
    expectedBytes = finishedBytes + sizeBytes;
  }

  synchronized void addRemainingBytes(long sizeBytes) {
    expectedBytes += sizeBytes;
  }

  synchronized void recordFinishedBytes(long sizeBytes) {
    finishedBytes += sizeBytes;
    listener.accept((double) finishedBytes / (double) Math.max(1, expectedBytes));
  }

  synchronized void recordUpload(long sizeBytes) {
    uploaded = uploaded.plus(new Usage(1, sizeBytes));
  }

  synchronized Usage getUploaded() {
    return uploaded;
  }
}
