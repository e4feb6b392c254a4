package io.tidemark.catalog;

import io.tidemark.archive.proto.FileReference;
import io.tidemark.storage.ObjectSummary;
import java.util.List;
import java.util.stream.Stream;

/** The number and the total size of some objects. */
public record Usage(long objectCount, long storedBytes) {
  public static Usage of(ObjectSummary object) {
    return new Usage(1, object.sizeBytes());
  }

  public static long sumStoredBytes(List<FileReference> files) {
    return files.stream().mapToLong(FileReference::getSizeBytes).sum();
  }

  public static Usage sumAll(Stream<Usage> usages) {
    return usages.reduce(new Usage(0, 0), Usage::plus);
  }

  public Usage plus(Usage other) {
    return new Usage(objectCount + other.objectCount, storedBytes + other.storedBytes);
  }
}
