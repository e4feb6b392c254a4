package io.tidemark.archive.format;

import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.RangeDeleteMessage;
import java.util.stream.LongStream;

/** The stored form of a {@link RangeDelete}. */
public final class RangeDeletes {
  private RangeDeletes() {}

  public static RangeDeleteMessage encodeDelete(RangeDelete delete) {
    return RangeDeleteMessage.newBuilder()
        .setRange(delete.range().toMessage())
        .setCommitTs(delete.commitTs())
        .build();
  }

  public static RangeDelete decodeDelete(RangeDeleteMessage message) {
    return new RangeDelete(KeyRange.fromMessage(message.getRange()), message.getCommitTs());
  }

  /** Returns the commit timestamps of a segment's range deletes, which no block summary has. */
  public static LongStream streamCommitTimes(FileFooter footer) {
    return footer.getSegment().getRangeDeletesList().stream()
        .mapToLong(RangeDeleteMessage::getCommitTs);
  }
}
