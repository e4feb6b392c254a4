package io.tidemark.mongodb.capture;

import com.mongodb.client.ClientSession;
import io.tidemark.mongodb.record.ClusterTimes;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The highest signed cluster time that any server has sent. Each command carries it, so that the
 * next oplog entry of an idle shard is later than the commits of the others. Thread-safe.
 */
final class ClusterClock {
  private @Nullable BsonDocument signedTime;
  private long timestamp;

  synchronized void observeSession(ClientSession session) {
    BsonDocument time = session.getClusterTime();
    if (time != null && ClusterTimes.toTimestamp(time.getTimestamp("clusterTime")) > timestamp) {
      signedTime = time;
      timestamp = ClusterTimes.toTimestamp(time.getTimestamp("clusterTime"));
    }
  }

  synchronized void advanceSession(ClientSession session) {
    if (signedTime != null) {
      session.advanceClusterTime(signedTime);
    }
  }

  synchronized long getTimestamp() {
    return timestamp;
  }
}
