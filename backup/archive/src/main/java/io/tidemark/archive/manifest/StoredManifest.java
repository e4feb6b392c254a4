package io.tidemark.archive.manifest;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The manifest of a snapshot, or of a part of one. It reads pages on demand and keeps a bounded
 * number of them; a missing or damaged page throws {@link DamagedObjectException}. Thread-safe.
 */
public final class StoredManifest {
  private static final int PARALLEL_PAGE_READS = 8;
  private static final int MAX_CACHED_PAGES = 16;

  private final ObjectStore store;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final long snapshotTs;
  private final long restorableTs;
  private final KeyRanges taskRanges;
  private final List<FileReference> inlineFiles;
  private final List<FileReference> pages;
  private final Optional<ParentLink> parent;
  private final Cache<String, List<FileReference>> filesByPage =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_PAGES).build();

  public StoredManifest(
      ObjectStore store, BackupLayout layout, Encryption encryption, SnapshotManifest root) {
    this.store = store;
    this.layout = layout;
    this.encryption = encryption;
    snapshotTs = root.getSnapshotTs();
    restorableTs = Math.max(snapshotTs, root.getRestorableTs());
    taskRanges = KeyRanges.fromMessages(root.getTaskRangesList());
    inlineFiles =
        root.getFilesList().stream()
            .map(layout::relocateFile)
            .sorted(FileRanges.FILE_ORDER)
            .toList();
    pages = root.getPagesList().stream().map(layout::relocateFile).toList();
    parent =
        root.hasParent() ? Optional.of(ParentLink.fromMessage(root.getParent())) : Optional.empty();
  }

  /** Returns the parent whose state this base stands for. Release 0.5.0 did not record it. */
  public Optional<ParentLink> findParent() {
    return parent;
  }

  public boolean hasFiles() {
    return !inlineFiles.isEmpty() || !pages.isEmpty();
  }

  /** Returns whether release 0.4.0 wrote it, whose entries have no covered ranges. */
  public boolean lacksCoveredRanges() {
    return inlineFiles.stream().anyMatch(file -> file.getCoveredRangesCount() == 0);
  }

  public long getSnapshotTs() {
    return snapshotTs;
  }

  /**
   * Returns the time of the latest page. With the log, the snapshot gives every state from then.
   */
  public long getRestorableTs() {
    return restorableTs;
  }

  public KeyRanges getTaskRanges() {
    return taskRanges;
  }

  /** Returns the objects besides the manifest and the files that the snapshot needs. */
  public List<FileReference> listPages() {
    return pages;
  }

  /** Streams every file, in {@link FileRanges#FILE_ORDER}. */
  public Stream<FileReference> streamFiles() {
    return streamFiles(KeyRanges.ALL);
  }

  /** Streams the files that overlap {@code ranges}, and reads only the pages that do. */
  public Stream<FileReference> streamFiles(KeyRanges ranges) {
    Stream<FileReference> files =
        pages.isEmpty()
            ? inlineFiles.stream()
            : readPages(selectOverlapping(pages.stream(), ranges));
    return selectOverlapping(files, ranges);
  }

  /** Returns the number of files that overlap {@code ranges}. */
  public long countFiles(KeyRanges ranges) {
    return sumOverFiles(ranges, _ -> 1, FileReference::getListedFileCount);
  }

  /** Returns the stored size of all files, without reading a page. */
  public long sumStoredBytes() {
    return sumOverFiles(
        KeyRanges.ALL, FileReference::getSizeBytes, FileReference::getListedSizeBytes);
  }

  /** Returns the size of all keys and values in the files that overlap {@code ranges}. */
  public long sumLogicalBytes(KeyRanges ranges) {
    ToLongFunction<FileReference> getBytes = file -> file.getRecords().getLogicalBytes();
    return sumOverFiles(ranges, getBytes, getBytes);
  }

  /** Reads only the pages that {@code ranges} overlaps in part. */
  private long sumOverFiles(
      KeyRanges ranges,
      ToLongFunction<FileReference> fileValue,
      ToLongFunction<FileReference> pageValue) {
    Stream<FileReference> partialPages =
        selectOverlapping(pages.stream(), ranges).filter(page -> !isEnclosed(page, ranges));
    return pages.stream().filter(page -> isEnclosed(page, ranges)).mapToLong(pageValue).sum()
        + selectOverlapping(Stream.concat(inlineFiles.stream(), readPages(partialPages)), ranges)
            .mapToLong(fileValue)
            .sum();
  }

  private boolean isEnclosed(FileReference page, KeyRanges ranges) {
    return taskRanges.clip(FileRanges.getRanges(page).getSpan()).stream()
        .allMatch(ranges::encloses);
  }

  private static Stream<FileReference> selectOverlapping(
      Stream<FileReference> files, KeyRanges ranges) {
    return files.filter(file -> ranges.overlaps(FileRanges.getRanges(file)));
  }

  private Stream<FileReference> readPages(Stream<FileReference> selectedPages) {
    return selectedPages
        .gather(Gatherers.mapConcurrent(PARALLEL_PAGE_READS, this::readPage))
        .flatMap(List::stream);
  }

  private List<FileReference> readPage(FileReference page) {
    List<FileReference> files = filesByPage.getIfPresent(page.getName());
    if (files == null) {
      BlockFileReader reader = BlockFileReader.download(store, page.getName(), encryption);
      reader.checkFileId(page.getFileId());
      files =
          reader.getFooter().getManifestPage().getFilesList().stream()
              .map(layout::relocateFile)
              .toList();
      filesByPage.put(page.getName(), files);
    }
    return files;
  }
}
