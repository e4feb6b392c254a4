package io.tidemark.launcher.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.github.luben.zstd.util.ZstdVersion;
import com.google.common.io.Resources;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.rocksdb.util.Environment;

/**
 * Extracts the native libraries of RocksDB and zstd for {@code java.library.path}. Otherwise each
 * process copies them to its temporary directory, which may be mounted noexec, maps that private
 * copy, and leaves it behind when it is killed.
 */
public final class NativeLibraries {
  /** Where {@code bin/tidemark} has extracted them. */
  private static final @Nullable String INSTALLED_DIRECTORY =
      System.getProperty("tidemark.native.directory");

  private static final List<String> RESOURCE_NAMES =
      List.of(
          Environment.getJniLibraryFileName("rocksdb"),
          "linux/%s/libzstd-jni-%s.so"
              .formatted(System.getProperty("os.arch"), ZstdVersion.VERSION));

  private NativeLibraries() {}

  /** Extracts the libraries into the directory that is the only argument. */
  public static void main(String[] arguments) throws IOException {
    extractLibraries(Path.of(arguments[0]));
  }

  /** Returns the installation's directory, or else one that it creates in {@code parent}. */
  static Path prepareDirectory(Path parent) throws IOException {
    if (INSTALLED_DIRECTORY != null) {
      return Path.of(INSTALLED_DIRECTORY);
    }
    // The URLs contain the versions, so an upgrade does not find the previous libraries.
    String urls = RESOURCE_NAMES.stream().map(Resources::getResource).toList().toString();
    Path directory = parent.resolve(Integer.toHexString(urls.hashCode()));
    extractLibraries(directory);
    return directory;
  }

  private static void extractLibraries(Path directory) throws IOException {
    Files.createDirectories(directory);
    for (String name : RESOURCE_NAMES) {
      Path file = directory.resolve(Path.of(name).getFileName());
      if (Files.notExists(file)) {
        Path temporaryFile = directory.resolve(UUID.randomUUID() + ".tmp");
        try (InputStream library = Resources.getResource(name).openStream()) {
          Files.copy(library, temporaryFile);
          LocalFiles.syncPath(temporaryFile);
          Files.move(temporaryFile, file, ATOMIC_MOVE);
        } finally {
          Files.deleteIfExists(temporaryFile);
        }
      }
    }
  }
}
