package io.tidemark.engine.storage;

import static io.tidemark.engine.storage.RocksCalls.runUnchecked;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDB.LiveFiles;
import org.rocksdb.RocksDBException;

/** Transfers checkpoints to and from a database, so that damage cannot make a replica diverge. */
final class RocksFiles {
  /**
   * RocksDB opens a truncated manifest as an older state without an error, and SOFAJRaft ignores a
   * failure to write the end of a copied file. Checkpoints of release 0.1.0 lack this file.
   */
  private static final String MANIFEST_CHECKSUM_FILE = "manifest.crc32c";

  private static final String CURRENT_FILE = "CURRENT";

  private RocksFiles() {}

  /**
   * Flushes the memtables and lists the files of the current state, which remain until {@link
   * #saveAndReleaseFiles}. RocksDB's {@code Checkpoint} does both in one call, so writes would have
   * to wait until every file is linked.
   */
  static LiveFiles retainLiveFiles(RocksDB database) {
    runUnchecked(database::disableFileDeletions);
    try {
      return database.getLiveFiles(/* flushMemtable= */ true);
    } catch (RocksDBException exception) {
      runUnchecked(database::enableFileDeletions);
      throw RocksCalls.toUnchecked(exception);
    }
  }

  /** Creates a checkpoint from {@code files}, whatever has been written since they were listed. */
  static void saveAndReleaseFiles(RocksDB database, LiveFiles files, Path checkpointDirectory)
      throws RocksDBException {
    try {
      Files.createDirectory(checkpointDirectory);
      for (String name : files.files) {
        Path file = Path.of(database.getName(), name);
        if (file.getFileName().toString().startsWith("MANIFEST-")) {
          saveManifest(file, files.manifestFileSize, checkpointDirectory);
        } else if (!file.endsWith(CURRENT_FILE)) {
          linkOrCopyFile(file, checkpointDirectory);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      database.enableFileDeletions();
    }
  }

  /** Verifies a checkpoint and copies it. Its immutable files become hard links. */
  static void copyCheckpoint(Path checkpointDirectory, Path targetDirectory) throws IOException {
    byte[] checksum = computeManifestChecksum(checkpointDirectory);
    Path checksumFile = checkpointDirectory.resolve(MANIFEST_CHECKSUM_FILE);
    if (Files.exists(checksumFile) && !Arrays.equals(Files.readAllBytes(checksumFile), checksum)) {
      throw new DamagedFileException(
          "the RocksDB manifest does not match the checksum in " + checksumFile);
    }
    for (Path file : MoreFiles.listFiles(checkpointDirectory)) {
      linkOrCopyFile(file, targetDirectory);
    }
  }

  /**
   * With a limit on open files, RocksDB notices a missing or truncated one only when it reads it.
   */
  static void checkFileSizes(RocksDB database) throws IOException {
    runUnchecked(database::disableFileDeletions); // A compaction may be running already.
    try {
      for (LiveFileMetaData metadata : database.getLiveFilesMetaData()) {
        Path file = Path.of(metadata.path(), metadata.fileName());
        if (Files.size(file) != metadata.size()) {
          throw new DamagedFileException(
              "%s has %d bytes; expected %d".formatted(file, Files.size(file), metadata.size()));
        }
      }
    } finally {
      runUnchecked(database::enableFileDeletions);
    }
  }

  private static void saveManifest(Path manifest, long byteCount, Path directory)
      throws IOException {
    MoreFiles.asByteSource(manifest)
        .slice(0, byteCount)
        .copyTo(MoreFiles.asByteSink(directory.resolve(manifest.getFileName())));
    Files.writeString(directory.resolve(CURRENT_FILE), manifest.getFileName() + "\n");
    Files.write(directory.resolve(MANIFEST_CHECKSUM_FILE), computeManifestChecksum(directory));
  }

  private static void linkOrCopyFile(Path file, Path targetDirectory) throws IOException {
    Path target = targetDirectory.resolve(file.getFileName());
    if (SstFiles.isSstFile(file.toString())) {
      Files.createLink(target, file);
    } else {
      Files.copy(file, target);
    }
  }

  private static byte[] computeManifestChecksum(Path directory) throws IOException {
    Path manifest = directory.resolve(Files.readString(directory.resolve(CURRENT_FILE)).strip());
    return MoreFiles.asByteSource(manifest).hash(Hashing.crc32c()).asBytes();
  }
}
