package io.tidemark.coordinator.snapshot;

import com.google.common.collect.Iterables;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.ManifestWriter;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The manifest entries of an unfinished base snapshot. They move from the heap to parts in storage,
 * from which a new owner resumes and the manifest is built. Only {@link #addFile} is thread-safe.
 */
final class FileCatalog {
  private static final int MAX_PARALLEL_PART_READS = 16;

  /** A manifest takes thousands of requests, and one failure must not discard the others. */
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofBackoff(Duration.ofMillis(50), Duration.ofSeconds(2)).withMaxAttempts(5);

  /**
   * The sizes that bound the heap.
   *
   * @param pageBytes the size of a part, and of a page of the manifest
   * @param sortedBytes the size of the entries that one pass over the parts sorts
   */
  record Limits(long pageBytes, long sortedBytes) {
    /** About 100,000 files with short keys. */
    private static final long MAX_SORTED_BYTES = 24 << 20;

    static final Limits DEFAULT =
        new Limits(
            ManifestWriter.DEFAULT_PAGE_BYTES,
            Math.min(MAX_SORTED_BYTES, Runtime.getRuntime().maxMemory() / 128));
  }

  /** {@code lastFile} has only its first covered range, which orders it. */
  private record Part(String name, FileReference lastFile) {}

  private final ObjectStore store;
  private final TaskSpec spec;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final WriteKeySelector keySelector;
  private final Limits limits;
  private final List<Part> parts = new ArrayList<>();
  private final Queue<FileReference> bufferedFiles = new ConcurrentLinkedQueue<>();
  private final AtomicLong bufferedBytes = new AtomicLong();

  FileCatalog(TaskStorage storage, Encryption encryption, Limits limits) {
    store = storage.store();
    spec = storage.spec();
    layout = storage.getLayout();
    this.encryption = encryption;
    keySelector = new WriteKeySelector(storage::store, layout, encryption);
    this.limits = limits;
  }

  void addFile(FileReference file) {
    bufferedFiles.add(file);
    bufferedBytes.addAndGet(file.getSerializedSize());
  }

  /** Adds a stored part, whose entries are {@code files}. */
  void addPart(String name, List<FileReference> files) {
    FileReference lastFile = Collections.max(files, FileRanges.FILE_ORDER);
    parts.add(
        new Part(
            name,
            lastFile.toBuilder()
                .clearCoveredRanges()
                .addAllCoveredRanges(Iterables.limit(lastFile.getCoveredRangesList(), 1))
                .build()));
  }

  int getParallelPartReads() {
    return Math.clamp(limits.sortedBytes() / limits.pageBytes(), 1, MAX_PARALLEL_PART_READS);
  }

  /** Stores the buffered entries in parts, while they fill one. */
  void storeFullParts() {
    while (bufferedBytes.get() >= limits.pageBytes()) {
      storePart();
    }
  }

  private void storePart() {
    List<FileReference> files = new ArrayList<>();
    Iterator<FileReference> buffered = bufferedFiles.iterator();
    for (long bytes = 0; bytes < limits.pageBytes(); bytes += files.getLast().getSerializedSize()) {
      files.add(buffered.next());
    }
    var ranges =
        KeyRanges.fromMessages(
            files.stream().flatMap(file -> file.getCoveredRangesList().stream()).toList());
    var part =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(spec.startTs())
            .addAllTaskRanges(ranges.toMessages())
            .addAllFiles(files);
    String name = layout.getSnapshotPartDirectory(spec.startTs()) + UUID.randomUUID();
    uploadFile(
        name, keySelector.createWriter().sealFile(FileFooter.newBuilder().setSnapshotPart(part)));
    addPart(name, files);
    files.forEach(_ -> bufferedBytes.addAndGet(-bufferedFiles.remove().getSerializedSize()));
  }

  /** Returns the entries of a part, or throws {@link DamagedObjectException}. */
  List<FileReference> readPart(String name) {
    FileFooter footer =
        RETRY_POLICY.callWithRetries(
            () -> BlockFileReader.download(store, name, encryption).getFooter());
    SnapshotManifest part = footer.getSnapshotPart();
    if (!footer.getIncarnation().equals(spec.incarnation().value())
        || part.getSnapshotTs() != spec.startTs()
        || part.getFilesCount() == 0) {
      throw new DamagedObjectException(name, "is not a part of this snapshot");
    }
    return part.getFilesList();
  }

  /** Returns a manifest of all entries, after storing its pages. */
  SealedFile sealManifest() {
    var writer =
        new ManifestWriter(
            layout,
            spec.startTs(),
            keySelector::createWriter,
            this::uploadFile,
            limits.pageBytes());
    List<FileReference> files = selectFirstFiles(_ -> true);
    while (!files.isEmpty()) {
      files.forEach(writer::addFile);
      FileReference lastFile = files.getLast();
      files = selectFirstFiles(file -> FileRanges.FILE_ORDER.compare(file, lastFile) > 0);
    }
    return writer.sealManifest(spec.ranges());
  }

  /** Returns, in manifest order, the first of the remaining entries. */
  private List<FileReference> selectFirstFiles(Predicate<FileReference> isRemaining) {
    Stream<FileReference> storedFiles =
        parts.stream()
            .filter(part -> isRemaining.test(part.lastFile()))
            .gather(Gatherers.mapConcurrent(getParallelPartReads(), part -> readPart(part.name())))
            .flatMap(List::stream);
    var firstFiles = new FirstFiles(limits.sortedBytes());
    Stream.concat(storedFiles, bufferedFiles.stream())
        .filter(isRemaining)
        .forEach(firstFiles::addFile);
    return firstFiles.listFiles();
  }

  private void uploadFile(String name, SealedFile file) {
    RETRY_POLICY.runWithRetries(() -> store.putImmutable(name, file.content()));
  }
}
