package io.tidemark.archive.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the manifest of one snapshot, and holds one page of it in memory. A manifest whose files
 * fit in one page lists them itself. Not thread-safe.
 */
public final class ManifestWriter {
  /** About 1,000 files. */
  public static final long DEFAULT_PAGE_BYTES = 256 << 10;

  private final BackupLayout layout;
  private final long snapshotTs;
  private final Supplier<BlockFileWriter> writerSupplier;
  private final BiConsumer<String, SealedFile> uploader;
  private final long pageBytes;
  private final List<FileReference> pages = new ArrayList<>();
  private final List<FileReference> files = new ArrayList<>();
  private long bufferedBytes;
  private long restorableTs;
  private @Nullable FileReference lastFile;

  /** {@code uploader} stores a page under the given name. */
  public ManifestWriter(
      BackupLayout layout,
      long snapshotTs,
      Supplier<BlockFileWriter> writerSupplier,
      BiConsumer<String, SealedFile> uploader,
      long pageBytes) {
    this.layout = layout;
    this.snapshotTs = snapshotTs;
    this.writerSupplier = writerSupplier;
    this.uploader = uploader;
    this.pageBytes = pageBytes;
  }

  /** Adds the next file in {@link FileRanges#FILE_ORDER}. */
  public void addFile(FileReference file) {
    checkArgument(
        lastFile == null || FileRanges.FILE_ORDER.compare(lastFile, file) <= 0,
        "file %s is not in manifest order",
        file.getName());
    if (bufferedBytes >= pageBytes) {
      storePage();
    }
    files.add(file);
    bufferedBytes += file.getSerializedSize();
    lastFile = file;
    restorableTs = Math.max(restorableTs, file.getRestorableTs());
  }

  /** Stores the last page, and returns the manifest for the caller to store. */
  public SealedFile sealManifest(KeyRanges taskRanges) {
    if (pages.isEmpty()) {
      return writerSupplier.get().sealManifest(snapshotTs, taskRanges, files);
    }
    storePage();
    var manifest =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(snapshotTs)
            .addAllTaskRanges(taskRanges.toMessages())
            .addAllPages(pages)
            .setRestorableTs(restorableTs);
    return writerSupplier
        .get()
        .sealFile(FileFooter.newBuilder().setManifest(manifest), BlockFileWriter.EXTENDED_VERSION);
  }

  private void storePage() {
    var content = SnapshotManifest.newBuilder().setSnapshotTs(snapshotTs).addAllFiles(files);
    SealedFile page =
        writerSupplier.get().sealFile(FileFooter.newBuilder().setManifestPage(content));
    String name = layout.generateManifestPageName(snapshotTs);
    uploader.accept(name, page);
    var spans =
        new KeyRanges(files.stream().map(file -> FileRanges.getRanges(file).getSpan()).toList());
    pages.add(
        page.metadata().toReference(name).toBuilder()
            .addCoveredRanges(spans.getSpan().toMessage())
            .setRecords(
                RecordSummary.newBuilder()
                    .setLogicalBytes(
                        files.stream()
                            .mapToLong(file -> file.getRecords().getLogicalBytes())
                            .sum()))
            .setListedFileCount(files.size())
            .setListedSizeBytes(files.stream().mapToLong(FileReference::getSizeBytes).sum())
            .build());
    files.clear();
    bufferedBytes = 0;
  }
}
