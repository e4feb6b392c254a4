package io.tidemark.sidecar;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.OffsetRange;

/** Reads the changelog of one group in consecutive batches. Not thread-safe. */
interface StreamReader extends AutoCloseable {
  /** Returns whether the next batch is of {@code group} and starts at {@code offset}. */
  boolean isAt(GroupId group, long offset);

  /** Returns whole commits from the start of {@code offsets}, up to about {@code maxBytes}. */
  ChangeBatch readBatch(OffsetRange offsets, int maxBytes);

  /** Returns whether a new reader is likely to be faster. */
  boolean shouldReopen();

  @Override
  void close();
}
