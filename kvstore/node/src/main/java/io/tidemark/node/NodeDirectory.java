package io.tidemark.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.file.TextFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The exclusive use of a node's data directory. A second process would corrupt the Raft logs, and
 * so would the logs of another cluster, whose groups have the same IDs.
 */
final class NodeDirectory implements Closeable {
  private final Path path;
  private final FileChannel identityFile;

  private NodeDirectory(Path path, FileChannel identityFile) {
    this.path = path;
    this.identityFile = identityFile;
  }

  /**
   * Locks {@code path} and, on first use, records the cluster and node that it belongs to.
   *
   * @throws InvalidInputException if it is in use, or belongs to another cluster or node
   */
  static NodeDirectory lockDirectory(Path path, String clusterId, String nodeName)
      throws IOException {
    Path identityPath = Files.createDirectories(path).resolve("identity");
    var directory = new NodeDirectory(path, FileChannel.open(identityPath, CREATE, READ, WRITE));
    try {
      directory.recordIdentity(
          "format_version=1 cluster=%s node=%s".formatted(clusterId, nodeName));
      LocalFiles.restrictDirectory(directory.getRaftDirectory());
      LocalFiles.restrictDirectory(directory.getStoreDirectory());
      return directory;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  /** Returns the directory of the Raft logs and snapshots, which are the node's durable state. */
  Path getRaftDirectory() {
    return path.resolve("raft");
  }

  /** Returns the directory of the working databases, which are rebuilt at every start. */
  Path getStoreDirectory() {
    return path.resolve("store");
  }

  /** Returns the ID that distinguishes this directory from a replacement, and creates it once. */
  String loadDiskId() throws IOException {
    Path file = path.resolve("disk-id");
    if (Files.notExists(file)) {
      TextFiles.writeText(file, UUID.randomUUID() + "\n");
    }
    // A damaged file yields another ID, which only makes the directory count as a replacement.
    return new String(Files.readAllBytes(file), UTF_8).trim();
  }

  @Override
  public void close() throws IOException {
    identityFile.close();
  }

  private void recordIdentity(String expected) throws IOException {
    if (identityFile.tryLock() == null) {
      throw new InvalidInputException(
          "--data-directory %s is in use by another process".formatted(path));
    }
    // Closing any other descriptor of the file would release the lock, so all I/O uses this one.
    String actual = new String(Channels.newInputStream(identityFile).readAllBytes(), UTF_8).trim();
    if (actual.isEmpty()) {
      identityFile.write(UTF_8.encode(expected + "\n"), 0);
      identityFile.force(true);
    } else if (!actual.equals(expected)) {
      throw new InvalidInputException(
          "--data-directory %s belongs to '%s'; expected '%s'".formatted(path, actual, expected));
    }
  }
}
