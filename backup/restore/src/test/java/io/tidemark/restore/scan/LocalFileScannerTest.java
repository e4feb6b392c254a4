package io.tidemark.restore.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts the requests for a combined object that has no record in the scanned range. */
class LocalFileScannerTest {
  private static final IncarnationId INCARNATION = new IncarnationId("first");
  private static final Key KEY = Key.ofUtf8("a");
  private static final int SEGMENT_COUNT = 9;

  @TempDir private Path directory;

  @Test
  void fetchesTheTransactionFramesOfSmallSegmentsWithOneRequest() {
    byte[] object = createObject(/* valueBytes= */ 40_000, /* hasTransactions= */ true);

    // The first scan needs the footers to predict; the second has that prediction.
    assertThat(listRequestSizes(object, /* scanCount= */ 2))
        .hasSize(3)
        .endsWith(object.length, object.length);
  }

  @Test
  void skipsTheBlocksOfLargeSegments() {
    byte[] object = createObject(/* valueBytes= */ 200_000, /* hasTransactions= */ true);

    assertThat(listRequestSizes(object, /* scanCount= */ 2)).allMatch(size -> size < 200_000);
  }

  @Test
  void fetchesOnlyTheFootersOfSegmentsWithoutTransactions() {
    byte[] object = createObject(/* valueBytes= */ 40_000, /* hasTransactions= */ false);

    assertThat(listRequestSizes(object, /* scanCount= */ 2))
        .hasSize(2)
        .allMatch(size -> size < 40_000);
  }

  private static byte[] createObject(int valueBytes, boolean hasTransactions) {
    byte[] value = new byte[valueBytes];
    new Random(1).nextBytes(value);
    return LogObjects.combineSegments(
        Stream.generate(() -> sealSegment(ByteString.copyFrom(value), hasTransactions))
            .limit(SEGMENT_COUNT)
            .toList());
  }

  private static byte[] sealSegment(ByteString value, boolean hasTransactions) {
    var writer = new BlockFileWriter(INCARNATION, Encryption.NONE);
    writer.addChange(new Change(KEY, 7, value));
    return writer
        .sealSegment(
            SegmentFooter.getDefaultInstance(),
            hasTransactions ? List.of(new OpenLock(KEY, 8, 9, null)) : List.of(),
            hasTransactions ? List.of(new Decision(KEY, 5, 7)) : List.of())
        .content();
  }

  private List<Integer> listRequestSizes(byte[] object, int scanCount) {
    List<Integer> requestSizes = new ArrayList<>();
    ScanRequest request =
        new RecordFilter(KeyRanges.of(KeyRange.ofUtf8("b", "c")), 0, 10)
            .toRequest()
            .addFiles(ScanInput.newBuilder().setName("object").setSizeBytes(object.length))
            .build();
    try (ObjectStore files = ObjectStores.open("file://" + directory)) {
      files.putImmutable("object", object);
      ObjectStore store =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (method.getName().equals("getRange")) {
                  requestSizes.add((Integer) arguments[2]);
                }
                return method.invoke(files, arguments);
              });
      var resources = new SortResources(directory, 64 << 20, 1);
      try (var scanner =
          new LocalFileScanner(store, INCARNATION, Encryption.NONE, resources, _ -> {})) {
        for (int index = 0; index < scanCount; index++) {
          assertThat(
                  scanner
                      .scanFiles(request, 0, () -> false)
                      .getFiles(0)
                      .getCombined()
                      .getFilesList())
              .hasSize(SEGMENT_COUNT);
        }
      }
    }
    return requestSizes;
  }
}
