package io.tidemark.coordinator.snapshot;

import static java.util.Objects.requireNonNull;

import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.proto.FileReference;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first of the added entries in manifest order: as many as fit in {@code maxBytes}, and
 * at least one. Not thread-safe.
 */
final class FirstFiles {
  private final long maxBytes;
  private final NavigableSet<FileReference> files = new TreeSet<>(FileRanges.FILE_ORDER);
  private long keptBytes;

  /** A smaller entry after this one may fit, but would leave a gap. */
  private @Nullable FileReference firstDroppedFile;

  FirstFiles(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void addFile(FileReference file) {
    if ((firstDroppedFile == null || FileRanges.FILE_ORDER.compare(file, firstDroppedFile) < 0)
        && files.add(file)) {
      keptBytes += file.getSerializedSize();
    }
    while (keptBytes > maxBytes && files.size() > 1) {
      firstDroppedFile = requireNonNull(files.pollLast());
      keptBytes -= firstDroppedFile.getSerializedSize();
    }
  }

  List<FileReference> listFiles() {
    return List.copyOf(files);
  }
}
