package io.tidemark.storage.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import com.sun.security.auth.module.UnixSystem;
import io.tidemark.storage.StorageAccessException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * An open directory. Paths are relative to its file descriptor, so they stay in it whatever happens
 * to the path by which it was opened. Thread-safe.
 */
final class RootDirectory implements AutoCloseable {
  /** The relative path of the directory itself. */
  static final Path SELF = Path.of(".");

  // The umask decides about the group. Other users get no access, because a backup holds all data.
  private static final FileAttribute<?> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw----"));
  private static final FileAttribute<?> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwx---"));

  private static final boolean IS_SUPERUSER = new UnixSystem().getUid() == 0;

  private final Path path;
  private final SecureDirectoryStream<Path> handle;

  /** The device and inode, which cannot be reused while {@link #handle} is open. */
  private final Object fileKey;

  @SuppressWarnings("StreamResourceLeak") // Closed by close().
  RootDirectory(Path path) throws IOException {
    this.path = path;
    try {
      this.handle = (SecureDirectoryStream<Path>) Files.newDirectoryStream(path);
    } catch (NoSuchFileException | NotDirectoryException e) {
      throw new StorageAccessException(
          "storage directory %s does not exist; mount or create it".formatted(path), e);
    }
    this.fileKey =
        handle.getFileAttributeView(BasicFileAttributeView.class).readAttributes().fileKey();
  }

  /** Returns whether the path by which the directory was opened still leads to it. */
  boolean isAtPath() {
    try {
      return fileKey.equals(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    } catch (IOException _) {
      return false;
    }
  }

  void checkAtPath() throws IOException {
    if (!isAtPath()) {
      throw new IOException(
          "storage directory %s was removed, replaced or remounted while in use".formatted(path));
    }
  }

  FileChannel openFile(Path file, OpenOption... options) throws IOException {
    Set<OpenOption> optionSet = Set.of(options);
    var channel = (FileChannel) handle.newByteChannel(file, optionSet, FILE_MODE);
    if (optionSet.contains(CREATE_NEW)) {
      try {
        inheritOwner(file);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    }
    return channel;
  }

  /**
   * Gives an entry that the superuser has created in another user's directory the owner, group and
   * permissions of that directory. Otherwise the servers that wrote the backup could not read it.
   * The owner of the storage directory itself need not be theirs, and gains nothing.
   */
  private void inheritOwner(Path entry) throws IOException {
    Path directory = entry.getParent();
    if (!IS_SUPERUSER || directory == null) {
      return;
    }
    Map<String, Object> parent = Files.readAttributes(path.resolve(directory), "unix:uid,gid,mode");
    Path created = path.resolve(entry);
    if (!Files.getAttribute(created, "unix:uid", NOFOLLOW_LINKS).equals(parent.get("uid"))) {
      // A directory also keeps the setgid bit. Other users get no access.
      int mask = Files.isDirectory(created, NOFOLLOW_LINKS) ? 02770 : 0660;
      int mode = (int) requireNonNull(parent.get("mode")) & mask;
      Files.setAttribute(created, "unix:gid", parent.get("gid"), NOFOLLOW_LINKS);
      Files.setAttribute(created, "unix:mode", mode, NOFOLLOW_LINKS);
      Files.setAttribute(created, "unix:uid", parent.get("uid"), NOFOLLOW_LINKS);
    }
  }

  Optional<BasicFileAttributes> findAttributes(Path file) throws IOException {
    try {
      return Optional.of(
          handle.getFileAttributeView(file, BasicFileAttributeView.class).readAttributes());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns the simple names in {@code directory}, or none if that is not a directory. */
  List<String> listNames(Path directory) throws IOException {
    List<String> names = new ArrayList<>();
    try (var entries = handle.newDirectoryStream(directory)) {
      entries.forEach(entry -> names.add(String.valueOf(entry.getFileName())));
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    return names;
  }

  /**
   * Java has no {@code mkdirat}, so this goes by path. It never creates the root, and a directory
   * that it creates elsewhere is not found through the descriptor afterward.
   */
  void createDirectories(Path directory) throws IOException {
    for (int count = 1; count <= directory.getNameCount(); count++) {
      Path ancestor = directory.subpath(0, count);
      try {
        if (findAttributes(ancestor).isEmpty()) {
          Files.createDirectory(path.resolve(ancestor), DIRECTORY_MODE);
          inheritOwner(ancestor);
        }
      } catch (FileAlreadyExistsException _) {
        // Created by a concurrent write.
      }
    }
  }

  /**
   * Hard-links {@code source} as {@code target}, or returns false if that exists. Java has no
   * {@code linkat}, so this goes by path, and then finds {@code target} through the descriptor.
   */
  boolean createLink(Path source, Path target) throws IOException {
    try {
      Files.createLink(path.resolve(target), path.resolve(source));
    } catch (FileAlreadyExistsException _) {
      return false;
    }
    if (findAttributes(target).isEmpty()) {
      throw new NoSuchFileException(target.toString());
    }
    return true;
  }

  void renameFile(Path source, Path target) throws IOException {
    handle.move(source, handle, target);
  }

  void deleteFileIfExists(Path file) throws IOException {
    try {
      handle.deleteFile(file);
    } catch (NoSuchFileException _) {
      // Already deleted.
    }
  }

  /** Deletes an empty directory. Leaves a symbolic link to one, and then returns false. */
  boolean deleteDirectoryIfExists(Path directory) throws IOException {
    try {
      var view =
          handle.getFileAttributeView(directory, BasicFileAttributeView.class, NOFOLLOW_LINKS);
      if (view.readAttributes().isSymbolicLink()) {
        return false;
      }
      handle.deleteDirectory(directory);
    } catch (NoSuchFileException _) {
      // Already deleted.
    }
    return true;
  }

  /** Makes the entries of every directory from the parent of {@code file} to the root durable. */
  void syncAncestors(Path file) throws IOException {
    for (Path parent = SELF.resolve(file).getParent();
        parent != null;
        parent = parent.getParent()) {
      try (FileChannel channel = openFile(parent, READ)) {
        channel.force(true);
      }
    }
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
