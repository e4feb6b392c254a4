package io.tidemark.restore.maintenance;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.ThreadPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Writes the records of a sorter as key-partitioned files, in parallel and in bounded memory. */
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

  /** Returns the stored files in key order. Their ranges cover all keys. */
  List<FileReference> writeFiles(Backup backup, ExternalSorter sorter, FileKind kind) {
    // One slice for each thread, because the last file of a slice is not full.
    long sliceBytes =
        Math.max(maxFileBytes, Math.ceilDiv(KeySample.sumBytes(sorter.listSamples()), threadCount));
    try (var pool = new ThreadPool("maintenance-write", threadCount)) {
      return pool
          .mapAll(
              sorter.splitKeySpace(sliceBytes),
              slice -> writeSlice(backup, sorter.openCursor(slice), slice, kind))
          .stream()
          .flatMap(List::stream)
          .toList();
    }
  }

  private List<FileReference> writeSlice(
      Backup backup, RecordCursor cursor, KeyRange slice, FileKind kind) {
    BiFunction<BlockFileWriter, KeyRange, FileReference> upload =
        (fullWriter, range) ->
            BackupWrites.uploadFile(backup, kind.generateName(), kind.sealFile(fullWriter, range));
    List<FileReference> files = new ArrayList<>();
    BlockFileWriter writer = BackupWrites.createWriter(backup);
    Key startKey = slice.startKey();
    while (kind.advanceCursor(cursor)) {
      if (writer.estimateSizeBytes() >= maxFileBytes) {
        Key nextKey = Key.wrap(Records.copyKey(cursor.getBlock(), cursor.getOffset()));
        // The versions of one key can fill many files of a compacted log.
        files.add(
            upload.apply(
                writer,
                new KeyRange(
                    startKey, nextKey.equals(startKey) ? nextKey.getSuccessor() : nextKey)));
        writer = BackupWrites.createWriter(backup);
        startKey = nextKey;
      }
      writer.addRecord(cursor.getBlock(), cursor.getOffset());
    }
    files.add(upload.apply(writer, new KeyRange(startKey, slice.endKey())));
    return files;
  }
}
