package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.Objects;

/**
 * The records by which a backup knows the version of a {@link ChangeSource} at each time. They are
 * the values of the empty key, which no store has. Compaction and retention keep them like any
 * other key, and no restore or export delivers them.
 */
public final class VersionRecords {
  /** Contains only the empty key. */
  public static final KeyRange RANGE = KeyRange.ofKey(Key.MINIMUM);

  private VersionRecords() {}

  public static Change createRecord(long version, long timestamp) {
    return new Change(Key.MINIMUM, timestamp, ByteString.copyFromUtf8(Long.toString(version)));
  }

  public static boolean isVersionRecord(Change change) {
    return change.key().size() == 0;
  }

  public static long parseVersion(Change record) {
    return Long.parseLong(Objects.requireNonNull(record.value()).toStringUtf8());
  }
}
