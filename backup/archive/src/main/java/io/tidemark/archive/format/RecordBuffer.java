package io.tidemark.archive.format;

import io.tidemark.api.Change;
import java.util.Arrays;

/** A growable array of encoded {@link Records}. Not thread-safe. */
public final class RecordBuffer {
  private byte[] data;
  private int size;

  public RecordBuffer(int initialCapacity) {
    data = new byte[initialCapacity];
  }

  public void addChange(Change change) {
    int offset = allocateBytes(Records.getSize(change));
    Records.encodeChange(change, data, offset);
  }

  /** Appends a copy of the record at {@code sourceOffset}. */
  public void addRecord(byte[] source, int sourceOffset) {
    int length = Records.getSize(source, sourceOffset);
    int offset = allocateBytes(length);
    System.arraycopy(source, sourceOffset, data, offset, length);
  }

  /** Appends a copy of that record, with its big-endian commit timestamp in front of its key. */
  public void addRecordWithTimePrefix(byte[] source, int sourceOffset) {
    int offset = allocateBytes(Records.getSize(source, sourceOffset) + Long.BYTES);
    Records.copyWithTimePrefix(source, sourceOffset, data, offset);
  }

  /** Appends the record from which {@link #addRecordWithTimePrefix} has made this one. */
  public void addRecordWithoutTimePrefix(byte[] source, int sourceOffset) {
    int offset = allocateBytes(Records.getSize(source, sourceOffset) - Long.BYTES);
    Records.copyWithoutTimePrefix(source, sourceOffset, data, offset);
  }

  private int allocateBytes(int length) {
    int offset = size;
    size = Math.addExact(size, length);
    if (size > data.length) {
      data = Arrays.copyOf(data, Math.max(size, 2 * data.length));
    }
    return offset;
  }

  /** Returns the backing array, which is valid up to {@link #getSize} until the next change. */
  public byte[] getData() {
    return data;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(data, size);
  }

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void clear() {
    size = 0;
  }
}
