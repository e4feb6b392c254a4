package io.tidemark.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A parser must accept its input or throw a {@link TidemarkException}. A normal run replays the
 * seeds; with {@code JAZZER_FUZZ=1}, Jazzer fuzzes the selected method. Each target also computes
 * valid checksums around its input, which would otherwise reject nearly every mutation.
 */
class ParserFuzzTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("first"));

  static Stream<Arguments> listBlockFileSeeds() {
    var change = new Change(Key.ofUtf8("key"), 7, ByteString.copyFromUtf8("value"));
    var block = new RecordBuffer(0);
    block.addChange(change);
    var writer = new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE);
    writer.addChange(change);
    SealedFile file = writer.sealSnapshotFile(9, KeyRanges.ALL);
    byte[] footer = file.metadata().footer().toBuilder().clearBlocks().build().toByteArray();
    return Stream.of(
        Arguments.of(block.toByteArray(), footer), Arguments.of(file.content(), new byte[0]));
  }

  @MethodSource("listBlockFileSeeds")
  @FuzzTest(maxDuration = "1m")
  void readsBlockFile(byte @NotNull [] block, byte @NotNull [] footer) {
    var codec = new FrameCodec(1, Encryption.NONE);
    byte[] blockFrame = codec.encodeFrame(block, block.length, 0);
    byte[] index =
        FileFooter.newBuilder()
            .addBlocks(BlockSummary.newBuilder().setStoredBytes(blockFrame.length))
            .build()
            .toByteArray();
    byte[] footerFrame =
        codec.encodeFrame(
            Bytes.concat(index, footer), index.length + footer.length, blockFrame.length);
    byte[] framed =
        Bytes.concat(
            blockFrame,
            footerFrame,
            new Trailer(codec.fileId(), footerFrame.length, false, Trailer.BLOCK_FILE_VERSION)
                .encodeTrailer());

    for (byte[] content : List.of(block, framed)) {
      parseOrReject(
          () ->
              BlockFileReader.decodeObject(
                      serveRanges(content),
                      "file",
                      new StoredObject(content, "etag"),
                      Encryption.NONE)
                  .readChanges());
    }
  }

  static Stream<Arguments> listCheckpointSeeds() {
    var task =
        new TaskDescriptor(
            LAYOUT.task(),
            LAYOUT.incarnation(),
            "source",
            1,
            Optional.of(Duration.ofDays(1)),
            false);
    var checkpoint =
        Checkpoint.createSynthetic(
            task, new Publication(2, "manifest", Map.of(new GroupId(1), new OffsetRange(0, 5))));
    String json = new String(CheckpointCodec.encodeCheckpoint(checkpoint), UTF_8);
    return Stream.of(Arguments.of(json.substring(0, json.indexOf(",\"checksum\""))));
  }

  @MethodSource("listCheckpointSeeds")
  @FuzzTest(maxDuration = "1m")
  void readsCheckpoint(@NotNull String unterminatedJson) {
    int checksum = Hashing.crc32c().hashString(unterminatedJson + "}", UTF_8).asInt();
    byte[] content =
        "%s,\"checksum\":\"%08x\"}".formatted(unterminatedJson, checksum).getBytes(UTF_8);

    parseOrReject(() -> CheckpointCodec.decodeCheckpoint("checkpoint.json", content));
  }

  /** Returns a store that answers only the ranged reads with which a reader confirms damage. */
  private static ObjectStore serveRanges(byte[] content) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          assertThat(method.getName()).isEqualTo("getRange");
          int start = (int) Math.min(content.length, (long) arguments[1]);
          int end = (int) Math.min(content.length, (long) start + (int) arguments[2]);
          return Optional.of(Arrays.copyOfRange(content, start, end));
        });
  }

  private static void parseOrReject(Supplier<?> parser) {
    try {
      assertThat(parser.get()).isNotNull();
    } catch (TidemarkException e) {
      assertThat(e.getMessage()).containsPattern("^(object file|checkpoint checkpoint.json) ");
    }
  }
}
