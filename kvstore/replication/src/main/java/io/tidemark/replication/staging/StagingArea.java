package io.tidemark.replication.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileIdentity;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.runtime.file.LocalFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that this node has built or downloaded, and that no log has linked yet. Thread-safe.
 *
 * <p>The area is only a cache: it starts empty, and losing a file costs time, but no entry that a
 * replica has acknowledged. A complete file is synced and matches its checksum.
 */
public final class StagingArea {
  private static final Logger logger = LoggerFactory.getLogger(StagingArea.class);

  /**
   * A file that nobody holds is deleted after this many calls of {@link #deleteExpiredFiles}
   * without a request. Unlike elapsed time, they do not count a pause of the process.
   */
  static final int MAX_IDLE_PASSES = 6;

  /** A download pauses after this time without a request, to leave the link to other files. */
  static final Duration DOWNLOAD_IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Small enough to stay in the CPU's cache between the checksum and the write. */
  static final int BUFFER_BYTES = 64 << 10;

  /** Reads from another node. */
  interface ChunkReader {
    /** Passes at least one byte from {@code offset} to {@code consumer}, on the calling thread. */
    void readChunk(FileLocation source, long offset, ChunkConsumer consumer) throws IOException;
  }

  interface ChunkConsumer {
    void consumeChunk(InputStream chunk) throws IOException;
  }

  /** The area's lock guards the mutable fields, except for those of the only writer. */
  private static final class StagedFile {
    final Path path;
    final CRC32C checksum = new CRC32C();
    long writtenBytes;

    FileLocation source = FileLocation.getDefaultInstance();
    @Nullable CompletableFuture<Void> download;
    long lastRequestNanos;
    int idlePassCount;
    boolean isComplete;

    /** Whether the creator of the file may still ask other nodes to download it. */
    boolean isHeld;

    /** The number of entries that are about to link the file. */
    int claimCount;

    StagedFile(Path path) {
      this.path = path;
    }

    void appendBytes(OutputStream output, InputStream input) throws IOException {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        checksum.update(buffer, 0, count);
        output.write(buffer, 0, count);
        writtenBytes += count;
      }
    }
  }

  private final Path directory;
  private final ChunkReader chunkReader;
  private final Executor executor;
  private final Ticker ticker;
  private final Map<FileIdentity, StagedFile> files = new HashMap<>();

  /** Deletes whatever {@code directory} holds. {@code executor} runs the downloads. */
  StagingArea(Path directory, ChunkReader chunkReader, Executor executor, Ticker ticker) {
    this.directory = directory;
    this.chunkReader = chunkReader;
    this.executor = executor;
    this.ticker = ticker;
    deletePath(directory);
  }

  /** Stores {@code contents} as a new file, which stays until {@link #releaseFile}. */
  public FileIdentity createFile(InputStream contents) {
    StagedFile staged = allocateFile();
    try (FileOutputStream output = openOutput(staged)) {
      staged.appendBytes(output, contents);
      output.getFD().sync();
    } catch (IOException e) {
      deletePath(staged.path);
      throw createWriteFailure(staged, e);
    } catch (RuntimeException e) {
      deletePath(staged.path);
      throw e;
    }
    FileIdentity file =
        FileIdentity.newBuilder()
            .setName(UUID.randomUUID().toString())
            .setSizeBytes(staged.writtenBytes)
            .setChecksum((int) staged.checksum.getValue())
            .build();
    synchronized (this) {
      staged.isComplete = true;
      staged.isHeld = true;
      files.put(file, staged);
    }
    return file;
  }

  /** Ends the hold of {@link #createFile}. An entry that has claimed the file can still link it. */
  public void releaseFile(FileIdentity file) {
    deleteIfUnused(file, staged -> staged.isHeld = false);
  }

  /**
   * Starts or resumes the download of a file, unless it is complete, and switches it to {@code
   * source}. The caller repeats this call every second or two until the result completes. Never
   * blocks.
   */
  public synchronized CompletableFuture<Void> requestFile(FileLocation source) {
    StagedFile staged = files.computeIfAbsent(source.getFile(), _ -> allocateFile());
    staged.lastRequestNanos = ticker.read();
    staged.idlePassCount = 0;
    staged.source = source;
    if (staged.isComplete) {
      return CompletableFuture.completedFuture(null);
    }
    if (staged.download == null || staged.download.isDone()) {
      staged.download =
          CompletableFuture.runAsync(() -> downloadFile(source.getFile(), staged), executor);
    }
    return staged.download.copy();
  }

  /** Returns the path of a complete file, which can be deleted at any time. */
  public synchronized Optional<Path> findFile(FileIdentity file) {
    return Optional.ofNullable(files.get(file))
        .filter(staged -> staged.isComplete)
        .map(staged -> staged.path);
  }

  /** If all of {@code claimedFiles} are complete, keeps each for one {@link #linkFile}. */
  public synchronized boolean tryClaimFiles(List<FileIdentity> claimedFiles) {
    if (claimedFiles.stream().anyMatch(file -> findFile(file).isEmpty())) {
      return false;
    }
    for (FileIdentity file : claimedFiles) {
      StagedFile staged = requireNonNull(files.get(file));
      staged.claimCount++;
      staged.idlePassCount = 0;
    }
    return true;
  }

  /** Creates {@code link} to a claimed file, and ends the claim. */
  public void linkFile(FileIdentity file, Path link) throws IOException {
    Files.createLink(
        link,
        findFile(file)
            .orElseThrow(() -> new IOException("staged file " + file.getName() + " has expired")));
    deleteIfUnused(file, staged -> staged.claimCount--);
  }

  /** Deletes what interrupted transfers and uncommitted entries have left. */
  void deleteExpiredFiles() {
    List<StagedFile> expiredFiles;
    synchronized (this) {
      files.values().forEach(staged -> staged.idlePassCount++);
      expiredFiles = files.values().stream().filter(StagingArea::isExpired).toList();
      files.values().removeAll(expiredFiles);
    }
    expiredFiles.forEach(staged -> deletePath(staged.path));
  }

  private static boolean isExpired(StagedFile staged) {
    return !staged.isHeld
        && (staged.download == null || staged.download.isDone())
        && staged.idlePassCount > MAX_IDLE_PASSES;
  }

  private void deleteIfUnused(FileIdentity file, Consumer<StagedFile> update) {
    StagedFile staged;
    synchronized (this) {
      staged = files.get(file);
      if (staged == null) {
        return;
      }
      update.accept(staged);
      if (staged.isHeld || staged.claimCount > 0) {
        return;
      }
      files.remove(file);
    }
    deletePath(staged.path);
  }

  private void downloadFile(FileIdentity file, StagedFile staged) {
    try (FileOutputStream output = openOutput(staged)) {
      while (staged.writtenBytes < file.getSizeBytes()) {
        chunkReader.readChunk(
            getCurrentSource(staged),
            staged.writtenBytes,
            chunk -> staged.appendBytes(output, chunk));
      }
      output.getFD().sync();
    } catch (IOException e) {
      discardFile(file, staged);
      throw createWriteFailure(staged, e);
    }
    if (staged.writtenBytes != file.getSizeBytes()
        || (int) staged.checksum.getValue() != file.getChecksum()) {
      discardFile(file, staged);
      throw new UnavailableException(
          "the download of file %s does not match its checksum".formatted(file.getName()));
    }
    synchronized (this) {
      staged.isComplete = true;
    }
  }

  private synchronized FileLocation getCurrentSource(StagedFile staged) {
    if (ticker.read() - staged.lastRequestNanos >= DOWNLOAD_IDLE_TIMEOUT.toNanos()) {
      throw new UnavailableException("nobody waits for file " + staged.source.getFile().getName());
    }
    return staged.source;
  }

  private void discardFile(FileIdentity file, StagedFile staged) {
    synchronized (this) {
      files.remove(file, staged);
    }
    deletePath(staged.path);
  }

  /** The path is new even if an earlier run's files could not be deleted. */
  private StagedFile allocateFile() {
    return new StagedFile(directory.resolve(UUID.randomUUID() + ".staged"));
  }

  private FileOutputStream openOutput(StagedFile staged) throws IOException {
    Files.createDirectories(directory);
    return new FileOutputStream(staged.path.toFile(), /* append= */ true);
  }

  private static TidemarkException createWriteFailure(StagedFile staged, IOException cause) {
    return new UnavailableException("cannot write %s: %s".formatted(staged.path, cause), cause);
  }

  private static void deletePath(Path path) {
    try {
      LocalFiles.deleteTree(path);
    } catch (IOException e) {
      logger.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
