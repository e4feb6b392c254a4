package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.DownloadedObject;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.verify.Shard;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the immutable objects that a destination lacks. It never replaces one, so it checks every
 * frame before the upload: a damaged object in the destination would stay there.
 *
 * <p>The key record is mutable and is not copied. Without one, the copy permits the keys of its
 * newest objects, and so follows a rotation.
 */
final class ObjectCopier {
  /** A snapshot or a compacted log of the source. {@code sizeBytes} is 0 if it is unknown. */
  record Directory(String manifestName, long sizeBytes, Supplier<Stream<FileReference>> files) {
    static long sumBytes(List<Directory> directories) {
      return directories.stream().mapToLong(Directory::sizeBytes).sum();
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(ObjectCopier.class);
  private static final int PARALLEL_COPIES = 64;
  private static final int BUFFER_KIBIBYTES = (int) (Runtime.getRuntime().maxMemory() / 8 / 1024);

  private final Backup source;
  private final Backup copy;
  private final CopyProgress progress;
  private final Semaphore freeKibibytes = new Semaphore(BUFFER_KIBIBYTES, /* fair= */ true);

  ObjectCopier(Backup source, Backup copy, CopyProgress progress) {
    this.source = source;
    this.copy = copy;
    this.progress = progress;
  }

  /**
   * Copies the log objects after {@code startAfter}, except damaged and deleted ones. The proof of
   * the copy has to read them back.
   */
  void copySegments(String startAfter) {
    // A lazy listing would not end while nodes upload faster than this copies.
    List<ObjectSummary> objects =
        listMissingObjects(source.layout().getLogDirectory(), startAfter)
            .filter(object -> BackupLayout.isSegmentName(object.name()))
            .toList();
    progress.addRemainingBytes(objects.stream().mapToLong(ObjectSummary::sizeBytes).sum());
    copyConcurrently(objects.stream(), this::copySegment);
  }

  private void copySegment(ObjectSummary object) {
    String name = object.name();
    try {
      runWithBuffer(
          object.sizeBytes(),
          () ->
              uploadObject(
                  name,
                  download(
                      name,
                      object.sizeBytes(),
                      content -> content.authenticateFrames(source.encryption()))));
    } catch (DamagedObjectException e) {
      // The verification of the copy decides whether its checkpoint needs the object.
      logger.warn("Skipped a log object: {}", e.getMessage());
    }
    progress.recordFinishedBytes(object.sizeBytes());
  }

  /** Lists the snapshots and the compacted logs of {@code window} that follow {@code current}. */
  List<Directory> listNewDirectories(Window window, Optional<Window> current) {
    long snapshotTs = current.map(WindowTransitions::getNewestSnapshotTs).orElse(0L);
    long compactedTs = current.map(CopyTransitions::getCompactedTs).orElse(0L);
    return Stream.concat(
            window.getSnapshotsList().stream()
                .filter(snapshot -> snapshot.getSnapshotTs() > snapshotTs)
                .map(
                    snapshot ->
                        new Directory(
                            snapshot.getManifestName(),
                            snapshot.hasSizeBytes()
                                ? snapshot.getSizeBytes()
                                : source.readSnapshotManifest(snapshot).sumStoredBytes(),
                            () -> streamFiles(snapshot))),
            window.getCompactedLogsList().stream()
                .filter(log -> log.getUntilTs() > compactedTs)
                .map(
                    log ->
                        new Directory(
                            log.getManifestName(), log.getSizeBytes(), () -> streamFiles(log))))
        .toList();
  }

  private Stream<FileReference> streamFiles(SnapshotEntry snapshot) {
    StoredManifest manifest = source.readSnapshotManifest(snapshot);
    return Stream.concat(manifest.listPages().stream(), manifest.streamFiles());
  }

  private Stream<FileReference> streamFiles(CompactedLogEntry log) {
    CompactedManifest manifest = source.readCompactedManifest(log);
    return Stream.concat(
        manifest.getFilesList().stream(),
        Stream.of(manifest.getReplayStateFile()).filter(_ -> manifest.hasReplayStateFile()));
  }

  void copyAuditLog() {
    copyConcurrently(
        listMissingObjects(source.layout().getAuditDirectory(), "").map(ObjectSummary::name),
        name ->
            source
                .store()
                .getObject(name)
                .ifPresent(object -> uploadObject(name, object.content())));
  }

  /**
   * Returns once every file has been read back, here or by a shard. The manifest is last, because a
   * repair of the window takes it for a complete directory.
   */
  void copyDirectory(Directory directory) {
    String manifestName = directory.manifestName();
    if (!copyFiles(directory, Shard.ALL).contains(manifestName)) {
      uploadObject(
          manifestName,
          ChecksumRetries.readIntact(
              () ->
                  checkContent(
                      manifestName,
                      source.store().getObject(manifestName).map(StoredObject::content),
                      content -> content.checkFrames(source.encryption()))));
    }
  }

  /** Copies and reads back the files of {@code shard}, and then stores its receipt. */
  void copyShard(Directory directory, Shard shard) {
    var _ = copyFiles(directory, shard);
    BackupWrites.uploadObject(
        copy, new ShardReceipts(directory.manifestName()).getName(shard), new byte[1]);
  }

  /** Returns the names that the directory had in the destination. */
  private Set<String> copyFiles(Directory directory, Shard shard) {
    Set<String> present =
        listNames(copy.store(), StoredDirectory.getDirectoryName(directory.manifestName()), "");
    List<Shard> finishedShards = new ShardReceipts(directory.manifestName()).findShards(present);
    copyConcurrently(
        directory.files().get().filter(file -> shard.containsObject(file.getName())),
        file -> {
          if (!present.contains(file.getName())) {
            runWithBuffer(file.getSizeBytes(), () -> copyFile(file));
          } else if (finishedShards.stream()
              .noneMatch(finished -> finished.containsObject(file.getName()))) {
            int requestBytes = StoredFileOperations.REQUEST_BYTES;
            runWithBuffer(
                Math.min(file.getSizeBytes(), requestBytes),
                () -> readBack(() -> checkCopiedFile(file, requestBytes)));
          }
          progress.recordFinishedBytes(file.getSizeBytes());
        });
    return present;
  }

  private void checkCopiedFile(FileReference file, int requestBytes) {
    BlockFileReader reader = copy.openFile(file);
    checkIncarnation(file.getName(), List.of(reader));
    reader.checkBlocks(requestBytes);
  }

  private void copyFile(FileReference file) {
    byte[] bytes =
        download(
            file.getName(),
            file.getSizeBytes(),
            content -> {
              List<BlockFileReader> readers = content.checkFrames(source.encryption());
              readers.getFirst().checkFileId(file.getFileId());
              return readers;
            });
    readBack(() -> BackupWrites.uploadAndCompare(copy, file.getName(), bytes));
    progress.recordUpload(bytes.length);
  }

  private static void readBack(Runnable read) {
    try {
      read.run();
    } catch (DamagedObjectException e) {
      throw new DamagedBackupException(
          "the copy keeps its checkpoint, because in the destination, " + e.getMessage(), e);
    }
  }

  private void runWithBuffer(long sizeBytes, Runnable task) {
    int kibibytes = Math.clamp(sizeBytes >> 10, 1, BUFFER_KIBIBYTES);
    freeKibibytes.acquireUninterruptibly(kibibytes);
    try {
      task.run();
    } finally {
      freeKibibytes.release(kibibytes);
    }
  }

  private byte[] download(
      String name, long sizeBytes, Function<DownloadedObject, List<BlockFileReader>> check) {
    int length = Math.clamp(sizeBytes, 1, Integer.MAX_VALUE);
    return ChecksumRetries.readIntact(
        () -> checkContent(name, source.store().getRange(name, 0, length), check));
  }

  private byte[] checkContent(
      String name,
      Optional<byte[]> download,
      Function<DownloadedObject, List<BlockFileReader>> check) {
    byte[] content = download.orElseThrow(() -> new DamagedObjectException(name, "is missing"));
    checkIncarnation(name, check.apply(new DownloadedObject(name, content)));
    return content;
  }

  private void checkIncarnation(String name, List<BlockFileReader> files) {
    String incarnation = source.layout().incarnation().value();
    if (!files.stream().allMatch(file -> file.getFooter().getIncarnation().equals(incarnation))) {
      throw new DamagedObjectException(name, "is not part of incarnation " + incarnation);
    }
  }

  private void uploadObject(String name, byte[] content) {
    BackupWrites.uploadObject(copy, name, content);
    progress.recordUpload(content.length);
  }

  private Stream<ObjectSummary> listMissingObjects(String directory, String startAfter) {
    Set<String> present = listNames(copy.store(), directory, startAfter);
    return source
        .store()
        .listObjects(directory, startAfter)
        .filter(object -> !present.contains(object.name()));
  }

  private static Set<String> listNames(ObjectStore store, String directory, String startAfter) {
    return store
        .listObjects(directory, startAfter)
        .map(ObjectSummary::name)
        .collect(Collectors.toSet());
  }

  private static <T> void copyConcurrently(Stream<T> objects, Consumer<T> copyObject) {
    objects
        .gather(
            Gatherers.mapConcurrent(
                PARALLEL_COPIES,
                object -> {
                  copyObject.accept(object);
                  return object;
                }))
        .forEach(_ -> {});
  }
}
