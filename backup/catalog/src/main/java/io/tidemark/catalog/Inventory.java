package io.tidemark.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the objects of a snapshot or compacted log in storage. It reads the manifest, compares it
 * with a listing by name and size, and throws {@link DamagedObjectException} on a difference. It
 * also checks the footer of each file that was written after the manifest, as an overwrite is.
 */
public final class Inventory {
  private Inventory() {}

  /** Returns the other objects in the snapshot's directory, in name order. */
  @CanIgnoreReturnValue
  public static List<ObjectSummary> checkSnapshot(Backup backup, SnapshotEntry snapshot) {
    StoredManifest manifest = backup.readSnapshotManifest(snapshot);
    return checkFiles(
        backup,
        snapshot.getManifestName(),
        Stream.concat(manifest.listPages().stream(), manifest.streamFiles()).toList());
  }

  /** Checks only the files of {@code ranges}, as a child of some of its parent's ranges needs. */
  public static void checkSnapshot(Backup backup, SnapshotEntry snapshot, KeyRanges ranges) {
    StoredManifest manifest = backup.readSnapshotManifest(snapshot);
    var _ =
        checkFiles(
            backup,
            snapshot.getManifestName(),
            Stream.concat(manifest.listPages().stream(), manifest.streamFiles())
                .filter(file -> FileRanges.mayCoverAny(file, ranges))
                .toList());
  }

  public static void checkLog(Backup backup, CompactedLogEntry log) {
    checkLog(backup, log, KeyRanges.ALL);
  }

  /** Checks only the files that have a record in {@code ranges}, and the replay state. */
  public static void checkLog(Backup backup, CompactedLogEntry log, KeyRanges ranges) {
    CompactedManifest manifest = backup.readCompactedManifest(log);
    List<FileReference> files = new ArrayList<>(manifest.getFilesList());
    files.removeIf(file -> !ranges.overlaps(FileRanges.getRanges(file)));
    if (manifest.hasReplayStateFile()) {
      files.add(manifest.getReplayStateFile());
    }
    var _ = checkFiles(backup, log.getManifestName(), files);
  }

  private static List<ObjectSummary> checkFiles(
      Backup backup, String manifestName, List<FileReference> files) {
    Map<String, ObjectSummary> objects = new TreeMap<>();
    backup
        .store()
        .listObjects(StoredDirectory.getDirectoryName(manifestName))
        .forEach(object -> objects.put(object.name(), object));
    ObjectSummary manifest = objects.remove(manifestName);
    for (FileReference file : files) {
      ObjectSummary object = objects.get(file.getName());
      if (object == null) {
        throw new DamagedObjectException(file.getName(), "is missing");
      }
      if (object.sizeBytes() != file.getSizeBytes()) {
        throw new DamagedObjectException(
            file.getName(),
            "has %d bytes, but its manifest lists %d"
                .formatted(object.sizeBytes(), file.getSizeBytes()));
      }
      if (manifest == null || object.lastModified().isAfter(manifest.lastModified())) {
        var _ = backup.openFile(file);
      }
    }
    files.forEach(file -> objects.remove(file.getName()));
    return List.copyOf(objects.values());
  }
}
