package io.tidemark.compactor;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.restore.ImageFormat;
import io.tidemark.api.restore.RestoreSink.VersionWriter;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.Image;
import io.tidemark.archive.proto.ImageList;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.image.ImageFiles;
import io.tidemark.restore.image.SnapshotImages;
import io.tidemark.restore.scan.CompactedState;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.RestoredVersions;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.ServiceLoader;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Stores the images of the newest snapshot, and deletes those of the others. Nothing depends on an
 * image, so neither step involves the window. Each finished slice has a list, which restores use at
 * once, and which makes a later or concurrent build skip that slice. Thread-safe.
 */
public final class ImageBuilder {
  /** The keys and values of one image: ten times the most changes that can accompany it. */
  private static final long IMAGE_BYTES = 40_000_000;

  private static final int MIN_IMAGES_PER_SLICE = 4;
  private static final int MAX_SLICE_COUNT = 4000;

  /** The input, the frames and the sealed file. */
  private static final int COPIES_PER_IMAGE = 3;

  private final List<ImageFormat> formats;
  private final SortResources resources;
  private final long imageBytes;
  private final Cache<String, Boolean> finishedManifests =
      CacheBuilder.newBuilder().maximumSize(1000).build();

  /** Builds the images of every format on the class path. */
  public ImageBuilder(SortResources resources) {
    this(
        ServiceLoader.load(ImageFormat.class).stream().map(ServiceLoader.Provider::get).toList(),
        resources,
        IMAGE_BYTES);
  }

  /** An image ends with the first record that takes it to {@code imageBytes}. */
  public ImageBuilder(List<ImageFormat> formats, SortResources resources, long imageBytes) {
    this.formats = formats;
    this.resources = resources;
    this.imageBytes = imageBytes;
  }

  /** Does nothing if this builder has finished the newest snapshot of {@code backup}. */
  public void buildImages(Backup backup) {
    List<SnapshotEntry> snapshots = backup.window().getSnapshotsList();
    SnapshotEntry snapshot = snapshots.getLast();
    String cacheKey = backup.store().getUrl() + "/" + snapshot.getManifestName();
    if (backup.isInherited(snapshot) || finishedManifests.getIfPresent(cacheKey) != null) {
      return;
    }
    for (SnapshotEntry older : snapshots.subList(0, snapshots.size() - 1)) {
      BackupWrites.deleteObjects(
          backup.store(),
          backup
              .store()
              .listObjects(backup.layout().getImageDirectory(older.getSnapshotTs()))
              .filter(object -> BackupLayout.isImageObjectName(object.name())));
    }
    StoredManifest manifest = backup.readSnapshotManifest(snapshot);
    // Pages from different times are no state until the log is merged into them.
    if (manifest.getRestorableTs() == snapshot.getSnapshotTs()) {
      var state = new CompactedState(backup, snapshot.getSnapshotTs());
      formats.forEach(format -> new Build(backup, snapshot, manifest, state, format).buildSlices());
    }
    finishedManifests.put(cacheKey, true);
  }

  /** The images of one snapshot in one format. */
  private final class Build {
    private final Backup backup;
    private final SnapshotEntry snapshot;
    private final StoredManifest manifest;
    private final CompactedState state;
    private final ImageFormat format;

    Build(
        Backup backup,
        SnapshotEntry snapshot,
        StoredManifest manifest,
        CompactedState state,
        ImageFormat format) {
      this.backup = backup;
      this.snapshot = snapshot;
      this.manifest = manifest;
      this.state = state;
      this.format = format;
    }

    void buildSlices() {
      List<KeyRange> slices =
          state.splitKeySpace(
              Math.max(
                  MIN_IMAGES_PER_SLICE * imageBytes, state.sumLogicalBytes() / MAX_SLICE_COUNT));
      List<Integer> indexes = new ArrayList<>(IntStream.range(0, slices.size()).boxed().toList());
      Collections.shuffle(indexes);
      int threadCount =
          Math.clamp(
              SortResources.PROCESS_BUDGET_BYTES / COPIES_PER_IMAGE / imageBytes,
              1,
              resources.threadCount());
      try (var pool = new ThreadPool("build-images", threadCount)) {
        var _ = pool.mapAll(indexes, index -> tryBuildSlice(index, slices.get(index)));
      }
    }

    private boolean tryBuildSlice(int index, KeyRange slice) {
      long snapshotTs = snapshot.getSnapshotTs();
      String prefix =
          SnapshotImages.getListPrefix(backup.layout(), snapshotTs, format.getName()) + index + "-";
      if (StoredDirectory.listByPrefix(backup.store(), prefix).findAny().isPresent()
          || WindowTransitions.getNewestSnapshotTs(BackupWrites.reopenBackup(backup).window())
              > snapshotTs) {
        return false;
      }
      var list =
          ImageList.newBuilder()
              .setManifestName(backup.layout().toRelativeName(snapshot.getManifestName()))
              .setFormat(format.getName());
      for (KeyRange range : manifest.getTaskRanges().clip(slice)) {
        list.addAllImages(
            state.readRecords(
                KeyRanges.of(range),
                Collections.emptyIterator(),
                List.of(),
                new SortResources(resources.temporaryDirectory(), imageBytes, 1),
                /* blockListener= */ _ -> {},
                cursor -> storeImages(cursor, range)));
      }
      BackupWrites.uploadFile(
          backup,
          prefix + UUID.randomUUID() + ".image-list",
          BackupWrites.createWriter(backup).sealFile(FileFooter.newBuilder().setImageList(list)));
      return true;
    }

    /** Stores the rows of {@code cursor} as images whose ranges partition {@code range}. */
    private List<Image> storeImages(RecordCursor cursor, KeyRange range) {
      List<Image> images = new ArrayList<>();
      Key startKey = cursor.advanceRow() ? range.startKey() : range.endKey();
      while (!startKey.equals(range.endKey())) {
        var image = Image.newBuilder().setSnapshotTs(snapshot.getSnapshotTs());
        var remainingRange = new KeyRange(startKey, range.endKey());
        format.buildImage(
            writer -> writeRows(cursor, remainingRange, writer, image),
            contents ->
                storeFile(
                    ImageFiles.encodeImage(contents, BackupWrites.createWriter(backup)), image));
        images.add(image.build());
        startKey = SnapshotImages.getRange(images.getLast()).endKey();
      }
      return images;
    }

    /** Writes the current row and the next ones, and describes them in {@code image}. */
    private void writeRows(
        RecordCursor cursor, KeyRange range, VersionWriter writer, Image.Builder image) {
      boolean hasRow = true;
      for (; hasRow && image.getLogicalBytes() < imageBytes; hasRow = cursor.advanceRow()) {
        byte[] block = cursor.getBlock();
        int offset = cursor.getOffset();
        RestoredVersions.writeVersion(block, offset, writer);
        image
            .setKeyCount(image.getKeyCount() + 1)
            .setHashSum(image.getHashSum() + Records.hashPair(block, offset))
            .setLogicalBytes(
                image.getLogicalBytes()
                    + Records.getKeyLength(block, offset)
                    + Records.getValueLength(block, offset));
      }
      Key endKey =
          hasRow
              ? Key.wrap(Records.copyKey(cursor.getBlock(), cursor.getOffset()))
              : range.endKey();
      image.setRange(new KeyRange(range.startKey(), endKey).toMessage());
    }

    private void storeFile(SealedFile file, Image.Builder image) {
      String name =
          "%s%s/%s.image"
              .formatted(
                  backup.layout().getImageDirectory(snapshot.getSnapshotTs()),
                  format.getName(),
                  UUID.randomUUID());
      // It replaces nothing, so it is not read back.
      BackupWrites.uploadObject(backup, name, file.content());
      image.setFile(file.metadata().toReference(name).toBuilder().clearRecords());
    }
  }
}
