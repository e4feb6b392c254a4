package io.tidemark.storage.file;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.ClosedDirectoryStreamException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Objects as files under a directory, which several processes may share.
 *
 * <p>Content is synced to a temporary file first. A create then hard-links that file, which fails
 * if the name exists. A replace deletes the temporary files of all other replaces of the object,
 * compares the ETag, and renames its own. Of two concurrent replaces, one therefore either sees the
 * other's result or has lost the file that it would rename, however long either was paused.
 *
 * <p>The ETag is a hash of the content. Files whose names start with a dot are not objects.
 */
final class FileObjectStore implements ObjectStore {
  private static final int MAX_READ_ATTEMPTS = 3;
  private static final String CREATION_PREFIX = ".create-";
  private static final Logger logger = LoggerFactory.getLogger(FileObjectStore.class);

  /** Keeps the threads of one process from aborting each other's replaces. */
  private static final Interner<String> REPLACE_MONITORS = Interners.newWeakInterner();

  private final Path rootPath;
  private final Runnable beforeRename;
  private final BlockingFileCalls calls;
  private final DirectorySyncer directorySyncer;
  private final Cache<String, String> syncedEtagsByName =
      CacheBuilder.newBuilder().maximumSize(1024).build();

  private volatile boolean syncsCheckpointReads;

  /** Completed by the first call that finds the directory. */
  private final CompletableFuture<RootDirectory> openedRoot = new CompletableFuture<>();

  FileObjectStore(Path rootPath) {
    this(rootPath, () -> {});
  }

  @VisibleForTesting
  FileObjectStore(Path rootPath, Runnable beforeRename) {
    this(rootPath, beforeRename, RootDirectory::syncAncestors);
  }

  @VisibleForTesting
  FileObjectStore(Path rootPath, Runnable beforeRename, DirectorySyncer directorySyncer) {
    this.directorySyncer = directorySyncer;
    this.rootPath = rootPath;
    this.beforeRename = beforeRename;
    calls = new BlockingFileCalls(rootPath);
  }

  /** Makes a read of a checkpoint fail unless the version that it returns is durable. */
  void enableCheckpointSync() {
    syncsCheckpointReads = true;
  }

  @Override
  public String getUrl() {
    return "file://" + rootPath + (rootPath.getNameCount() == 0 ? "" : "/");
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    Optional<StoredObject> object =
        getRange(name, 0, Integer.MAX_VALUE)
            .map(content -> new StoredObject(content, computeEtag(content)));
    if (syncsCheckpointReads && object.isPresent() && name.endsWith(ObjectStores.CHECKPOINT_NAME)) {
      syncCheckpoint(name, object.get().etag());
    }
    return object;
  }

  /**
   * A rename is visible before its writer has synced it, and commands are acknowledged from a read
   * of the checkpoint.
   */
  private void syncCheckpoint(String name, String etag) {
    if (!etag.equals(syncedEtagsByName.getIfPresent(name))) {
      runOperation(
          "sync",
          name,
          (root, file) -> {
            directorySyncer.syncAncestors(root, file);
            return file;
          });
      syncedEtagsByName.put(name, etag);
    }
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return runOperation(
        "read", name, (root, file) -> retryRead(() -> readRange(root, file, offset, length)));
  }

  /**
   * On NFS, a read fails with ESTALE if another client replaces the file after it was opened. Java
   * has no exception class for that error, so each failure is retried.
   */
  @VisibleForTesting
  static <T> T retryRead(FileRead<T> read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return read.readFile();
      } catch (IOException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  interface FileRead<T> {
    T readFile() throws IOException;
  }

  private static Optional<byte[]> readRange(RootDirectory root, Path file, long offset, int length)
      throws IOException {
    try (FileChannel channel = root.openFile(file, READ)) {
      byte[] content = new byte[Math.clamp(channel.size() - offset, 0, length)];
      LocalFiles.readFully(channel, offset, content, content.length);
      return Optional.of(content);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public boolean containsObject(String name) {
    return runOperation("read", name, RootDirectory::findAttributes)
        .filter(BasicFileAttributes::isRegularFile)
        .isPresent();
  }

  /** A file server sets the modification time of a new file from its own clock. */
  @Override
  public Optional<Instant> readTime(String directory) {
    return runOperation(
        "write",
        directory + CREATION_PREFIX + UUID.randomUUID(),
        (root, file) -> {
          try {
            root.openFile(file, CREATE_NEW, WRITE).close();
            return Optional.of(
                root.findAttributes(file)
                    .orElseThrow(() -> new NoSuchFileException(file.toString()))
                    .lastModifiedTime()
                    .toInstant());
          } finally {
            root.deleteFileIfExists(file);
          }
        });
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return writeObject(
        name,
        content,
        (root, file) -> {
          root.createDirectories(getDirectory(file));
          Path temporary = file.resolveSibling(CREATION_PREFIX + UUID.randomUUID());
          try {
            writeDurably(root, temporary, content);
            return root.createLink(temporary, file);
          } finally {
            root.deleteFileIfExists(temporary);
          }
        });
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    return writeObject(
        name,
        content,
        (root, file) -> {
          root.createDirectories(getDirectory(file));
          Object directoryKey =
              root.findAttributes(getDirectory(file)).map(BasicFileAttributes::fileKey);
          synchronized (REPLACE_MONITORS.intern(directoryKey + "/" + file.getFileName())) {
            // A writer with an outdated ETag must not abort the current writer's replace.
            return hasEtag(root, file, expectedEtag)
                && replaceFile(root, file, content, expectedEtag);
          }
        });
  }

  private boolean replaceFile(RootDirectory root, Path file, byte[] content, String expectedEtag)
      throws IOException {
    String temporaryPrefix = "." + file.getFileName() + ".replace-";
    Path temporary = file.resolveSibling(temporaryPrefix + UUID.randomUUID());
    try {
      writeDurably(root, temporary, content);
      for (String sibling : root.listNames(getDirectory(file))) {
        if (sibling.startsWith(temporaryPrefix) && !temporary.endsWith(sibling)) {
          root.deleteFileIfExists(file.resolveSibling(sibling));
        }
      }
      if (!hasEtag(root, file, expectedEtag)) {
        return false;
      }
      beforeRename.run();
      root.renameFile(temporary, file);
      return true;
    } finally {
      root.deleteFileIfExists(temporary);
    }
  }

  private static boolean hasEtag(RootDirectory root, Path file, String etag) throws IOException {
    return readRange(root, file, 0, Integer.MAX_VALUE)
        .filter(content -> computeEtag(content).equals(etag))
        .isPresent();
  }

  private static void writeDurably(RootDirectory root, Path file, byte[] content)
      throws IOException {
    try (FileChannel channel = root.openFile(file, CREATE_NEW, WRITE)) {
      new ByteArrayInputStream(content).transferTo(Channels.newOutputStream(channel));
      channel.force(true);
    }
  }

  /** Runs {@code installer}, which returns false if the condition of the write fails. */
  private WriteResult writeObject(String name, byte[] content, Operation<Boolean> installer) {
    try {
      return runOperation(
          "write",
          name,
          (root, file) -> {
            root.checkAtPath();
            boolean isInstalled = installer.apply(root, file);
            // Also after a rejection: the caller may rely on a concurrent, unsynced write.
            directorySyncer.syncAncestors(root, file);
            return isInstalled
                ? new WriteResult.Accepted(computeEtag(content))
                : new WriteResult.Rejected();
          });
    } catch (UnavailableException e) {
      return new WriteResult.Unknown(e);
    }
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    return Streams.stream(walkDirectory(directory, startAfter));
  }

  private Iterator<ObjectSummary> walkDirectory(String directory, String startAfter) {
    return Iterators.concat(
        listChildren(directory).stream()
            .filter(
                child ->
                    child.name().compareTo(startAfter) > 0
                        || (isDirectory(child) && startAfter.startsWith(child.name())))
            .map(
                child ->
                    isDirectory(child)
                        ? walkDirectory(child.name(), startAfter)
                        : Iterators.singletonIterator(child))
            .iterator());
  }

  @Override
  public List<String> listDirectories(String directory) {
    return listChildren(directory).stream()
        .filter(FileObjectStore::isDirectory)
        .map(child -> child.name().substring(directory.length(), child.name().length() - 1))
        .toList();
  }

  /** Returns files and subdirectories in name order. A subdirectory's name ends with a slash. */
  private List<ObjectSummary> listChildren(String directory) {
    return runOperation(
        "list",
        directory,
        (root, path) -> {
          List<ObjectSummary> children = new ArrayList<>();
          for (String child : root.listNames(path)) {
            if (!child.startsWith(".")) {
              // Absent if it was deleted during the listing.
              root.findAttributes(path.resolve(child))
                  .ifPresent(found -> children.add(summarizeEntry(directory + child, found)));
            }
          }
          children.sort(Comparator.comparing(ObjectSummary::name));
          return children;
        });
  }

  private static ObjectSummary summarizeEntry(String name, BasicFileAttributes attributes) {
    return new ObjectSummary(
        name + (attributes.isDirectory() ? "/" : ""),
        attributes.size(),
        attributes.lastModifiedTime().toInstant());
  }

  private static boolean isDirectory(ObjectSummary child) {
    return child.name().endsWith("/");
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    for (String name : names) {
      runOperation(
          "delete",
          name,
          (root, file) -> {
            root.checkAtPath();
            root.deleteFileIfExists(file);
            deleteEmptyParents(root, file);
            return file;
          });
    }
  }

  @Override
  public void deleteTemporaryFiles(String directory, String endName) {
    for (String child : listDirectories(directory)) {
      if ((directory + child).compareTo(endName) < 0) {
        deleteTemporaryFiles(directory + child + "/", endName);
      }
    }
    if ((directory + Character.MAX_VALUE).compareTo(endName) <= 0) {
      deleteObjects(
          runOperation("list", directory, RootDirectory::listNames).stream()
              .filter(name -> name.startsWith(CREATION_PREFIX))
              .map(name -> directory + name)
              .toList());
    }
  }

  /** A concurrent write into a deleted directory fails with an unknown outcome, and is retried. */
  private static void deleteEmptyParents(RootDirectory root, Path file) throws IOException {
    try {
      Path parent = file.getParent();
      while (parent != null && root.deleteDirectoryIfExists(parent)) {
        parent = parent.getParent();
      }
    } catch (DirectoryNotEmptyException _) {
      // Its ancestors are not empty either.
    }
  }

  interface DirectorySyncer {
    void syncAncestors(RootDirectory root, Path file) throws IOException;
  }

  private interface Operation<T> {
    T apply(RootDirectory root, Path relativePath) throws IOException;
  }

  /** The result counts only if the storage URL still leads to the directory that produced it. */
  @CanIgnoreReturnValue
  private <T> T runOperation(String verb, String name, Operation<T> operation) {
    Path path = rootPath.resolve(name).normalize();
    if (!path.startsWith(rootPath)) {
      throw new InvalidInputException("object name '%s' is outside %s".formatted(name, rootPath));
    }
    return calls.runCall(() -> applyOperation(verb, path, operation));
  }

  private <T> T applyOperation(String verb, Path path, Operation<T> operation) {
    try {
      RootDirectory root = openRoot();
      T result =
          operation.apply(
              root, path.equals(rootPath) ? RootDirectory.SELF : rootPath.relativize(path));
      root.checkAtPath();
      return result;
    } catch (IOException | ClosedDirectoryStreamException e) {
      String message = "cannot %s %s: %s".formatted(verb, path, e);
      throw e instanceof AccessDeniedException
          ? new StorageAccessException(message, e)
          : new UnavailableException(message, e);
    }
  }

  private RootDirectory openRoot() throws IOException {
    if (!openedRoot.isDone()) {
      var root = new RootDirectory(rootPath);
      if (!openedRoot.complete(root)) {
        root.close();
      }
    }
    if (openedRoot.isCancelled()) {
      throw new ClosedDirectoryStreamException();
    }
    return openedRoot.resultNow();
  }

  @Override
  public boolean isStale() {
    return openedRoot.isDone()
        && !openedRoot.isCancelled()
        && !calls.runCall(openedRoot.resultNow()::isAtPath);
  }

  private static Path getDirectory(Path file) {
    return requireNonNullElse(file.getParent(), RootDirectory.SELF);
  }

  private static String computeEtag(byte[] content) {
    return Hashing.murmur3_128().hashBytes(content).toString();
  }

  /** Returns at once: closing the directory waits for calls, which a hung mount can block. */
  @Override
  public void close() {
    if (!openedRoot.cancel(false)) {
      Thread.ofPlatform().daemon().name("storage-close").start(this::closeRoot);
    }
  }

  private void closeRoot() {
    try {
      openedRoot.resultNow().close();
    } catch (IOException e) {
      logger.warn("Cannot close storage directory {}", rootPath, e);
    }
  }
}
