package io.tidemark.coordinator.snapshot;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.FileMetadata;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotFooter;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectSummary;
import io.tidemark.archive.storage.WriteResult;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coverage.CoverageMap;
import io.tidemark.metadata.task.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored files of a base snapshot, and the ranges that they cover. Coverage comes only from
 * footers read back from storage, so a new owner resumes from the bucket alone. Thread-safe.
 */
final class SnapshotFileSet {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final Logger logger = LoggerFactory.getLogger(SnapshotFileSet.class);

  private record SnapshotFile(FileReference reference, KeyRanges coveredRanges) {}

  private final ObjectStore store;
  private final TaskSpec spec;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final CoverageMap coverage;
  private final List<FileReference> files = new ArrayList<>();

  private SnapshotFileSet(TaskStorage storage) {
    store = storage.store();
    spec = storage.spec();
    layout = storage.getLayout();
    encryption = storage.loadEncryption();
    coverage = new CoverageMap(spec.ranges());
  }

  /** Reads the footer of every file that was written under an earlier owner. */
  static SnapshotFileSet loadFiles(TaskStorage storage) {
    var fileSet = new SnapshotFileSet(storage);
    String directory = storage.getLayout().getSnapshotDataDirectory(storage.spec().startTs());
    try (Stream<ObjectSummary> objects = storage.store().listObjects(directory)) {
      objects
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_READS,
                  object -> fileSet.readFile(object.name(), object.sizeBytes())))
          .flatMap(Optional::stream)
          .forEach(fileSet::mergeFile);
    }
    return fileSet;
  }

  /** Adds a stored file. A damaged one is ignored, so its ranges are scanned again. */
  void addFile(String name, long sizeBytes) {
    readFile(name, sizeBytes).ifPresent(this::mergeFile);
  }

  private Optional<SnapshotFile> readFile(String name, long sizeBytes) {
    try {
      FileMetadata metadata =
          BlockFileReader.open(store, name, sizeBytes, encryption).getMetadata();
      SnapshotFooter footer = metadata.footer().getSnapshot();
      if (!metadata.footer().getIncarnation().equals(spec.incarnation().value())
          || footer.getSnapshotTs() != spec.startTs()) {
        throw new DamagedBackupException("object " + name + " belongs to another snapshot");
      }
      return Optional.of(
          new SnapshotFile(
              metadata.toReference(name), KeyRanges.fromMessages(footer.getCoveredRangesList())));
    } catch (DamagedBackupException e) {
      logger.warn("Ignoring a snapshot file: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private synchronized void mergeFile(SnapshotFile file) {
    files.add(file.reference());
    file.coveredRanges().forEach(range -> coverage.merge(range, spec.startTs()));
  }

  synchronized boolean isComplete() {
    return coverage.findMinimumTs().isPresent();
  }

  synchronized KeyRanges listUncoveredRanges() {
    return coverage.listUnknownRanges();
  }

  synchronized long getStoredBytes() {
    return files.stream().mapToLong(FileReference::getSizeBytes).sum();
  }

  /** Stores the manifest. If another owner's landed first, that one is complete too, and stays. */
  void writeManifest() {
    String name = layout.getManifestName(spec.startTs());
    if (store.createObject(name, sealManifest()) instanceof WriteResult.Unknown(Exception cause)) {
      throw new UnavailableException(
          "cannot write %s: %s".formatted(name, cause.getMessage()), cause);
    }
  }

  private synchronized byte[] sealManifest() {
    checkState(isComplete(), "the snapshot of incarnation %s is incomplete", spec.incarnation());
    return new WriteKeySelector(() -> store, layout, encryption)
        .createWriter()
        .sealManifest(spec.startTs(), spec.ranges(), files)
        .content();
  }
}
