package io.tidemark.restore.rollback;

import com.google.common.primitives.Bytes;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.restore.operation.OperationRequest;

/**
 * The keys that a rollback reads, and where it writes them.
 *
 * @param ranges as the operator gave them; all keys stand for the task's ranges
 * @param addedPrefixHex empty for a rollback; otherwise the state is copied under it, into empty
 *     ranges
 */
public record RollbackScope(TaskName task, KeyRanges ranges, String addedPrefixHex) {
  public static RollbackScope of(TaskName task, KeyRanges ranges, Key addedPrefix) {
    return new RollbackScope(task, ranges, addedPrefix.toHex());
  }

  static RollbackScope of(OperationRequest request) {
    return new RollbackScope(request.task(), request.ranges(), request.addedPrefixHex());
  }

  boolean addsPrefix() {
    return !addedPrefixHex.isEmpty();
  }

  /** Returns the ranges that are written for {@code sourceRanges} of the backup. */
  KeyRanges mapRanges(KeyRanges sourceRanges) {
    Key prefixEnd = addsPrefix() ? KeyRange.ofPrefix(mapKey(Key.MINIMUM)).endKey() : Key.MAXIMUM;
    return new KeyRanges(
        sourceRanges.ranges().stream()
            .map(
                range ->
                    new KeyRange(
                        mapKey(range.startKey()),
                        range.endKey().isMaximum() ? prefixEnd : mapKey(range.endKey())))
            .toList());
  }

  Key mapKey(Key key) {
    return addsPrefix()
        ? Key.wrap(Bytes.concat(Key.parseHex(addedPrefixHex).getBytes(), key.getBytes()))
        : key;
  }
}
