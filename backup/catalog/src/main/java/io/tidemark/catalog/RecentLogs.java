package io.tidemark.catalog;

import com.google.common.primitives.Longs;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The small compacted logs after the compacted time, which spare a reader most segments.
 *
 * <p>They are optional: no window names them, their segments are deleted no earlier than they are,
 * and whoever cannot read one reads those. Each holds only published times, and its manifest is
 * written last.
 */
public final class RecentLogs {
  /** Names sort by the end time, so that a listing can start at a time. */
  private static final Pattern RELATIVE_NAME =
      Pattern.compile("(?<until>\\d{19})-(?<after>\\d{19})-[\\p{XDigit}-]{36}/(?<file>[^/]+)");

  /** An object in the directory of the log of {@code (afterTs, untilTs]}. */
  public record StoredFile(ObjectSummary object, long afterTs, long untilTs, String fileName) {
    public boolean isManifest() {
      return fileName.equals("manifest");
    }

    /** Returns whether the log continues one that ends at {@code coveredTs}. */
    public boolean continuesFrom(long coveredTs) {
      return afterTs <= coveredTs && coveredTs < untilTs;
    }

    /** Returns the entry of the log whose manifest this is. */
    public CompactedLogEntry toEntry() {
      return CompactedLogEntry.newBuilder()
          .setAfterTs(afterTs)
          .setUntilTs(untilTs)
          .setManifestName(object.name())
          .build();
    }
  }

  private RecentLogs() {}

  /** Returns a new, unique directory for the manifest and the files of a recent log. */
  public static String generateDirectory(BackupLayout layout, long afterTs, long untilTs) {
    return "%s%019d-%019d-%s/"
        .formatted(getRootDirectory(layout), untilTs, afterTs, UUID.randomUUID());
  }

  /**
   * Returns a view whose window also has the recent logs that continue it without a gap and end at
   * or before {@code limitTs}, or {@code backup} if there is none. The view must not be stored.
   */
  public static Backup appendLogs(Backup backup, long limitTs) {
    List<CompactedLogEntry> logs = new ArrayList<>();
    for (StoredFile file : listFiles(backup, backup.getCompactedTs(), limitTs).toList()) {
      long coveredTs = logs.isEmpty() ? backup.getCompactedTs() : logs.getLast().getUntilTs();
      if (file.isManifest() && file.continuesFrom(coveredTs)) {
        logs.add(file.toEntry());
      }
    }
    return logs.isEmpty()
        ? backup
        : backup.pinWindow(backup.window().toBuilder().addAllCompactedLogs(logs).build());
  }

  /** Lists the objects of the logs, finished or not, that end in {@code (afterTs, untilTs]}. */
  public static Stream<ObjectSummary> listObjects(Backup backup, long afterTs, long untilTs) {
    return listFiles(backup, afterTs, untilTs).map(StoredFile::object);
  }

  /** As {@link #listObjects}, in the order of the end times. */
  public static Stream<StoredFile> listFiles(Backup backup, long afterTs, long untilTs) {
    String root = getRootDirectory(backup.layout());
    return backup
        .store()
        .listObjects(root, "%s%019d".formatted(root, afterTs + 1))
        .flatMap(object -> parseName(object, object.name().substring(root.length())).stream())
        .takeWhile(file -> file.untilTs() <= untilTs);
  }

  private static Optional<StoredFile> parseName(ObjectSummary object, String relativeName) {
    Matcher matcher = RELATIVE_NAME.matcher(relativeName);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Long afterTs = Longs.tryParse(matcher.group("after"));
    Long untilTs = Longs.tryParse(matcher.group("until"));
    return afterTs == null || untilTs == null
        ? Optional.empty()
        : Optional.of(new StoredFile(object, afterTs, untilTs, matcher.group("file")));
  }

  private static String getRootDirectory(BackupLayout layout) {
    return layout.getCompactedRootDirectory() + "recent/";
  }
}
