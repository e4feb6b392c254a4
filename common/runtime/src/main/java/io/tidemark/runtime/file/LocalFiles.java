package io.tidemark.runtime.file;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.InvalidInputException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Positional reads, syncs, directories and deletions on the local file system. */
public final class LocalFiles {
  /** The JDK caches a direct buffer of the size of each thread's largest read. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private static final Set<PosixFilePermission> PRIVATE_MODE =
      PosixFilePermissions.fromString("rwx------");

  private LocalFiles() {}

  /** Reads exactly {@code length} bytes at {@code position} into the start of {@code target}. */
  public static void readFully(FileChannel channel, long position, byte[] target, int length)
      throws IOException {
    for (int offset = 0; offset < length; ) {
      int count =
          channel.read(
              ByteBuffer.wrap(target, offset, Math.min(length - offset, MAX_READ_BYTES)),
              position + offset);
      if (count < 0) {
        throw new EOFException("file ends before offset " + (position + length));
      }
      offset += count;
    }
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its parents with mode 0700. An existing one keeps its mode. */
  public static Path createPrivateDirectories(Path directory) throws IOException {
    try {
      return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(PRIVATE_MODE));
    } catch (FileAlreadyExistsException e) {
      throw new InvalidInputException(e.getFile() + " exists and is not a directory", e);
    }
  }

  /**
   * As {@link #createPrivateDirectories}, but an existing directory that any user can enter gets
   * mode 0700 too. Never pass a directory that the operator named, which can be shared.
   */
  public static Path restrictDirectory(Path directory) throws IOException {
    if (Files.getPosixFilePermissions(createPrivateDirectories(directory))
        .contains(PosixFilePermission.OTHERS_EXECUTE)) {
      Files.setPosixFilePermissions(directory, PRIVATE_MODE);
    }
    return directory;
  }

  /** Deletes a file or a directory with its contents, if it exists. It follows no link. */
  public static void deleteTree(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
