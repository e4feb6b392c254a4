package io.tidemark.api.source;

import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import java.util.Optional;

/**
 * Reads the commits of one partition in version order, without a gap. One thread uses it at a time,
 * and closes it after any exception.
 */
public interface CommitReader extends AutoCloseable {
  /**
   * Returns the next commit if its version is at most {@code untilVersion}, which is at most the
   * version of a watermark. Returns empty only when it is certain that no such commit remains.
   *
   * @throws HistoryUnavailableException if the store may have discarded any part of that commit
   * @throws UnavailableException if the store does not answer within a few seconds
   */
  Optional<SourceCommit> readCommit(long untilVersion);

  /**
   * Throws unless the commits returned so far are of the history of {@code watermark}, which is not
   * below any of them. The caller uses no commit before this call has returned.
   *
   * @throws HistoryUnavailableException if the store has another history
   */
  default void checkWatermark(SourceWatermark watermark) {}

  /**
   * Returns whether a new reader is likely to be faster, for example on another server. The caller
   * then replaces this one when it can do so without losing a commit that it has read.
   */
  default boolean shouldReopen() {
    return false;
  }

  @Override
  void close();
}
