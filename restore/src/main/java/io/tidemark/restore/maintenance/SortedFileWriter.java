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
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.ThreadPool;
import java.util.ArrayList;
import java.util.List;

/** Writes the records of a sorter as key-partitioned files, in parallel and in bounded memory. */
final class SortedFileWriter {
  private static final int SLICES_PER_THREAD = 4;

  /** What differs between the files of a compacted log and those of a snapshot. */
  interface FileKind {
    /** Moves to the next record that belongs in a file, and returns false if there is none. */
    boolean advanceCursor(RecordCursor cursor);

    /** Seals a file that was filled from {@code range}. */
    SealedFile sealFile(BlockFileWriter writer, KeyRange range);

    String generateName();
  }

  private final Backup backup;
  private final SortResources resources;
  private final FileKind kind;

  SortedFileWriter(Backup backup, SortResources resources, FileKind kind) {
    this.backup = backup;
    this.resources = resources;
    this.kind = kind;
  }

  /** Returns the stored files in key order. Their ranges cover all keys. */
  List<FileReference> writeFiles(ExternalSorter sorter) {
    long totalBytes = KeySample.sumBytes(sorter.listSamples());
    long sliceBytes =
        Math.max(
            resources.getBytesPerThread(),
            totalBytes / SLICES_PER_THREAD / resources.threadCount());
    try (var pool = new ThreadPool("maintenance-write", resources.threadCount())) {
      return pool
          .mapAll(
              sorter.splitKeySpace(sliceBytes),
              slice -> writeSlice(sorter.openCursor(slice), slice))
          .stream()
          .flatMap(List::stream)
          .toList();
    }
  }

  private List<FileReference> writeSlice(RecordCursor cursor, KeyRange slice) {
    // Sealing copies a file, so each thread's share of the heap holds two.
    long maxFileBytes = resources.getBytesPerThread() / 2;
    List<FileReference> files = new ArrayList<>();
    BlockFileWriter writer = BackupWrites.createWriter(backup);
    Key startKey = slice.startKey();
    while (kind.advanceCursor(cursor)) {
      if (writer.estimateSizeBytes() >= maxFileBytes) {
        Key nextKey = Key.wrap(Records.copyKey(cursor.getBlock(), cursor.getOffset()));
        // The versions of one key can fill many files of a compacted log.
        files.add(
            uploadFile(
                writer,
                new KeyRange(
                    startKey, nextKey.equals(startKey) ? nextKey.getSuccessor() : nextKey)));
        writer = BackupWrites.createWriter(backup);
        startKey = nextKey;
      }
      writer.addRecord(cursor.getBlock(), cursor.getOffset());
    }
    files.add(uploadFile(writer, new KeyRange(startKey, slice.endKey())));
    return files;
  }

  private FileReference uploadFile(BlockFileWriter writer, KeyRange range) {
    return BackupWrites.uploadFile(backup, kind.generateName(), kind.sealFile(writer, range));
  }
}
