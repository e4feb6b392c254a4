package io.tidemark.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.cli.option.Encoding;
import io.tidemark.runtime.text.Json;
import java.io.PrintWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Collects the JSON Lines of {@code kv scan}, {@code export} and {@code backup changes} as UTF-8.
 * The text equals that of {@link Json#MAPPER}, whose generator is slower; see
 * journal/bulk-reads.md. A call that throws leaves no part of its line. Not thread-safe.
 */
public final class JsonLines {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** The text of each ASCII character in a JSON string. */
  private static final byte[][] ESCAPES =
      IntStream.range(0, 128)
          .mapToObj(character -> Json.MAPPER.writeValueAsBytes(Character.toString(character)))
          .map(quoted -> Arrays.copyOfRange(quoted, 1, quoted.length - 1))
          .toArray(byte[][]::new);

  private static final byte[] PAIR_START = encodeText("{\"key\":");
  private static final byte[] VALUE_NAME = encodeText(",\"value\":");
  private static final byte[] NULL = encodeText("null");
  private static final byte[] LINE_END = encodeText("}\n");

  private final Encoding encoding;
  private byte[] text;
  private int size;

  /** The end of the last complete line. */
  private int linesEnd;

  /** Consecutive writes mostly have the same millisecond, and often the same timestamp. */
  private long commitTs = -1;

  private String commitTime = "";
  private byte[] writeStart = new byte[0];

  public JsonLines(Encoding encoding, int initialCapacity) {
    this.encoding = encoding;
    text = new byte[initialCapacity];
  }

  /** Returns the lines of the keys and values in {@code rows}, a sequence of {@link Records}. */
  public static JsonLines ofPairs(byte[] rows, Encoding encoding) {
    var lines = new JsonLines(encoding, rows.length + rows.length / 4);
    for (int offset = 0; offset < rows.length; offset += Records.getSize(rows, offset)) {
      lines.addLine(PAIR_START, VALUE_NAME, rows, offset);
    }
    return lines;
  }

  /**
   * Returns the lines of {@code writes}, a sequence of {@link Records}, with their commit times.
   */
  public static JsonLines ofWrites(byte[] writes, Encoding encoding) {
    var lines = new JsonLines(encoding, writes.length + writes.length / 2);
    lines.addWrites(writes);
    return lines;
  }

  public void addPair(Key key, ByteString value) {
    size = linesEnd;
    appendBytes(PAIR_START);
    appendString(key.getBytes(), 0, key.size());
    appendBytes(VALUE_NAME);
    appendString(value.toByteArray(), 0, value.size());
    finishLine();
  }

  public void addWrite(Change change) {
    var record = new RecordBuffer(0);
    record.addChange(change);
    addWrites(record.getData());
  }

  private void addWrites(byte[] writes) {
    for (int offset = 0; offset < writes.length; offset += Records.getSize(writes, offset)) {
      byte[] valueName =
          Records.isMerge(writes, offset)
              ? encodeText(
                  ",\"merge_operator\":%s,\"operand\":"
                      .formatted(
                          Json.MAPPER.writeValueAsString(
                              Records.decodeOperatorName(writes, offset))))
              : VALUE_NAME;
      addLine(formatWriteStart(Records.getCommitTs(writes, offset)), valueName, writes, offset);
    }
  }

  private byte[] formatWriteStart(long nextTs) {
    if (nextTs != commitTs) {
      if (commitTs < 0 || Timestamps.toMillis(nextTs) != Timestamps.toMillis(commitTs)) {
        commitTime = Timestamps.toInstant(nextTs).toString();
      }
      commitTs = nextTs;
      writeStart =
          encodeText(
              "{\"commit_ts\":\"" + nextTs + "\",\"commit_time\":\"" + commitTime + "\",\"key\":");
    }
    return writeStart;
  }

  private void addLine(byte[] lineStart, byte[] valueName, byte[] records, int offset) {
    size = linesEnd;
    appendBytes(lineStart);
    appendString(records, Records.getKeyOffset(offset), Records.getKeyLength(records, offset));
    appendBytes(valueName);
    if (Records.isDelete(records, offset)) {
      appendBytes(NULL);
    } else {
      appendString(
          records,
          Records.getValueOffset(records, offset),
          Records.getValueLength(records, offset));
    }
    finishLine();
  }

  private void finishLine() {
    appendBytes(LINE_END);
    linesEnd = size;
  }

  private void appendString(byte[] source, int start, int length) {
    if (encoding == Encoding.UTF8) {
      if (!appendEscaped(source, start, start + length)
          && !Utf8.isWellFormed(source, start, length)) {
        throw Encoding.createUtf8Error(Arrays.copyOfRange(source, start, start + length));
      }
    } else {
      byte[] digits = encoding.formatUtf8(Arrays.copyOfRange(source, start, start + length));
      var _ = appendEscaped(digits, 0, digits.length);
    }
  }

  /** Appends a quoted string, eight bytes at a time, and returns whether they are all ASCII. */
  private boolean appendEscaped(byte[] source, int start, int end) {
    reserveBytes(end - start + 2);
    text[size++] = '"';
    long seenBits = 0;
    for (int index = start; index < end; index++) {
      byte[] target = text;
      int shift = size - index;
      for (; index <= end - Long.BYTES; index += Long.BYTES) {
        long word = (long) WORD.get(source, index);
        WORD.set(target, index + shift, word);
        seenBits |= word;
        long escapedBits = findEscapedBytes(word);
        if (escapedBits != 0) {
          index += Long.numberOfTrailingZeros(escapedBits) / Byte.SIZE;
          break;
        }
      }
      for (; index < end && (source[index] < 0 || ESCAPES[source[index]].length == 1); index++) {
        target[index + shift] = source[index];
        seenBits |= source[index];
      }
      size = index + shift;
      if (index < end) {
        byte[] escape = ESCAPES[source[index]];
        reserveBytes(escape.length + end - index);
        appendBytes(escape);
      }
    }
    text[size++] = '"';
    return (seenBits & HIGH_BITS) == 0;
  }

  /** The lowest bit of the result is in the first control character, quote or backslash. */
  private static long findEscapedBytes(long word) {
    long controls = word - ' ' * LOW_BITS;
    long quotes = (word ^ ('"' * LOW_BITS)) - LOW_BITS;
    long backslashes = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
    return (controls | quotes | backslashes) & ~word & HIGH_BITS;
  }

  private void appendBytes(byte[] bytes) {
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, text, size, bytes.length);
    size += bytes.length;
  }

  private void reserveBytes(int length) {
    if (length > text.length - size) {
      text =
          Arrays.copyOf(text, Math.max(Math.addExact(size, length), text.length + text.length / 2));
    }
  }

  private static byte[] encodeText(String value) {
    return value.getBytes(UTF_8);
  }

  public int getSizeBytes() {
    return linesEnd;
  }

  /** Writes the lines since the previous call. */
  public void drainLines(PrintWriter output) {
    if (output instanceof StandardOutput standardOutput) {
      standardOutput.writeUtf8(text, linesEnd);
    } else {
      output.write(new String(text, 0, linesEnd, UTF_8));
    }
    linesEnd = 0;
  }
}
