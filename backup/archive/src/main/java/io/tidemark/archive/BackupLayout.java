package io.tidemark.archive;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.storage.ObjectStores;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of one incarnation's objects, relative to the storage URL. */
public record BackupLayout(TaskName task, IncarnationId incarnation) {

  /**
   * The most seal time between a delta report in a footer and the full report that it derives from.
   * It bounds how long a segment can be needed as the parent of another.
   */
  public static final Duration MAX_REPORT_CHAIN_SPAN = Duration.ofMinutes(10);

  private static final String COMBINED_SUFFIX = ".combined.segment";
  private static final DateTimeFormatter SEAL_TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd/HHmm/ssSSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  private static final DateTimeFormatter SEAL_MINUTE_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd/HHmm/", Locale.ROOT).withZone(ZoneOffset.UTC);

  private static final Pattern SEGMENT_FILE_NAME =
      Pattern.compile(
          "\\d+-(?<run>(?<node>.+)-\\p{XDigit}{16})-\\p{XDigit}{12}(\\.combined)?\\.segment");

  private static final Pattern SNAPSHOT_OBJECT_NAME =
      Pattern.compile(
          "data/[\\p{XDigit}-]{36}\\.snapshot|(parts|pages)/[\\p{XDigit}-]{36}|manifest(-[\\p{XDigit}-]{36}(-from-\\d+)?)?");

  private static final Pattern RESTORABLE_TS_SUFFIX = Pattern.compile("-from-(\\d{1,19})$");

  /** Returns the directory that holds every object of the incarnation. */
  public String getRootDirectory() {
    return task + "/" + incarnation + "/";
  }

  /** Returns {@code name}, which must be in the root directory, relative to that directory. */
  public String toRelativeName(String name) {
    return name.substring(getRootDirectory().length());
  }

  /**
   * Returns the name in this layout of the object that a window or manifest calls {@code
   * storedName}. A stored name starts with the task name under which it was written, which differs
   * in a copy of the backup.
   *
   * @throws DamagedObjectException if {@code storedName} is not a name of this incarnation
   */
  public String relocateName(String storedName) {
    int taskEnd = storedName.indexOf('/');
    if (!storedName.startsWith("/" + incarnation + "/", taskEnd) || storedName.contains("/../")) {
      throw new DamagedObjectException(storedName, "is not part of incarnation " + incarnation);
    }
    return task + storedName.substring(taskEnd);
  }

  /** Returns {@code file} with its {@linkplain #relocateName relocated name}. */
  public FileReference relocateFile(FileReference file) {
    return file.toBuilder().setName(relocateName(file.getName())).build();
  }

  public String getCheckpointName() {
    return getRootDirectory() + ObjectStores.CHECKPOINT_NAME;
  }

  /** The name ends as the checkpoint's does, so that the same bucket policy statements match. */
  public String getFinalCheckpointName() {
    return getRootDirectory() + "final/" + ObjectStores.CHECKPOINT_NAME;
  }

  /** The name ends as the checkpoint's does, so that the same bucket policy statements match. */
  public String getMirrorCheckpointName() {
    return getRootDirectory() + "mirror/" + ObjectStores.CHECKPOINT_NAME;
  }

  public String getWindowName() {
    return getRootDirectory() + "window";
  }

  public String getKeyRecordName() {
    return getRootDirectory() + "keys";
  }

  public String getAuditDirectory() {
    return getRootDirectory() + "audit/";
  }

  /** Returns the name of the object that only a second copy has. */
  public String getCopyMarkerName() {
    return getRootDirectory() + "copy.json";
  }

  /** Returns the name of the object in which compactors report damage. */
  public String getDamageReportsName() {
    return getRootDirectory() + "maintenance.json";
  }

  /** Returns the name of the object in which compactors record how far they have verified. */
  public String getVerificationName() {
    return getRootDirectory() + "verification.json";
  }

  /** Returns the name of the object of {@link UploadProbe}. Nothing reads it. */
  public String getUploadProbeName() {
    return getRootDirectory() + "upload-probe";
  }

  /** Returns a new, unique name for an object that tests storage and is then deleted. */
  public String generateProbeName() {
    return getRootDirectory() + "probe-" + UUID.randomUUID();
  }

  public String getLogDirectory() {
    return getRootDirectory() + "log/";
  }

  /**
   * Returns the name of an object that holds one segment. Names sort by {@code sealTime}, the time
   * of the run's largest closed timestamp, so that a reader can stop early.
   *
   * @param sequence increases with each segment of the run
   */
  public String getSegmentName(Instant sealTime, String node, long runId, long sequence) {
    return "%s-%s-%016x-%012x.segment".formatted(getLogPosition(sealTime), node, runId, sequence);
  }

  /**
   * Returns a new, unique name for a combined object. Objects that hold the same runs have the same
   * {@linkplain #findSegmentRun run part}, so the last object of each run part includes the last
   * segment of each run.
   *
   * @param sealTime the latest seal time of the segments
   */
  public String generateCombinedName(Instant sealTime, String uploader, Set<Long> runIds) {
    long runDigest = runIds.stream().mapToLong(Long::longValue).sum(); // The IDs are random.
    return "%s-%s-%016x-%012x%s"
        .formatted(
            getLogPosition(sealTime),
            uploader,
            runDigest,
            ThreadLocalRandom.current().nextLong(1L << 48),
            COMBINED_SUFFIX);
  }

  public static boolean isCombinedName(String name) {
    return name.endsWith(COMBINED_SUFFIX);
  }

  /** Returns false for a foreign file in the log directory, such as {@code Thumbs.db}. */
  public static boolean isSegmentName(String name) {
    return findSegmentRun(name).isPresent();
  }

  /** Returns the node in {@code name}, if that is the name of a segment. */
  public static Optional<String> findSegmentNode(String name) {
    return findSegmentNamePart(name, "node");
  }

  /** Returns the node and run ID in {@code name}, if that is the name of a segment. */
  public static Optional<String> findSegmentRun(String name) {
    return findSegmentNamePart(name, "run");
  }

  private static Optional<String> findSegmentNamePart(String name, String part) {
    Matcher matcher = SEGMENT_FILE_NAME.matcher(name.substring(name.lastIndexOf('/') + 1));
    return matcher.matches() ? Optional.of(matcher.group(part)) : Optional.empty();
  }

  /** Returns the {@code startAfter} value that lists the segments sealed from {@code sealTime}. */
  public String getLogPosition(Instant sealTime) {
    return getLogDirectory() + SEAL_TIME_FORMAT.format(sealTime);
  }

  /** Returns the directory of the segments that were sealed in the minute of {@code sealTime}. */
  public String getLogMinuteDirectory(Instant sealTime) {
    return getLogDirectory() + SEAL_MINUTE_FORMAT.format(sealTime);
  }

  /** Returns the seal time in {@code name}, if that is the name of a segment. */
  public Optional<Instant> findSealTime(String name) {
    int startIndex = getLogDirectory().length();
    int endIndex = name.indexOf('-', startIndex);
    if (!name.startsWith(getLogDirectory()) || endIndex < 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          SEAL_TIME_FORMAT.parse(name.substring(startIndex, endIndex), Instant::from));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  /** Returns the minute of a segment's name or of a log position. */
  public Optional<Instant> findSealMinute(String name) {
    if (!name.startsWith(getLogDirectory())) {
      return Optional.empty();
    }
    try {
      String directory = name.substring(getLogDirectory().length(), name.lastIndexOf('/') + 1);
      return Optional.of(SEAL_MINUTE_FORMAT.parse(directory, Instant::from));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  public String getCompactedRootDirectory() {
    return getRootDirectory() + "compacted/";
  }

  /** Returns a new, unique directory for the manifest and the files of a compacted log. */
  public String generateCompactedLogDirectory(long afterTs, long untilTs) {
    return getCompactedRootDirectory() + afterTs + "-" + untilTs + "-" + UUID.randomUUID() + "/";
  }

  public String getSnapshotRootDirectory() {
    return getRootDirectory() + "snapshot/";
  }

  public String getSnapshotDirectory(long snapshotTs) {
    return getSnapshotRootDirectory() + snapshotTs + "/";
  }

  /** Returns the directory of a snapshot's data files. It does not contain the manifest. */
  public String getSnapshotDataDirectory(long snapshotTs) {
    return getSnapshotDirectory(snapshotTs) + "data/";
  }

  /** Returns the directory in which the builders of a snapshot record their progress. */
  public String getSnapshotPartDirectory(long snapshotTs) {
    return getSnapshotDirectory(snapshotTs) + "parts/";
  }

  /** Returns the directory of a snapshot's images. No reader needs its objects. */
  public String getImageDirectory(long snapshotTs) {
    return getSnapshotDirectory(snapshotTs) + "images/";
  }

  public static boolean isImageObjectName(String name) {
    return name.endsWith(".image") || name.endsWith(".image-list");
  }

  /** Returns a new, unique name for a data file of the snapshot. */
  public String generateSnapshotFileName(long snapshotTs) {
    return getSnapshotDataDirectory(snapshotTs) + UUID.randomUUID() + ".snapshot";
  }

  /** Returns a new, unique name for a page of the snapshot's manifest. */
  public String generateManifestPageName(long snapshotTs) {
    return getSnapshotDirectory(snapshotTs) + "pages/" + UUID.randomUUID();
  }

  /**
   * Returns whether {@code name} is that of a data file, part, page or manifest of the snapshot.
   */
  public boolean isSnapshotObjectName(long snapshotTs, String name) {
    String directory = getSnapshotDirectory(snapshotTs);
    return name.startsWith(directory)
        && SNAPSHOT_OBJECT_NAME.matcher(name.substring(directory.length())).matches();
  }

  public String getManifestName(long snapshotTs) {
    return getSnapshotDirectory(snapshotTs) + "manifest";
  }

  /** Returns a new, unique name for a manifest of the snapshot. */
  public String generateManifestName(long snapshotTs) {
    return getManifestName(snapshotTs) + "-" + UUID.randomUUID();
  }

  /**
   * Returns a new, unique name for the manifest of a snapshot with later pages. Every checkpoint,
   * window and listing that names the manifest so has the earliest restorable time.
   */
  public String generateManifestName(long snapshotTs, long restorableTs) {
    return generateManifestName(snapshotTs) + "-from-" + restorableTs;
  }

  /** Returns the time in such a name, or 0 for any other name. */
  public static long parseRestorableTs(String manifestName) {
    Matcher matcher = RESTORABLE_TS_SUFFIX.matcher(manifestName);
    return matcher.find() ? Long.parseUnsignedLong(matcher.group(1)) : 0;
  }
}
