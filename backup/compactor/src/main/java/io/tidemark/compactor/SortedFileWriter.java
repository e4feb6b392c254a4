package io.tidemark.compactor;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.restore.sort.RecordCursor;
import java.util.ArrayList;
import java.util.List;

/** Writes sorted records as key-partitioned files, in bounded memory. Thread-safe. */
final class SortedFileWriter {
  private static final long MAX_FILE_BYTES = 128 << 20;

  /** Sealing copies a file. */
  private static final int COPIES_PER_FILE = 2;

  /** What differs between the files of a compacted log and those of a snapshot. */
  interface FileKind {
    /** Moves to the next record that belongs in a file, and returns false if there is none. */
    boolean advanceCursor(RecordCursor cursor);

    /** Seals a file that was filled from {@code range}. */
    SealedFile sealFile(BlockFileWriter writer, KeyRange range);

    String generateName();
  }

  private final long maxFileBytes;
  private final int threadCount;

  /** Divides {@code bufferBytes} of heap, preferring large files to many threads. */
  SortedFileWriter(long bufferBytes, int maxThreadCount) {
    maxFileBytes = Math.min(MAX_FILE_BYTES, bufferBytes / COPIES_PER_FILE);
    threadCount = Math.clamp(bufferBytes / COPIES_PER_FILE / maxFileBytes, 1, maxThreadCount);
  }

  /** Returns the most concurrent calls of {@link #writeFiles} that fit in the heap budget. */
  int getThreadCount() {
    return threadCount;
  }

  long getBytesPerThread() {
    return COPIES_PER_FILE * maxFileBytes;
  }

  /** Stores the records of {@code cursor}, which are in {@code slice}, as files that cover it. */
  List<FileReference> writeFiles(
      Backup backup, RecordCursor cursor, KeyRange slice, FileKind kind) {
    List<FileReference> files = new ArrayList<>();
    BlockFileWriter writer = BackupWrites.createWriter(backup);
    Key startKey = slice.startKey();
    while (kind.advanceCursor(cursor)) {
      if (writer.estimateSizeBytes() >= maxFileBytes) {
        Key nextKey = Key.wrap(Records.copyKey(cursor.getBlock(), cursor.getOffset()));
        // The versions of one key can fill many files of a compacted log.
        Key endKey = nextKey.equals(startKey) ? nextKey.getSuccessor() : nextKey;
        files.add(storeFile(backup, writer, new KeyRange(startKey, endKey), kind));
        writer = BackupWrites.createWriter(backup);
        startKey = nextKey;
      }
      writer.addRecord(cursor.getBlock(), cursor.getOffset());
    }
    files.add(storeFile(backup, writer, new KeyRange(startKey, slice.endKey()), kind));
    return files;
  }

  private static FileReference storeFile(
      Backup backup, BlockFileWriter writer, KeyRange range, FileKind kind) {
    return BackupWrites.uploadFile(backup, kind.generateName(), kind.sealFile(writer, range));
  }
}
