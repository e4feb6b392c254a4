package io.tidemark.coordinator.snapshot;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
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
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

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
   * @param sortedBytes the size of the entries that are sorted in the heap at once
   */
  record Limits(long pageBytes, long sortedBytes) {
    /** About 100,000 files with short keys. */
    private static final long MAX_SORTED_BYTES = 24 << 20;

    static final Limits DEFAULT =
        new Limits(
            ManifestWriter.DEFAULT_PAGE_BYTES,
            Math.min(MAX_SORTED_BYTES, Runtime.getRuntime().maxMemory() / 128));
  }

  private final ObjectStore store;
  private final TaskSpec spec;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final WriteKeySelector keySelector;
  private final Limits limits;
  private final List<String> partNames = new ArrayList<>();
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

  void addPart(String name) {
    partNames.add(name);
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
    String name = layout.getSnapshotPartDirectory(spec.startTs()) + UUID.randomUUID();
    uploadPart(name, files);
    addPart(name);
    files.forEach(_ -> bufferedBytes.addAndGet(-bufferedFiles.remove().getSerializedSize()));
  }

  private void uploadPart(String name, List<FileReference> files) {
    var ranges =
        KeyRanges.fromMessages(
            files.stream().flatMap(file -> file.getCoveredRangesList().stream()).toList());
    var part =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(spec.startTs())
            .addAllTaskRanges(ranges.toMessages())
            .addAllFiles(files);
    uploadFile(
        name, keySelector.createWriter().sealFile(FileFooter.newBuilder().setSnapshotPart(part)));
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
    FileReference previous = null;
    for (var files = Iterators.mergeSorted(sortRuns(), FileRanges.FILE_ORDER); files.hasNext(); ) {
      FileReference file = files.next();
      if (previous == null || !file.getName().equals(previous.getName())) {
        writer.addFile(file);
      }
      previous = file;
    }
    return writer.sealManifest(spec.ranges());
  }

  /** Returns all entries as sorted runs. Only the last run stays in the heap. */
  private List<Iterator<FileReference>> sortRuns() {
    List<Iterator<FileReference>> runs = new ArrayList<>();
    List<FileReference> run = new ArrayList<>(bufferedFiles);
    long runBytes = 0;
    for (List<String> batch : Lists.partition(partNames, getParallelPartReads())) {
      if (runBytes >= limits.sortedBytes()) {
        runs.add(storeRun(run));
        run.clear();
        runBytes = 0;
      }
      for (List<FileReference> files :
          batch.stream().gather(Gatherers.mapConcurrent(batch.size(), this::readPart)).toList()) {
        run.addAll(files);
        runBytes += files.stream().mapToLong(FileReference::getSerializedSize).sum();
      }
    }
    run.sort(FileRanges.FILE_ORDER);
    runs.add(run.iterator());
    return runs;
  }

  /**
   * Stores {@code files} in order, as objects that are named like pages. No manifest lists those,
   * so a compactor deletes them together with the parts.
   */
  private Iterator<FileReference> storeRun(List<FileReference> files) {
    files.sort(FileRanges.FILE_ORDER);
    long runBytes = files.stream().mapToLong(FileReference::getSerializedSize).sum();
    int filesPerPage = Math.clamp(files.size() * limits.pageBytes() / runBytes, 1, files.size());
    List<String> names =
        Lists.partition(files, filesPerPage).stream()
            .gather(
                Gatherers.mapConcurrent(
                    getParallelPartReads(),
                    page -> {
                      String name = layout.generateManifestPageName(spec.startTs());
                      uploadPart(name, page);
                      return name;
                    }))
            .toList();
    return Iterators.concat(
        Iterators.transform(names.iterator(), name -> readPart(name).iterator()));
  }

  private void uploadFile(String name, SealedFile file) {
    RETRY_POLICY.runWithRetries(() -> store.putImmutable(name, file.content()));
  }
}
