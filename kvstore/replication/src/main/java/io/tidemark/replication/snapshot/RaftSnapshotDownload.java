package io.tidemark.replication.snapshot;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.toSet;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.api.UnavailableException;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a leader's snapshot. It replaces the local one only when every downloaded
 * file has been checked.
 *
 * <p>No byte is downloaded twice from one node. The files of a failed attempt remain, also across a
 * restart, and files that the local snapshot has are linked. So if the leader truncates its log
 * during a long download, the next snapshot costs only the files that have changed.
 */
final class RaftSnapshotDownload extends SnapshotCopier {
  private static final Logger logger = LoggerFactory.getLogger(RaftSnapshotDownload.class);
  private static final String PARTIAL_SUFFIX = ".partial";

  private final RaftSnapshotContext context;
  private final RemoteRaftSnapshot remote;
  private final Executor executor;

  /** Each node has different files, and a former leader is likely to lead again. */
  private final Path stagingDirectory;

  private final CountDownLatch completion = new CountDownLatch(1);
  private volatile @Nullable SnapshotReader reader;

  RaftSnapshotDownload(RaftSnapshotContext context, RemoteRaftSnapshot remote, Executor executor) {
    this.context = context;
    this.remote = remote;
    this.executor = executor;
    stagingDirectory = context.directory().getDownloadPath().resolve(remote.getNode());
  }

  @Override
  public void start() {
    executor.execute(this::runAttempt);
  }

  @Override
  public void cancel() {
    remote.cancelReads();
  }

  @Override
  public void join() throws InterruptedException {
    completion.await();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  @Override
  public void close() {
    cancel();
  }

  private void runAttempt() {
    Optional<StoredRaftSnapshot> local = context.directory().retainCurrent();
    try {
      copySnapshot(local);
      reader =
          new StoredRaftSnapshotReader(context, context.directory().retainCurrent().orElseThrow());
    } catch (IOException e) {
      setError(RaftError.EIO, "cannot store a snapshot: %s", e); // This code stops the replica.
      freeDiskSpace();
    } catch (RuntimeException e) {
      logger.info("The download into {} will be resumed: {}", stagingDirectory, e.toString());
      setError(RaftError.EAGAIN, "%s", e);
    } finally {
      local.ifPresent(StoredRaftSnapshot::releaseSnapshot);
      completion.countDown();
    }
  }

  private void copySnapshot(Optional<StoredRaftSnapshot> local) throws IOException {
    LocalSnapshotPbMeta listing = remote.readListing();
    context.directory().discardAssembly();
    deleteUnlistedFiles(listing);
    for (LocalSnapshotPbMeta.File file : listing.getFilesList()) {
      if (findLocalCopy(local, file).isEmpty() && Files.notExists(getStagedPath(file))) {
        downloadFile(file);
      }
    }
    Path assembly = context.directory().startAssembly();
    for (LocalSnapshotPbMeta.File file : listing.getFilesList()) {
      Path link = assembly.resolve(file.getName()).normalize();
      if (!link.startsWith(assembly)) {
        throw new UnavailableException(
            "the file name '%s' is outside the snapshot".formatted(file.getName()));
      }
      MoreFiles.createParentDirectories(link);
      Files.createLink(link, findLocalCopy(local, file).orElse(getStagedPath(file)));
    }
    context.directory().commitAssembly(listing.getMeta());
  }

  /** Also deletes the files without a checksum, whose names may now stand for other contents. */
  private void deleteUnlistedFiles(LocalSnapshotPbMeta listing) throws IOException {
    Set<Path> listedPaths =
        listing.getFilesList().stream()
            .filter(file -> file.getMeta().hasChecksum())
            .map(this::getStagedPath)
            .collect(toSet());
    for (Path path : MoreFiles.listFiles(Files.createDirectories(stagingDirectory))) {
      if (!listedPaths.contains(path.resolveSibling(MoreFiles.getNameWithoutExtension(path)))) {
        Files.delete(path);
      }
    }
  }

  private void downloadFile(LocalSnapshotPbMeta.File file) throws IOException {
    Path path = getStagedPath(file);
    Path partialPath = path.resolveSibling(path.getFileName() + PARTIAL_SUFFIX);
    try (OutputStream output = Files.newOutputStream(partialPath, CREATE, APPEND)) {
      remote.copyFile(file.getName(), Files.size(partialPath), output);
    }
    LocalFiles.syncPath(partialPath);
    try {
      context.checker().verifyFile(file, partialPath);
    } catch (DamagedFileException e) {
      Files.delete(partialPath);
      throw new UnavailableException(
          "%s from node %s is damaged".formatted(file.getName(), remote.getNode()), e);
    }
    Files.move(partialPath, path, ATOMIC_MOVE);
  }

  private void freeDiskSpace() {
    try {
      context.directory().discardAssembly();
      LocalFiles.deleteTree(context.directory().getDownloadPath());
    } catch (IOException e) {
      logger.warn("Cannot delete the failed download in {}: {}", stagingDirectory, e.toString());
    }
  }

  private Path getStagedPath(LocalSnapshotPbMeta.File file) {
    return stagingDirectory.resolve(Hashing.murmur3_128().hashBytes(file.toByteArray()).toString());
  }

  private static Optional<Path> findLocalCopy(
      Optional<StoredRaftSnapshot> local, LocalSnapshotPbMeta.File file) {
    return local
        .filter(
            snapshot ->
                file.getMeta().hasChecksum()
                    && file.equals(snapshot.getFiles().get(file.getName())))
        .map(snapshot -> snapshot.getDirectory().resolve(file.getName()));
  }
}
