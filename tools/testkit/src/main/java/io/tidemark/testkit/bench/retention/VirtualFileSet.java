package io.tidemark.testkit.bench.retention;

import com.google.common.hash.Hashing;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import java.util.UUID;

/**
 * Files of one size that partition the key space evenly. Everything about a file follows from its
 * index, so the set takes no memory for each file.
 *
 * @param prefix the directory of the files
 * @param suffix the extension of their names
 */
record VirtualFileSet(String prefix, String suffix, int fileCount, long fileBytes) {
  /** Divides {@code totalBytes} among files of at most {@code maxFileBytes}. */
  static VirtualFileSet of(String prefix, String suffix, long totalBytes, long maxFileBytes) {
    int fileCount = Math.toIntExact(Math.max(1, Math.ceilDiv(totalBytes, maxFileBytes)));
    return new VirtualFileSet(prefix, suffix, fileCount, totalBytes / fileCount);
  }

  /** Names sort by index. */
  String getName(int index) {
    return prefix + new UUID((long) index << Integer.SIZE | fileCount, hashIndex(index)) + suffix;
  }

  static int parseIndex(String name) {
    return (int) (parsePosition(name) >>> Integer.SIZE);
  }

  static KeyRange parseRange(String name) {
    return getRange(parseIndex(name), (int) parsePosition(name));
  }

  /** Returns the manifest entry of a file whose records have the times of {@code times}. */
  FileReference getReference(int index, RecordSummary times, long logicalBytes) {
    return FileReference.newBuilder()
        .setName(getName(index))
        .setSizeBytes(fileBytes)
        .setFileId(hashIndex(~index))
        .setRecords(
            times.toBuilder()
                .setRecordCount(Math.ceilDiv(logicalBytes, RetentionSimulation.WRITE_BYTES))
                .setLogicalBytes(logicalBytes)
                .setFirstKey(getKey(index, fileCount, 0).toByteString())
                .setLastKey(getKey(index + 1, fileCount, -1).toByteString()))
        .build();
  }

  private long hashIndex(int index) {
    return Hashing.murmur3_128(prefix.hashCode()).hashInt(index).asLong();
  }

  private static long parsePosition(String name) {
    return UUID.fromString(name.substring(name.lastIndexOf('/') + 1, name.lastIndexOf('.')))
        .getMostSignificantBits();
  }

  static KeyRange getRange(int index, int fileCount) {
    return new KeyRange(
        index == 0 ? Key.MINIMUM : getKey(index, fileCount, 0),
        index == fileCount - 1 ? Key.MAXIMUM : getKey(index + 1, fileCount, 0));
  }

  private static Key getKey(int index, int fileCount, int offset) {
    long position = (1L << 60) + (1L << 60) / fileCount * index + offset;
    return Key.ofUtf8("ledger/entries/" + Long.toHexString(position));
  }
}
