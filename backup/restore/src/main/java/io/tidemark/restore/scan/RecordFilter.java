package io.tidemark.restore.scan;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.format.RangeDeletes;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.RecordSummaries;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.RangeDeleteMessage;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.restore.proto.ScanRequest;
import java.util.Arrays;
import java.util.List;

/** Selects the records in {@code ranges} with {@code afterTs < commitTs <= untilTs}. */
record RecordFilter(KeyRanges ranges, long afterTs, long untilTs) {
  /** A scan with this filter returns exact footers, because no report precedes its end. */
  static final RecordFilter NO_RECORDS = new RecordFilter(KeyRanges.of(), 0, 0);

  /**
   * Returns a filter without an end, whose scan also returns every lock and decision that follows.
   */
  static RecordFilter ofTail(KeyRanges ranges, long afterTs) {
    return new RecordFilter(ranges, afterTs, Long.MAX_VALUE);
  }

  boolean isTail() {
    return untilTs == Long.MAX_VALUE;
  }

  /** Returns the earliest time that the scan's footers may have to prove exactly. */
  long getFirstTargetTs() {
    return isTail() ? afterTs : untilTs;
  }

  static RecordFilter fromRequest(ScanRequest request) {
    return new RecordFilter(
        KeyRanges.fromMessages(request.getRangesList()),
        request.getAfterTs(),
        request.getUntilTs());
  }

  ScanRequest.Builder toRequest() {
    return ScanRequest.newBuilder()
        .addAllRanges(ranges.toMessages())
        .setAfterTs(afterTs)
        .setUntilTs(untilTs);
  }

  boolean maySelectAny(RecordSummary records) {
    return records.getRecordCount() > 0
        && records.getMaxCommitTs() > afterTs
        && records.getMinCommitTs() <= untilTs
        && ranges.overlaps(getKeyRange(records));
  }

  boolean selectsAll(RecordSummary records) {
    return ranges.encloses(getKeyRange(records))
        && selectsTime(records.getMinCommitTs())
        && selectsTime(records.getMaxCommitTs());
  }

  /** Returns a copy of the selected records in the first {@code size} bytes of {@code block}. */
  byte[] selectRecords(byte[] block, int size, RecordSummary records) {
    if (selectsAll(records)) {
      return Arrays.copyOf(block, size);
    }
    KeyRange keyRange = getKeyRange(records);
    var selected = new RecordBuffer(ranges.encloses(keyRange) ? size : 0);
    int offset = 0;
    for (KeyRange range : ranges.clip(keyRange)) {
      offset = Records.seekRecord(block, offset, size, range.startKey());
      int endOffset = Records.seekRecord(block, offset, size, range.endKey());
      for (; offset < endOffset; offset += Records.getSize(block, offset)) {
        if (selectsTime(Records.getCommitTs(block, offset))) {
          selected.addRecord(block, offset);
        }
      }
    }
    return selected.toByteArray();
  }

  /** Returns the selected parts of stored range deletes. */
  List<RangeDelete> selectRangeDeletes(List<RangeDeleteMessage> messages) {
    return messages.isEmpty()
        ? List.of()
        : messages.stream()
            .filter(message -> selectsTime(message.getCommitTs()))
            .flatMap(message -> RangeDeletes.decodeDelete(message).clipToRanges(ranges).stream())
            .toList();
  }

  private boolean selectsTime(long commitTs) {
    return afterTs < commitTs && commitTs <= untilTs;
  }

  static KeyRange getKeyRange(RecordSummary records) {
    return RecordSummaries.getKeyRange(records);
  }
}
