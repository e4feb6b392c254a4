package io.tidemark.compactor;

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
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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
  private static final Logger logger = LoggerFactory.getLogger(ObjectCopier.class);
  private static final int PARALLEL_COPIES = 64;
  private static final int BUFFER_KIBIBYTES = (int) (Runtime.getRuntime().maxMemory() / 8 / 1024);

  private final Backup source;
  private final Backup copy;
  private final AtomicReference<Usage> copied;
  private final Semaphore freeKibibytes = new Semaphore(BUFFER_KIBIBYTES, /* fair= */ true);

  /** Adds each upload to {@code copied}. */
  ObjectCopier(Backup source, Backup copy, AtomicReference<Usage> copied) {
    this.source = source;
    this.copy = copy;
    this.copied = copied;
  }

  /** Copies the log objects after {@code startAfter}, except damaged and deleted ones. */
  void copySegments(String startAfter) {
    copyConcurrently(
        listMissingObjects(source.layout().getLogDirectory(), startAfter)
            .filter(object -> BackupLayout.isSegmentName(object.name()))
            // A lazy listing would not end while nodes upload faster than this copies.
            .toList()
            .stream(),
        object -> {
          try {
            copyBlockFile(object.name(), object.sizeBytes(), _ -> {});
          } catch (DamagedObjectException e) {
            // The verification of the copy decides whether its checkpoint needs the object.
            logger.warn("Skipped a log object: {}", e.getMessage());
          }
        });
  }

  void copySnapshot(SnapshotEntry snapshot) {
    StoredManifest manifest = source.readSnapshotManifest(snapshot);
    copyDirectory(
        snapshot.getManifestName(),
        Stream.concat(manifest.listPages().stream(), manifest.streamFiles()));
  }

  void copyLog(CompactedLogEntry log) {
    CompactedManifest manifest = source.readCompactedManifest(log);
    copyDirectory(
        log.getManifestName(),
        Stream.concat(
            manifest.getFilesList().stream(),
            Stream.of(manifest.getReplayStateFile()).filter(_ -> manifest.hasReplayStateFile())));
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

  /** The manifest is last, because a repair of the window takes it for a complete directory. */
  private void copyDirectory(String manifestName, Stream<FileReference> files) {
    Set<String> present =
        listNames(copy.store(), StoredDirectory.getDirectoryName(manifestName), "");
    copyConcurrently(
        files.filter(file -> !present.contains(file.getName())),
        file ->
            copyBlockFile(
                file.getName(),
                file.getSizeBytes(),
                readers -> readers.getFirst().checkFileId(file.getFileId())));
    if (!present.contains(manifestName)) {
      uploadObject(
          manifestName,
          ChecksumRetries.readIntact(
              () ->
                  checkContent(
                      manifestName,
                      source.store().getObject(manifestName).map(StoredObject::content),
                      _ -> {})));
    }
  }

  private void copyBlockFile(String name, long sizeBytes, Consumer<List<BlockFileReader>> check) {
    int kibibytes = Math.clamp(sizeBytes >> 10, 1, BUFFER_KIBIBYTES);
    int length = Math.clamp(sizeBytes, 1, Integer.MAX_VALUE);
    freeKibibytes.acquireUninterruptibly(kibibytes);
    try {
      uploadObject(
          name,
          ChecksumRetries.readIntact(
              () -> checkContent(name, source.store().getRange(name, 0, length), check)));
    } finally {
      freeKibibytes.release(kibibytes);
    }
  }

  private byte[] checkContent(
      String name, Optional<byte[]> download, Consumer<List<BlockFileReader>> check) {
    byte[] content = download.orElseThrow(() -> new DamagedObjectException(name, "is missing"));
    List<BlockFileReader> files =
        new DownloadedObject(name, content).checkFrames(source.encryption());
    String incarnation = source.layout().incarnation().value();
    if (!files.stream().allMatch(file -> file.getFooter().getIncarnation().equals(incarnation))) {
      throw new DamagedObjectException(name, "is not part of incarnation " + incarnation);
    }
    check.accept(files);
    return content;
  }

  private void uploadObject(String name, byte[] content) {
    BackupWrites.uploadObject(copy, name, content);
    copied.accumulateAndGet(new Usage(1, content.length), Usage::plus);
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
