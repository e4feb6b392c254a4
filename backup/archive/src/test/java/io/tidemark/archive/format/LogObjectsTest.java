package io.tidemark.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogObjectsTest {
  private static final IncarnationId INCARNATION = new IncarnationId("first");

  private final Random random = new Random(1);
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 200, 100_000, 1 << 20})
  void readsEverySegmentWhateverThePrefetchCovers(int prefetchBytes) {
    List<List<Change>> segments =
        List.of(createChanges(2000), List.of(), createChanges(1), createChanges(700));
    byte[] object =
        LogObjects.combineSegments(segments.stream().map(LogObjectsTest::sealSegment).toList());
    assertThat(readSegments(object, prefetchBytes)).isEqualTo(segments);
  }

  @Test
  void readsADirectUploadAsOneSegment() {
    List<Change> changes = createChanges(10);
    assertThat(readSegments(sealSegment(changes), 0)).containsExactly(changes);
  }

  @Test
  void detectsEveryFlippedByteAndTruncation() {
    byte[] object =
        LogObjects.combineSegments(
            List.of(sealSegment(createChanges(1)), sealSegment(createChanges(1))));
    for (int offset = 0; offset < object.length; offset++) {
      byte[] flipped = object.clone();
      flipped[offset] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(object, offset))) {
        assertThatThrownBy(() -> readSegments(damaged, 0))
            .as("damage at offset %d", offset)
            .isInstanceOf(DamagedObjectException.class);
      }
    }
  }

  private List<Change> createChanges(int count) {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      changes.add(
          new Change(Key.ofUtf8("key%05d".formatted(index)), 7, ByteString.copyFrom(value)));
    }
    return changes;
  }

  private static byte[] sealSegment(List<Change> changes) {
    var writer = new BlockFileWriter(INCARNATION, Encryption.NONE);
    changes.forEach(writer::addChange);
    return writer.sealSegment(SegmentFooter.getDefaultInstance()).content();
  }

  private List<List<Change>> readSegments(byte[] object, int prefetchBytes) {
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      Files.write(directory.resolve("object"), object);
      return LogObjects.openSegments(store, "object", object.length, Encryption.NONE, prefetchBytes)
          .stream()
          .map(BlockFileReader::readChanges)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
