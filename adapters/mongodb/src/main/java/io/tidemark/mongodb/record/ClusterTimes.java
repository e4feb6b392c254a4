package io.tidemark.mongodb.record;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.mongodb.bson.RawElement;
import org.bson.BsonTimestamp;

/** Converts between MongoDB's cluster times and the backup's timestamps, without loss. */
public final class ClusterTimes {
  private static final long TIMESTAMPS_PER_SECOND = Timestamps.fromMillis(1000);

  private ClusterTimes() {}

  public static long toTimestamp(BsonTimestamp time) {
    long increment = Integer.toUnsignedLong(time.getInc());
    if (increment >= TIMESTAMPS_PER_SECOND) {
      throw new InvalidInputException(
          "a cluster time has increment=%d; expected less than %d"
              .formatted(increment, TIMESTAMPS_PER_SECOND));
    }
    return Integer.toUnsignedLong(time.getTime()) * TIMESTAMPS_PER_SECOND + increment;
  }

  public static long toTimestamp(RawElement time) {
    return toTimestamp(new BsonTimestamp(time.asInt64()));
  }

  public static BsonTimestamp toClusterTime(long timestamp) {
    return new BsonTimestamp(
        (int) (timestamp / TIMESTAMPS_PER_SECOND), (int) (timestamp % TIMESTAMPS_PER_SECOND));
  }

  /** Returns the time before every commit of the second of {@code timestamp}. */
  public static long truncateToSecond(long timestamp) {
    return timestamp - timestamp % TIMESTAMPS_PER_SECOND;
  }

  /** Returns {@code SECONDS,INCREMENT}. */
  public static String formatClusterTime(long timestamp) {
    return timestamp / TIMESTAMPS_PER_SECOND + "," + timestamp % TIMESTAMPS_PER_SECOND;
  }
}
