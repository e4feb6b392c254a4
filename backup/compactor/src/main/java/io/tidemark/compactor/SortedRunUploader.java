package io.tidemark.compactor;

import com.google.common.collect.Lists;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Sorts records into the files of a compacted log, in bounded disk space. A log normally is one
 * sorted run. A longer one is several, whose files overlap. Thread-safe.
 */
final class SortedRunUploader implements AutoCloseable {
  /** 64 GiB with files of the largest size: more than ten minutes of 400,000 writes/s. */
  private static final int BUFFERS_PER_RUN = 256;

  /** A sort can need twice its input, and a snapshot may use the same disk. */
  private static final int DISK_BYTES_PER_RUN_BYTE = 3;

  private final Backup backup;
  private final SortResources resources;
  private final SortedFileWriter fileWriter;
  private final SortedFileWriter.FileKind kind;
  private final long maxRunBytes;
  private final AtomicLong runBytes = new AtomicLong();

  /** Shared to add to the sorter, and exclusive to change the fields below. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final List<FileReference> files = new ArrayList<>();
  private ExternalSorter sorter;
  private boolean isFinished;

  /** Thrown again by every later call, because a scan can continue after one file has failed. */
  private @Nullable RuntimeException failure;

  SortedRunUploader(
      Backup backup,
      SortResources resources,
      SortedFileWriter fileWriter,
      SortedFileWriter.FileKind kind) {
    this.backup = backup;
    this.resources = resources;
    this.fileWriter = fileWriter;
    this.kind = kind;
    long diskBytes = resources.temporaryDirectory().toFile().getUsableSpace();
    maxRunBytes =
        Math.clamp(
            diskBytes / DISK_BYTES_PER_RUN_BYTE,
            fileWriter.getBytesPerThread(),
            BUFFERS_PER_RUN * fileWriter.getBytesPerThread());
    sorter = new ExternalSorter(resources, VersionPolicy.ALL);
  }

  /** Adds blocks whose concatenation is sorted. Blocks while a full run is uploaded. */
  void addSequence(List<byte[]> blocks) {
    lock.readLock().lock();
    try {
      checkNoFailure();
      sorter.addSequence(blocks);
      runBytes.addAndGet(blocks.stream().mapToLong(block -> block.length).sum());
    } finally {
      lock.readLock().unlock();
    }
    if (runBytes.get() >= maxRunBytes) {
      uploadRun(maxRunBytes);
    }
  }

  /** Uploads the last run, and returns the files of all runs. Call it after the last add. */
  List<FileReference> finishUpload() {
    uploadRun(0);
    isFinished = true;
    return List.copyOf(files);
  }

  private void uploadRun(long minBytes) {
    lock.writeLock().lock();
    try {
      checkNoFailure();
      if (runBytes.get() >= minBytes) {
        sorter.finishInput();
        files.addAll(writeFiles());
        sorter.close();
        sorter = new ExternalSorter(resources, VersionPolicy.ALL);
        runBytes.set(0);
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void checkNoFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  private List<FileReference> writeFiles() {
    long totalBytes = KeySample.sumBytes(sorter.listSamples());
    if (totalBytes == 0) {
      return List.of();
    }
    // One slice for each thread, because the last file of a slice is not full.
    long sliceBytes =
        Math.max(
            fileWriter.getBytesPerThread(), Math.ceilDiv(totalBytes, fileWriter.getThreadCount()));
    try (var pool = new ThreadPool("write-log", fileWriter.getThreadCount())) {
      return pool
          .mapAll(
              sorter.splitKeySpace(sliceBytes),
              slice -> fileWriter.writeFiles(backup, sorter.openCursor(slice), slice, kind))
          .stream()
          .flatMap(List::stream)
          .toList();
    }
  }

  /** Deletes the runs of an unfinished log. Otherwise each failed attempt would add a copy. */
  @Override
  public void close() {
    sorter.close();
    if (!isFinished && !files.isEmpty()) {
      backup.store().deleteObjects(Lists.transform(files, FileReference::getName));
    }
  }
}
