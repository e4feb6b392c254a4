package io.tidemark.replication.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.common.primitives.Longs;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.log.LogRecords.DecodedRecord;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of consecutive log records, named after its first index.
 *
 * <p>The caller serializes all methods except {@link #syncFile}. The class uses {@code java.io},
 * because interrupting a reader of a {@code FileChannel} would close it for the writer too.
 */
final class LogSegment implements Closeable {
  static final String FILE_SUFFIX = ".log";

  private static final Logger logger = LoggerFactory.getLogger(LogSegment.class);
  private static final int MAGIC = 0x544d524c; // "TMRL"
  private static final int INITIAL_VERSION = 1;

  /** A segment gets this format version with its first attachment. */
  private static final int ATTACHMENT_VERSION = 2;

  private static final int HEADER_BYTES = 8;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path path;
  private final long firstIndex;
  private final AttachmentFiles attachments;
  private final RandomAccessFile file;
  private final FileOutputStream fileOutput;
  private final BufferedOutputStream output;

  /** The file offset of each record, followed by the end of the last one. */
  private long[] offsets = {HEADER_BYTES};

  private int entryCount;

  /** Includes the attachments of truncated entries, whose files remain. */
  private long attachedBytes;

  private boolean hasHeader;

  /** An entry, with the result of {@link AttachmentFiles#detachAttachment} for it. */
  record PreparedEntry(LogEntry entry, Optional<ByteBuffer> detachedPayload) {}

  private LogSegment(Path path, AttachmentFiles attachments) throws IOException {
    this.attachments = attachments;
    this.path = path;
    this.firstIndex = parseFirstIndex(path);
    this.file = new RandomAccessFile(path.toFile(), "rw");
    this.fileOutput = new FileOutputStream(path.toFile(), /* append= */ true);
    this.output = new BufferedOutputStream(fileOutput, BUFFER_BYTES);
  }

  static LogSegment createSegment(Path directory, long firstIndex, AttachmentFiles attachments)
      throws IOException {
    var segment =
        new LogSegment(
            directory.resolve("%020d%s".formatted(firstIndex, FILE_SUFFIX)), attachments);
    segment.writeHeader(INITIAL_VERSION);
    return segment;
  }

  /** Opens a segment, and passes each entry before the first damaged one to {@code visitor}. */
  static LogSegment recoverSegment(
      Path path, AttachmentFiles attachments, Consumer<LogEntry> visitor) throws IOException {
    var segment = new LogSegment(path, attachments);
    try {
      segment.scanRecords(visitor);
      return segment;
    } catch (IOException e) {
      segment.close();
      throw e;
    }
  }

  static long parseFirstIndex(Path path) {
    return Long.parseLong(path.getFileName().toString().replace(FILE_SUFFIX, ""));
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextIndex() {
    return firstIndex + entryCount;
  }

  /** Returns the approximate disk space of the segment and its attachments. */
  long getTotalBytes() {
    return getByteCount() + attachedBytes;
  }

  private long getByteCount() {
    return offsets[entryCount];
  }

  void appendEntries(List<PreparedEntry> entries) throws IOException {
    for (PreparedEntry prepared : entries) {
      addRecord(prepared.entry(), writeRecord(prepared));
    }
    output.flush();
  }

  private int writeRecord(PreparedEntry prepared) throws IOException {
    LogEntry entry = prepared.entry();
    Optional<ByteBuffer> payload = prepared.detachedPayload();
    if (payload.isEmpty()) {
      return LogRecords.writeRecord(entry, output);
    }
    writeHeader(ATTACHMENT_VERSION);
    return LogRecords.writeDetachedRecord(entry.getId(), payload.get(), output);
  }

  void syncFile() throws IOException {
    fileOutput.getChannel().force(/* metaData= */ true);
  }

  LogEntry readEntry(long index) throws IOException {
    long offset = offsets[Math.toIntExact(index - firstIndex)];
    file.seek(offset);
    return LogRecords.readRecord(file, getByteCount() - offset, index, attachments)
        .orElseThrow(() -> new IOException("entry %d in %s is damaged".formatted(index, path)))
        .entry();
  }

  /** Durably removes the entries at and after {@code nextIndex}. */
  void truncateEntries(long nextIndex) throws IOException {
    entryCount = Math.toIntExact(nextIndex - firstIndex);
    file.setLength(getByteCount());
    syncFile();
  }

  void deleteFile() throws IOException {
    close();
    Files.delete(path);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      output.close();
    }
  }

  /**
   * Cuts off what follows the intact entries of a recovered segment, which is the last of its log.
   *
   * @throws DamagedFileException if that starts at or before entry {@code syncedIndex}
   */
  void discardTornAppend(long syncedIndex) throws IOException {
    long tornBytes = file.length() - getByteCount();
    if (tornBytes > 0) {
      if (getNextIndex() <= syncedIndex) {
        throw new DamagedFileException("entry %d in %s is damaged".formatted(getNextIndex(), path));
      }
      logger.warn(
          "Discarding {} incomplete bytes from entry {} in {}", tornBytes, getNextIndex(), path);
    }
    if (!hasHeader) {
      writeHeader(INITIAL_VERSION);
    }
    // This also syncs records that a killed process wrote but had not synced yet.
    truncateEntries(getNextIndex());
  }

  private void scanRecords(Consumer<LogEntry> visitor) throws IOException {
    long fileBytes = file.length();
    try (var input =
        new DataInputStream(
            new BufferedInputStream(new FileInputStream(path.toFile()), BUFFER_BYTES))) {
      hasHeader = fileBytes >= HEADER_BYTES && input.readInt() == MAGIC;
      if (hasHeader) {
        checkVersion(input.readInt());
        while (true) {
          Optional<DecodedRecord> record =
              LogRecords.readRecord(input, fileBytes - getByteCount(), getNextIndex(), attachments);
          if (record.isEmpty()
              || (record.get().entry() instanceof AttachedEntry entry && !entry.tryLoadData())) {
            break;
          }
          visitor.accept(record.get().entry());
          addRecord(record.get().entry(), record.get().byteCount());
        }
      }
    }
  }

  private void checkVersion(int version) throws IOException {
    if (version != INITIAL_VERSION && version != ATTACHMENT_VERSION) {
      throw new DamagedFileException(
          "%s has format version %d, but this release reads versions up to %d"
              .formatted(path, version, ATTACHMENT_VERSION));
    }
  }

  private void writeHeader(int version) throws IOException {
    file.seek(0);
    file.writeLong(((long) MAGIC << Integer.SIZE) | version);
  }

  private void addRecord(LogEntry entry, int byteCount) {
    attachedBytes += Math.max(0, entry.sliceData().remaining() - byteCount);
    offsets = Longs.ensureCapacity(offsets, entryCount + 2, entryCount);
    offsets[entryCount + 1] = offsets[entryCount] + byteCount;
    entryCount++;
  }
}
