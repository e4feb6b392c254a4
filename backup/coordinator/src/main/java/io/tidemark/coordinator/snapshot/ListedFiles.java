package io.tidemark.coordinator.snapshot;

import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The names and sizes of a listing of snapshot files, in 24 bytes each. It ignores any name that is
 * not a UUID with their suffix. Not thread-safe.
 */
final class ListedFiles {
  private static final String SUFFIX = ".snapshot";
  private static final Pattern FILE_NAME =
      Pattern.compile("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}" + Pattern.quote(SUFFIX));

  /** The halves of the UUID, and the size. */
  private static final int FIELD_COUNT = 3;

  private final String directory;
  private final BitSet remaining = new BitSet();
  private long[] fields = new long[0];
  private int fileCount;

  ListedFiles(String directory) {
    this.directory = directory;
  }

  /** Adds the next file in name order. */
  void addFile(String name, long sizeBytes) {
    parseName(name)
        .ifPresent(
            id -> {
              int offset = FIELD_COUNT * fileCount;
              fields = Longs.ensureCapacity(fields, offset + FIELD_COUNT, offset / 4);
              fields[offset] = id.getMostSignificantBits();
              fields[offset + 1] = id.getLeastSignificantBits();
              fields[offset + 2] = sizeBytes;
              remaining.set(fileCount++);
            });
  }

  boolean containsFile(String name, long sizeBytes) {
    int index = findIndex(name);
    return index >= 0 && remaining.get(index) && fields[FIELD_COUNT * index + 2] == sizeBytes;
  }

  /** {@code name} must have been added. */
  void removeFile(String name) {
    remaining.clear(findIndex(name));
  }

  /** Streams the names and sizes of the files that remain now. */
  Stream<Map.Entry<String, Long>> streamFiles() {
    return ((BitSet) remaining.clone())
        .stream()
            .map(index -> FIELD_COUNT * index)
            .mapToObj(
                offset ->
                    Map.entry(
                        directory + new UUID(fields[offset], fields[offset + 1]) + SUFFIX,
                        fields[offset + 2]));
  }

  /** Returns a negative number if the file was not added. */
  private int findIndex(String name) {
    Optional<UUID> id = parseName(name);
    int low = 0;
    int high = id.isPresent() ? fileCount : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Long.compareUnsigned(
              fields[FIELD_COUNT * middle], id.orElseThrow().getMostSignificantBits());
      if (order == 0) {
        order =
            Long.compareUnsigned(
                fields[FIELD_COUNT * middle + 1], id.orElseThrow().getLeastSignificantBits());
      }
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1;
  }

  private Optional<UUID> parseName(String name) {
    return name.startsWith(directory)
            && FILE_NAME.matcher(name.substring(directory.length())).matches()
        ? Optional.of(
            UUID.fromString(name.substring(directory.length(), name.length() - SUFFIX.length())))
        : Optional.empty();
  }
}
