package io.tidemark.coordinator.snapshot;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.FileMetadata;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coverage.CoverageMap;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored files of a base snapshot, and the ranges that they cover. Coverage comes only from
 * footers that an owner has read back from storage, so a new owner resumes from the bucket alone.
 *
 * <p>One thread loads the files, stores the parts and writes the manifest. The other methods are
 * thread-safe.
 */
final class SnapshotFileSet {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final RetryPolicy READ_RETRY_POLICY =
      RetryPolicy.ofBackoff(Duration.ofMillis(100), Duration.ofSeconds(5)).withJitter(0.5, 1);
  private static final Logger logger = LoggerFactory.getLogger(SnapshotFileSet.class);

  private final ObjectStore store;
  private final TaskSpec spec;
  private final BackupLayout layout;
  private final String dataDirectory;
  private final Encryption encryption;
  private final CoverageMap coverage;
  private final FileCatalog catalog;
  private long storedBytes;

  /** What earlier owners have left and this one has not loaded. */
  private final Set<String> unloadedParts = ConcurrentHashMap.newKeySet();

  private final ListedFiles unloadedFiles;
  private String lastListedName = "";
  private boolean isListed;

  SnapshotFileSet(TaskStorage storage, FileCatalog.Limits limits) {
    store = storage.store();
    spec = storage.spec();
    layout = storage.getLayout();
    dataDirectory = layout.getSnapshotDataDirectory(spec.startTs());
    unloadedFiles = new ListedFiles(dataDirectory);
    encryption = storage.loadEncryption();
    coverage = new CoverageMap(spec.ranges());
    catalog = new FileCatalog(storage, encryption, limits);
  }

  /**
   * Adds the files that were written under earlier owners. It reads the footers of only those that
   * no part lists. After a failure, the next call continues where this one stopped.
   */
  void loadFiles() {
    if (!isListed) {
      listObjects();
    }
    List.copyOf(unloadedParts).stream()
        .gather(
            Gatherers.mapConcurrent(
                catalog.getParallelPartReads(),
                name -> Map.entry(name, readUnlessDamaged(() -> catalog.readPart(name)))))
        .forEach(
            part -> {
              part.getValue().ifPresent(files -> loadPart(part.getKey(), files));
              unloadedParts.remove(part.getKey());
            });
    unloadedFiles
        .streamFiles()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READS,
                file -> Map.entry(file.getKey(), readFile(file.getKey(), file.getValue()))))
        .forEach(
            file -> {
              file.getValue().ifPresent(this::addEntry);
              unloadedFiles.removeFile(file.getKey());
              catalog.storeFullParts();
            });
  }

  private void listObjects() {
    store
        .listObjects(layout.getSnapshotPartDirectory(spec.startTs()))
        .map(ObjectSummary::name)
        .forEach(unloadedParts::add);
    store
        .listObjects(dataDirectory, lastListedName)
        .forEach(
            file -> {
              unloadedFiles.addFile(file.name(), file.sizeBytes());
              lastListedName = file.name();
            });
    isListed = true;
  }

  /** Ignores a part unless the listing has all its files, and no other part has supplied any. */
  private void loadPart(String name, List<FileReference> files) {
    if (files.stream()
        .allMatch(file -> unloadedFiles.containsFile(file.getName(), file.getSizeBytes()))) {
      catalog.addPart(name);
      for (FileReference file : files) {
        unloadedFiles.removeFile(file.getName());
        mergeCoverage(file);
      }
    }
  }

  /**
   * Adds a stored file. A damaged one is ignored, so its ranges are scanned again. It waits for
   * unavailable storage, which would otherwise get the same ranges again.
   */
  void addFile(String name, long sizeBytes) {
    READ_RETRY_POLICY.callWithRetries(() -> readFile(name, sizeBytes)).ifPresent(this::addEntry);
  }

  private Optional<FileReference> readFile(String name, long sizeBytes) {
    return readUnlessDamaged(
        () -> {
          FileMetadata metadata =
              BlockFileReader.open(store, name, sizeBytes, encryption).getMetadata();
          if (!metadata.footer().getIncarnation().equals(spec.incarnation().value())
              || metadata.footer().getSnapshot().getSnapshotTs() != spec.startTs()) {
            throw new DamagedBackupException("object " + name + " belongs to another snapshot");
          }
          return metadata.toReference(name);
        });
  }

  private static <T> Optional<T> readUnlessDamaged(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (DamagedBackupException e) {
      logger.warn("Ignoring a snapshot object: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** The catalog has the entry before its coverage counts, so a complete snapshot lists it. */
  private void addEntry(FileReference file) {
    catalog.addFile(file);
    mergeCoverage(file);
  }

  private synchronized void mergeCoverage(FileReference file) {
    storedBytes += file.getSizeBytes();
    file.getCoveredRangesList()
        .forEach(range -> coverage.merge(KeyRange.fromMessage(range), spec.startTs()));
  }

  /** Records the added files in storage, if there are enough of them. */
  void storeFullParts() {
    catalog.storeFullParts();
  }

  synchronized boolean isComplete() {
    return coverage.findMinimumTs().isPresent();
  }

  synchronized KeyRanges listUncoveredRanges() {
    return coverage.listUnknownRanges();
  }

  synchronized long getStoredBytes() {
    return storedBytes;
  }

  /**
   * Stores a manifest of the files that this owner has found, and returns its name.
   *
   * @throws DamagedBackupException if a part has been damaged; a new instance does without it
   */
  @CanIgnoreReturnValue
  String writeManifest() {
    checkState(isComplete(), "the snapshot of incarnation %s is incomplete", spec.incarnation());
    return storeManifest(store, layout, spec.startTs(), catalog.sealManifest());
  }

  /**
   * Stores {@code manifest} and returns its name. An existing manifest is never used in its place,
   * because that one can be damaged or list files that this storage location lacks.
   */
  static String storeManifest(
      ObjectStore store, BackupLayout layout, long snapshotTs, SealedFile manifest) {
    long restorableTs = manifest.metadata().footer().getManifest().getRestorableTs();
    if (restorableTs != 0) {
      String timedName = layout.generateManifestName(snapshotTs, restorableTs);
      store.putImmutable(timedName, manifest.content());
      return timedName;
    }
    String name = layout.getManifestName(snapshotTs);
    return switch (store.createObject(name, manifest.content())) {
      case WriteResult.Accepted _ -> name;
      case WriteResult.Rejected _ -> {
        String uniqueName = layout.generateManifestName(snapshotTs);
        store.putImmutable(uniqueName, manifest.content());
        yield uniqueName;
      }
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException(
              "cannot write %s: %s".formatted(name, cause.getMessage()), cause);
    };
  }
}
