package io.tidemark.mongodb.capture;

import com.google.protobuf.ByteString;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.record.ClusterTimes;
import java.nio.ByteBuffer;
import org.bson.BsonDocument;

/**
 * Identifies an oplog entry. A replica set that is restored from files keeps its ID and can repeat
 * a term and a timestamp, but it writes that entry at another wall time.
 */
record OplogPosition(long timestamp, long term, long wallMillis) {
  static final BsonDocument PROJECTION = Documents.createDocument("ts", 1, "t", 1, "wall", 1);

  static OplogPosition ofEntry(RawElement entry) {
    RawElement term = entry.findField("t");
    return new OplogPosition(
        ClusterTimes.toTimestamp(entry.getField("ts")),
        term == null ? -1 : term.asInt64(),
        entry.getField("wall").asInt64());
  }

  static OplogPosition ofWatermark(SourceWatermark watermark) {
    ByteBuffer bytes = watermark.positions().getFirst().asReadOnlyByteBuffer();
    return new OplogPosition(bytes.getLong(), bytes.getLong(), bytes.getLong());
  }

  ByteString toBytes() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(timestamp)
            .putLong(term)
            .putLong(wallMillis)
            .array());
  }
}
