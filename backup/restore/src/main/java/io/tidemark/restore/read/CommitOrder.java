package io.tidemark.restore.read;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import java.util.Arrays;
import java.util.List;

/** Prefixes keys with their commit timestamps, so that sorting by key sorts by time. */
final class CommitOrder {
  private CommitOrder() {}

  /** Returns the records of {@code blocks} with prefixed keys, as one sorted block. */
  static byte[] prefixKeys(List<byte[]> blocks) {
    var buffer = new RecordBuffer(0);
    blocks.stream()
        .flatMap(block -> Records.decodeChanges(block).stream())
        .map(CommitOrder::addPrefix)
        .sorted(Change.STORAGE_ORDER)
        .forEachOrdered(buffer::addChange);
    return buffer.toByteArray();
  }

  private static Change addPrefix(Change change) {
    byte[] key = Bytes.concat(Longs.toByteArray(change.commitTs()), change.key().getBytes());
    return new Change(Key.wrap(key), change.commitTs(), change.value());
  }

  static Change removePrefix(Change change) {
    byte[] key = Arrays.copyOfRange(change.key().getBytes(), Long.BYTES, change.key().size());
    return new Change(Key.wrap(key), change.commitTs(), change.value());
  }
}
