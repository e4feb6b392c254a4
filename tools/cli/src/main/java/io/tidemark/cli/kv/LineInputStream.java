package io.tidemark.cli.kv;

import java.io.IOException;
import java.io.InputStream;

/**
 * Presents one line of a stream at a time as a whole stream, so that a line can be parsed, and
 * rejected, without being held in memory. Closing it has no effect. Not thread-safe.
 */
final class LineInputStream extends InputStream {
  private final InputStream source;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private boolean isAtLineEnd = true;

  LineInputStream(InputStream source) {
    this.source = source;
  }

  /** Starts the next line, once the current one has been read. Returns false if there is none. */
  boolean startNextLine() throws IOException {
    isAtLineEnd = !fillBuffer();
    return !isAtLineEnd;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (isAtLineEnd || !fillBuffer()) {
      return -1;
    }
    int count = 0;
    while (count < length && position < limit && !isAtLineEnd) {
      isAtLineEnd = buffer[position] == '\n';
      target[offset + count++] = buffer[position++];
    }
    return count;
  }

  /** Returns false at the end of the source, which leaves {@code limit} negative for good. */
  private boolean fillBuffer() throws IOException {
    if (position == limit) {
      position = 0;
      limit = source.read(buffer);
    }
    return limit > 0;
  }
}
