package io.tidemark.catalog;

import com.google.common.primitives.Longs;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The directory of one snapshot or compacted log, as its name describes it. The window may or may
 * not name it, and it may be incomplete.
 *
 * @param name ends with a slash
 * @param afterTs equals {@code untilTs} for a snapshot
 */
public record StoredDirectory(String name, Kind kind, long afterTs, long untilTs) {
  /** What a directory holds. */
  public enum Kind {
    SNAPSHOT,
    COMPACTED_LOG
  }

  private static final Pattern RELATIVE_NAME =
      Pattern.compile(
          "snapshot/(?<snapshot>\\d+)/|compacted/(?<after>\\d+)-(?<until>\\d+)-[\\p{XDigit}-]{36}/");

  /** Lists the directories of {@code backup}, and omits foreign ones. */
  public static List<StoredDirectory> listDirectories(Backup backup) {
    return listAllDirectories(backup).stream()
        .filter(directory -> directory.isSinceStart(backup))
        .toList();
  }

  /** Also lists those before the start time, which an edit of the checkpoint can raise. */
  static List<StoredDirectory> listAllDirectories(Backup backup) {
    BackupLayout layout = backup.layout();
    return Stream.of(layout.getSnapshotRootDirectory(), layout.getCompactedRootDirectory())
        .flatMap(
            parent ->
                backup.store().listDirectories(parent).stream().map(name -> parent + name + "/"))
        .flatMap(name -> parseName(layout, name).stream())
        .toList();
  }

  /** Returns empty unless {@code name} can be a snapshot or compacted log of {@code backup}. */
  public static Optional<StoredDirectory> parseName(Backup backup, String name) {
    return parseName(backup.layout(), name).filter(directory -> directory.isSinceStart(backup));
  }

  private boolean isSinceStart(Backup backup) {
    return afterTs >= backup.checkpoint().task().startTs();
  }

  static Optional<StoredDirectory> parseName(BackupLayout layout, String name) {
    Matcher matcher = RELATIVE_NAME.matcher(layout.toRelativeName(name));
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Kind kind = matcher.group("snapshot") == null ? Kind.COMPACTED_LOG : Kind.SNAPSHOT;
    Long afterTs = Longs.tryParse(matcher.group(kind == Kind.SNAPSHOT ? "snapshot" : "after"));
    Long untilTs = Longs.tryParse(matcher.group(kind == Kind.SNAPSHOT ? "snapshot" : "until"));
    return afterTs == null || untilTs == null
        ? Optional.empty()
        : Optional.of(new StoredDirectory(name, kind, afterTs, untilTs));
  }

  /** Returns the directory of a manifest, which also holds every file that the manifest names. */
  public static String getDirectoryName(String manifestName) {
    return manifestName.substring(0, manifestName.lastIndexOf('/') + 1);
  }

  /** Lists the directories of the snapshots and logs that {@code window} uses. */
  public static List<String> listNamedDirectories(Window window) {
    return Stream.concat(
            window.getSnapshotsList().stream().map(SnapshotEntry::getManifestName),
            window.getCompactedLogsList().stream().map(CompactedLogEntry::getManifestName))
        .map(StoredDirectory::getDirectoryName)
        .toList();
  }

  /** Lists the manifests. Concurrent builders of a snapshot each store their own. */
  public Stream<ObjectSummary> listManifests(ObjectStore store) {
    return listByPrefix(store, name + "manifest");
  }

  /**
   * Lists the objects whose names start with {@code prefix}, which ends with part of a file name.
   */
  public static Stream<ObjectSummary> listByPrefix(ObjectStore store, String prefix) {
    return store
        .listObjects(getDirectoryName(prefix), prefix.substring(0, prefix.length() - 1))
        .dropWhile(object -> object.name().compareTo(prefix) < 0)
        .takeWhile(object -> object.name().startsWith(prefix));
  }

  /**
   * Returns those of {@code directories} that have an object, in name order. In a versioned bucket,
   * MinIO also lists a directory whose objects are all deleted. One listing skips a run of them.
   */
  public static List<StoredDirectory> selectNonEmpty(
      ObjectStore store, List<StoredDirectory> directories) {
    List<StoredDirectory> selected = new ArrayList<>();
    String nextName = "";
    for (StoredDirectory directory :
        directories.stream().sorted(Comparator.comparing(StoredDirectory::name)).toList()) {
      String name = directory.name();
      if (nextName.compareTo(name) < 0) {
        String parent = getDirectoryName(name.substring(0, name.length() - 1));
        nextName =
            store
                .listObjects(parent, name)
                .findFirst()
                .map(ObjectSummary::name)
                .orElse(parent + Character.MAX_VALUE);
      }
      if (nextName.startsWith(name)) {
        selected.add(directory);
      }
    }
    return selected;
  }
}
