package io.tidemark.api.feed;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A prewritten write that a watermark has passed. It takes effect if its transaction has a {@link
 * Decision}, at the commit timestamp of that decision.
 *
 * @param startTs identifies the transaction
 * @param minCommitTs the transaction cannot commit below it
 * @param value null for a delete
 */
public record OpenLock(Key key, long startTs, long minCommitTs, @Nullable ByteString value) {
  /**
   * How far {@code minCommitTs} may be below the watermark. A reader keeps the decisions of this
   * period in memory, so it is part of the stored format.
   */
  public static final Duration MAX_AGE = Duration.ofSeconds(15);

  /** Returns the record that this lock becomes if its transaction commits at {@code commitTs}. */
  public Change toChange(long commitTs) {
    return new Change(key, commitTs, value);
  }
}
