package io.tidemark.restore.image;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.Image;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.storage.ObjectSummary;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Disjoint images of one snapshot. They need not cover it: a restore reads the portable files
 * wherever it has no intact image. Immutable. See journal/restore-images.md.
 */
public final class SnapshotImages {
  public static final SnapshotImages NONE = new SnapshotImages();

  private static final Logger logger = LoggerFactory.getLogger(SnapshotImages.class);
  private static final int PARALLEL_READS = 64;

  private final NavigableMap<Key, Image> imagesByStartKey = new TreeMap<>();

  private SnapshotImages() {}

  /** Returns the start of the names of the lists, each of which has the images of one slice. */
  public static String getListPrefix(BackupLayout layout, long snapshotTs, String format) {
    return layout.getImageDirectory(snapshotTs) + format + "/lists/slice-";
  }

  /** Finds the images within {@code ranges} of the snapshot that {@code timestamp} starts from. */
  public static SnapshotImages readImages(
      Backup backup, long timestamp, String format, KeyRanges ranges) {
    SnapshotEntry snapshot = backup.findSnapshot(timestamp);
    if (backup.isInherited(snapshot)) {
      return readImages(backup.openParent(), backup.getParentLink().restoredTs(), format, ranges);
    }
    List<ObjectSummary> lists =
        StoredDirectory.listByPrefix(
                backup.store(), getListPrefix(backup.layout(), snapshot.getSnapshotTs(), format))
            .toList();
    var result = new SnapshotImages();
    ConcurrentCalls.mapAll(lists, PARALLEL_READS, list -> readList(backup, snapshot, format, list))
        .stream()
        .flatMap(List::stream)
        .filter(image -> ranges.encloses(getRange(image)))
        .forEach(result::addIfDisjoint);
    return result;
  }

  private static List<Image> readList(
      Backup backup, SnapshotEntry snapshot, String format, ObjectSummary list) {
    BackupLayout layout = backup.layout();
    try {
      FileFooter footer =
          BlockFileReader.download(backup.store(), list.name(), backup.encryption()).getFooter();
      // The object's name is not authenticated.
      if (!footer.getIncarnation().equals(layout.incarnation().value())
          || !footer.getImageList().getFormat().equals(format)
          || !footer
              .getImageList()
              .getManifestName()
              .equals(layout.toRelativeName(snapshot.getManifestName()))) {
        throw new DamagedObjectException(list.name(), "lists the images of another snapshot");
      }
      return footer.getImageList().getImagesList().stream()
          .map(image -> image.toBuilder().setFile(layout.relocateFile(image.getFile())).build())
          .toList();
    } catch (TidemarkException e) {
      logger.warn("Restoring without the images of one slice: {}", e.getMessage());
      return List.of();
    }
  }

  /** Builders of different releases may have chosen different slices. */
  private void addIfDisjoint(Image image) {
    KeyRange range = getRange(image);
    Map.Entry<Key, Image> previous = imagesByStartKey.lowerEntry(range.endKey());
    if (previous == null || !getRange(previous.getValue()).overlaps(range)) {
      imagesByStartKey.put(range.startKey(), image);
    }
  }

  public static KeyRange getRange(Image image) {
    return KeyRange.fromMessage(image.getRange());
  }

  /** Returns the images that {@code range} encloses, in key order. */
  public List<Image> listEnclosed(KeyRange range) {
    return imagesByStartKey.subMap(range.startKey(), range.endKey()).values().stream()
        .filter(image -> range.encloses(getRange(image)))
        .toList();
  }

  /**
   * Moves {@code sample} to the start of the image that contains it. Regions and slices end only at
   * samples, and so divide no image.
   */
  public KeySample alignSample(KeySample sample) {
    return Optional.ofNullable(imagesByStartKey.floorEntry(sample.key()))
        .filter(entry -> getRange(entry.getValue()).contains(sample.key()))
        .map(entry -> new KeySample(entry.getKey(), sample.sizeBytes()))
        .orElse(sample);
  }
}
