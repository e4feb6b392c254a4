package io.tidemark.replication.log;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Striped;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.FileIdentity;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.staging.FileEntry;
import io.tidemark.replication.staging.StagingArea;
import io.tidemark.runtime.file.LocalFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Stores the attachment of a log entry, a large part of its data, as a file of its own. A state
 * machine that needs those bytes as a file links it, so that they are written to disk only once.
 *
 * <p>A {@link FileEntry} only names its attachment, which is linked from the {@link StagingArea}.
 *
 * <p>An entry can be applied before or after it is appended to the local log, and whichever happens
 * first writes the file. A file is never modified, because it may have other links. Thread-safe.
 */
public final class AttachmentFiles {
  /** Writing a smaller entry twice costs less than the two syncs of another file. */
  static final int MIN_ENTRY_BYTES = 256 << 10;

  private static final int REFERENCE_BYTES = 3 * Integer.BYTES;

  /** Links a file that the entry has claimed; see {@link StagingArea#linkFile}. */
  public interface Linker {
    void linkFile(FileIdentity file, Path link) throws IOException;
  }

  /** The position of an attachment within the data of its entry. */
  public record Extent(int offset, int length) {
    int getEndOffset() {
      return offset + length;
    }
  }

  private final Path directory;
  private final Function<ByteString, Optional<Extent>> locator;
  private final Consumer<TidemarkException> failureListener;
  private final Linker linker;
  private final Striped<Lock> fileLocks = Striped.lazyWeakLock(1024);

  /** The files that are complete and synced. Any other is the remainder of a crash. */
  private final Set<Path> durableFiles = ConcurrentHashMap.newKeySet();

  /** {@code failureListener} must stop the replica, without blocking the calling thread. */
  public AttachmentFiles(
      Path directory,
      Function<ByteString, Optional<Extent>> locator,
      Consumer<TidemarkException> failureListener) {
    this(
        directory,
        locator,
        failureListener,
        (file, _) -> {
          throw new IOException("file " + file.getName() + " is not staged");
        });
  }

  /** Also accepts entries that name their attachments. */
  public AttachmentFiles(
      Path directory,
      Function<ByteString, Optional<Extent>> locator,
      Consumer<TidemarkException> failureListener,
      Linker linker) {
    this.linker = linker;
    this.directory = directory;
    this.locator = locator;
    this.failureListener = failureListener;
  }

  /** Returns the synced file with the attachment of an entry, or empty if it has none. */
  public Optional<Path> storeAttachment(LogId id, ByteBuffer data) throws IOException {
    Optional<Extent> extent = locateAttachment(data);
    return extent.isEmpty() ? Optional.empty() : Optional.of(writeFile(id, data, extent.get()));
  }

  /**
   * Returns the synced attachment of an entry that names it.
   *
   * @param isLogged whether the entry is in the local log, which then has linked the file
   * @throws DamagedFileException if an earlier run linked it, and it is missing or damaged
   */
  @CanIgnoreReturnValue
  public Path linkAttachment(LogId id, FileIdentity file, BooleanSupplier isLogged)
      throws IOException {
    Path path = getPath(id);
    Lock lock = fileLocks.get(path);
    lock.lock();
    try {
      if (!durableFiles.contains(path)) {
        if (Files.exists(path) || isLogged.getAsBoolean()) {
          verifyFile(id, file);
        } else {
          linker.linkFile(file, path);
        }
        LocalFiles.syncPath(directory);
        durableFiles.add(path);
      }
      return path;
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether an entry that names its attachment has linked it. A link is never partial. */
  public boolean hasFile(LogId id) {
    return Files.exists(getPath(id));
  }

  /** Reads a linked attachment, and throws {@link DamagedFileException} unless it is intact. */
  public void verifyFile(LogId id, FileIdentity file) throws IOException {
    Path path = getPath(id);
    if (Files.notExists(path)
        || Files.size(path) != file.getSizeBytes()
        || MoreFiles.asByteSource(path).hash(Hashing.crc32c()).asInt() != file.getChecksum()) {
      throw new DamagedFileException(path + " is missing or does not match its checksum");
    }
  }

  /**
   * Stores the attachment of an entry, if it has one, and returns the payload for its log record:
   * the attachment's offset, length and CRC-32C, and the rest of {@code data}.
   */
  Optional<ByteBuffer> detachAttachment(LogId id, ByteBuffer data) throws IOException {
    Optional<FileEntry> fileEntry = FileEntry.parseEntry(UnsafeByteOperations.unsafeWrap(data));
    if (fileEntry.isPresent()) {
      linkAttachment(id, fileEntry.get().file(), () -> false);
      return Optional.empty();
    }
    Extent extent = locateAttachment(data).orElse(null);
    if (extent == null) {
      return Optional.empty();
    }
    var _ = writeFile(id, data, extent);
    ByteBuffer bytes = data.slice();
    return Optional.of(
        ByteBuffer.allocate(REFERENCE_BYTES + bytes.remaining() - extent.length())
            .putInt(extent.offset())
            .putInt(extent.length())
            .putInt(computeChecksum(bytes.slice(extent.offset(), extent.length())))
            .put(bytes.slice(0, extent.offset()))
            .put(bytes.position(extent.getEndOffset()))
            .flip());
  }

  /** Reverses {@link #detachAttachment}, or returns empty if the file is missing or damaged. */
  Optional<ByteBuffer> restoreAttachment(LogId id, byte[] payloadBytes) throws IOException {
    ByteBuffer payload = ByteBuffer.wrap(payloadBytes);
    var extent = new Extent(payload.getInt(), payload.getInt());
    int checksum = payload.getInt();
    Path path = getPath(id);
    if (Files.notExists(path) || Files.size(path) != extent.length()) {
      return Optional.empty();
    }
    byte[] data = new byte[payload.remaining() + extent.length()];
    try (var input = new RandomAccessFile(path.toFile(), "r")) {
      input.readFully(data, extent.offset(), extent.length());
    }
    if (computeChecksum(ByteBuffer.wrap(data, extent.offset(), extent.length())) != checksum) {
      return Optional.empty();
    }
    durableFiles.add(path); // A record is written only after its attachment is synced.
    payload.get(data, 0, extent.offset());
    payload.get(data, extent.getEndOffset(), payload.remaining());
    return Optional.of(ByteBuffer.wrap(data));
  }

  /** As {@link #restoreAttachment}, but reports and throws any failure. */
  ByteBuffer restoreAttachmentOrFail(LogId id, byte[] payload) {
    try {
      return restoreAttachment(id, payload)
          .orElseThrow(() -> new IOException("it is missing or damaged"));
    } catch (IOException e) {
      var failure = new TidemarkException("cannot read %s: %s".formatted(getPath(id), e), e);
      failureListener.accept(failure);
      throw failure;
    }
  }

  /** Deletes the files of all entries before {@code index}, whatever their term. */
  void deleteFilesBefore(long index) throws IOException {
    Path firstKeptPath = getPath(new LogId(index, 0));
    try (var paths = Files.newDirectoryStream(directory, "*.attachment")) {
      for (Path path : paths) {
        if (path.compareTo(firstKeptPath) < 0) {
          durableFiles.remove(path);
          Files.delete(path);
        }
      }
    }
  }

  private Optional<Extent> locateAttachment(ByteBuffer data) {
    return data.remaining() < MIN_ENTRY_BYTES
        ? Optional.empty()
        : locator.apply(UnsafeByteOperations.unsafeWrap(data));
  }

  private Path writeFile(LogId id, ByteBuffer data, Extent extent) throws IOException {
    Path path = getPath(id);
    Lock lock = fileLocks.get(path);
    lock.lock();
    try {
      if (!durableFiles.contains(path)) {
        Files.deleteIfExists(path);
        try (var output = new FileOutputStream(path.toFile())) {
          output.write(
              data.array(),
              data.arrayOffset() + data.position() + extent.offset(),
              extent.length());
        }
        LocalFiles.syncPath(path);
        LocalFiles.syncPath(directory);
        durableFiles.add(path);
      }
      return path;
    } finally {
      lock.unlock();
    }
  }

  public Path getPath(LogId id) {
    return directory.resolve("%020d-%020d.attachment".formatted(id.getIndex(), id.getTerm()));
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
