package io.tidemark.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The behavior of RocksDB that could make one replica differ from the others, or stall it. */
class RocksStorageTest {
  private static final byte[] VALUE = {1};

  private final StoreResources resources = new StoreResources(8 << 20, 64 << 20, 64);
  private final Path directory;
  private final Storage storage;

  RocksStorageTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    storage = resources.createStorage(directory.resolve("database"));
  }

  @AfterEach
  void closeStorage() {
    storage.close();
    resources.close();
  }

  /** Blocks that borrowed the space of idle write buffers would fragment the allocator's memory. */
  @Test
  void blockCacheStaysWithinItsOwnBudget() {
    List<Key> keys = IntStream.range(0, 24_000).mapToObj(index -> Key.ofUtf8("k" + index)).toList();
    keys.forEach(key -> storage.putRow(Table.LATEST, key, new byte[1000]));
    assertThat(resources.measureMemoryUsage().memtableBytes()).isBetween(1L << 20, 64L << 20);
    flushWrites();

    keys.forEach(key -> assertThat(storage.findValue(Table.LATEST, key)).hasSize(1000));

    assertThat(resources.measureMemoryUsage().blockCacheBytes()).isBetween(7L << 20, 8L << 20);
  }

  /** Other replicas apply the command, so a rejection would leave this one without the rows. */
  @Test
  void localCorruptionDuringIngestionIsNotRejectionOfCommand() throws IOException {
    storage.putRow(Table.LATEST, Key.ofUtf8("a"), VALUE);
    storage.putRow(Table.LATEST, Key.ofUtf8("z"), VALUE);
    flushWrites();
    try (var file =
        new RandomAccessFile(findFile(directory.resolve("database"), "*.sst").toFile(), "rw")) {
      file.writeLong(-1);
    }
    ingestFile("m");

    assertThatThrownBy(storage::completeIngestion).isInstanceOf(UncheckedIOException.class);
  }

  /** Disjoint files in an empty database are never compacted, so each must keep its link. */
  @Test
  void linksEveryExistingFileInsteadOfCopyingIt() throws IOException {
    List<Path> attachments = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      ByteString contents = createIngestFile("key-%04d".formatted(index));
      attachments.add(
          Files.write(directory.resolve("attachment-" + index), contents.toByteArray()));
      storage.ingestFile(Table.LATEST, KeyRanges.ALL, contents, Optional.of(attachments.getLast()));
    }
    storage.completeIngestion();

    assertThat(countFiles(directory.resolve("database"), "*.tmp")).isZero();
    assertThat(attachments)
        .allSatisfy(file -> assertThat(Files.getAttribute(file, "unix:nlink")).isEqualTo(2));
  }

  @Test
  void rejectsAttachmentOnlyIfItMatchesItsChecksum() throws IOException {
    byte[] contents = createIngestFile("m").toByteArray();
    int intactChecksum = Hashing.crc32c().hashBytes(contents).asInt();
    contents[0] ^= 1;
    int invalidChecksum = Hashing.crc32c().hashBytes(contents).asInt();
    Path file = Files.write(directory.resolve("attachment"), contents);

    assertThatThrownBy(
            () ->
                storage.ingestAttachment(
                    Table.LATEST, KeyRanges.ALL, file, invalidChecksum, List.of()))
        .isInstanceOf(InvalidInputException.class);
    assertThatThrownBy(
            () ->
                storage.ingestAttachment(
                    Table.LATEST, KeyRanges.ALL, file, intactChecksum, List.of()))
        .isInstanceOf(UncheckedIOException.class)
        .hasCauseInstanceOf(DamagedFileException.class);
  }

  @Test
  void overlayReplacesRowsAlsoWhenItsFileIsIngestedAgain() throws IOException {
    List<Mutation> overlay = List.of(createMutation("a", "added"), createMutation("m", null));

    for (int round = 0; round < 2; round++) {
      ingestWithOverlay("m", KeyRanges.ALL, overlay);
      ingestWithOverlay("x", KeyRanges.ALL, List.of(createMutation("x", "replaced")));

      assertThat(findValue("a")).asString().isEqualTo("added");
      assertThat(findValue("m")).isNull();
      assertThat(findValue("x")).asString().isEqualTo("replaced");
    }
  }

  @Test
  void invalidOverlayRejectsItsFileToo() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a", "n"));

    for (String secondKey : List.of("a", "b", "n")) {
      List<Mutation> overlay = List.of(createMutation("b", "1"), createMutation(secondKey, null));
      assertThatThrownBy(() -> ingestWithOverlay("m", ranges, overlay))
          .isInstanceOf(InvalidInputException.class);
    }

    assertThat(findValue("b")).isNull();
    assertThat(findValue("m")).isNull();
  }

  @Test
  void damageOfLinkedFileIsNotRejectionOfCommand() throws IOException {
    ByteString contents = createIngestFile("m");
    Path damaged = Files.write(directory.resolve("attachment"), new byte[contents.size()]);

    assertThatThrownBy(
            () -> storage.ingestFile(Table.LATEST, KeyRanges.ALL, contents, Optional.of(damaged)))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void keepsIndexesAndFiltersInBlockCache() throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    storage.startCheckpoint(checkpoint).run();

    assertThat(Files.readString(findFile(checkpoint, "OPTIONS-*")))
        .contains("cache_index_and_filter_blocks=true", "index_type=kTwoLevelIndexSearch")
        .doesNotContain("cache_index_and_filter_blocks=false");
  }

  @Test
  void rejectsDamagedIngestFile() throws IOException {
    ByteString contents = createIngestFile("m");
    for (ByteString damaged :
        List.of(
            ByteString.EMPTY,
            contents.substring(0, contents.size() - 1),
            ByteString.copyFromUtf8("damage").concat(contents.substring(6)))) {
      assertThatThrownBy(
              () -> storage.ingestFile(Table.LATEST, KeyRanges.ALL, damaged, Optional.empty()))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  /** Each checkpoint copies the manifest. */
  @Test
  void manifestDoesNotGrowWithUptime() throws IOException {
    Key longKey = Key.wrap(new byte[Limits.MAX_KEY_BYTES]);
    for (int flushCount = 0; flushCount < 300; flushCount++) {
      storage.putRow(Table.LATEST, longKey, VALUE);
      flushWrites();
    }
    assertThat(Files.size(findFile(saveCheckpointWithRow(), "MANIFEST-*"))).isLessThan(2 << 20);
  }

  @Test
  void refusesCheckpointWithTruncatedManifest() throws IOException {
    Path checkpoint = saveCheckpointWithRow();
    try (var file = new RandomAccessFile(findFile(checkpoint, "MANIFEST-*").toFile(), "rw")) {
      file.setLength(file.length() - 100);
    }
    assertThatThrownBy(() -> storage.loadCheckpoint(checkpoint)).hasMessageContaining("checksum");
  }

  @Test
  void refusesCheckpointWithoutCurrentFile() throws IOException {
    Path checkpoint = saveCheckpointWithRow();
    Files.delete(checkpoint.resolve("CURRENT"));
    assertThatThrownBy(() -> storage.loadCheckpoint(checkpoint)).isInstanceOf(IOException.class);
  }

  @Test
  void loadsCheckpointOfReleaseWithoutManifestChecksum() throws IOException {
    Path checkpoint = saveCheckpointWithRow();
    Files.delete(checkpoint.resolve("manifest.crc32c"));
    storage.loadCheckpoint(checkpoint);
    assertThat(storage.findValue(Table.LATEST, Key.ofUtf8("a"))).isEqualTo(VALUE);
  }

  @Test
  void ingestsInBatchesAndKeepsFewFilesOpen() throws IOException {
    long descriptorCount = countFiles(Path.of("/dev/fd"), "*");

    queueLastOfFiles(300);

    assertThat(countFiles(Path.of("/dev/fd"), "*") - descriptorCount).isLessThan(100);
  }

  @Test
  void readsAndWritesFollowQueuedFiles() throws IOException {
    queueLastOfFiles(100);

    ingestFile("read");
    assertThat(findValue("read")).isNotNull();
    ingestFile("put");
    storage.putRow(Table.LATEST, Key.ofUtf8("put"), VALUE);
    ingestFile("delete");
    storage.deleteRow(Table.LATEST, Key.ofUtf8("delete"));
    ingestFile("erase");
    storage.deleteRanges(Table.LATEST, List.of(new KeyRange(Key.ofUtf8("e"), Key.ofUtf8("f"))));
    flushWrites();

    assertThat(findValue("put")).isEqualTo(VALUE);
    assertThat(findValue("delete")).isNull();
    assertThat(findValue("erase")).isNull();
  }

  @Test
  void checkpointHasQueuedFilesButNoWritesAfterItsStart() throws IOException {
    String queuedKey = queueLastOfFiles(100);
    Path checkpoint = directory.resolve("checkpoint");
    storage.putRow(Table.LATEST, Key.ofUtf8("earlier"), VALUE);

    Runnable saveTask = storage.startCheckpoint(checkpoint);
    storage.discardRange(Table.LATEST, KeyRange.ALL);
    storage.putRow(Table.LATEST, Key.ofUtf8("later"), VALUE);
    flushWrites();
    saveTask.run();
    assertThat(countFiles(directory.resolve("database"), "*.sst")).isLessThan(10);
    storage.loadCheckpoint(checkpoint);

    assertThat(findValue(queuedKey)).isNotNull();
    assertThat(findValue("earlier")).isEqualTo(VALUE);
    assertThat(findValue("later")).isNull();
  }

  /** A file that is accepted but fails its batch would stop every replica, on each replay. */
  @Test
  void fileWithDamageAnywhereIsRejectedOrIngested() throws IOException {
    ByteString contents = createIngestFile("m");
    ByteString damage = ByteString.copyFromUtf8("0123456789abcdef");
    int rejectedCount = 0;
    for (int offset = 0; offset + damage.size() <= contents.size(); offset += 8) {
      ByteString damaged =
          contents
              .substring(0, offset)
              .concat(damage)
              .concat(contents.substring(offset + damage.size()));
      try {
        storage.ingestFile(Table.LATEST, KeyRanges.ALL, damaged, Optional.empty());
        storage.completeIngestion();
      } catch (InvalidInputException _) {
        rejectedCount++;
      }
    }

    assertThat(rejectedCount).isPositive();
  }

  /** No block checksum covers those 8 bytes. */
  @Test
  void rejectsFileWithDamagedGlobalSequenceNumber() throws IOException {
    ByteString contents = createIngestFile("m");
    String name = "global_seqno";
    int valueOffset = contents.toString(ISO_8859_1).indexOf(name) + name.length();
    for (int index = 0; index < Long.BYTES; index++) {
      byte[] bytes = contents.toByteArray();
      bytes[valueOffset + index] ^= 1;
      ByteString damaged = ByteString.copyFrom(bytes);

      assertThatThrownBy(
              () -> storage.ingestFile(Table.LATEST, KeyRanges.ALL, damaged, Optional.empty()))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("global sequence number");
    }
  }

  @Test
  void refusesCheckpointWithTruncatedTableFile() throws IOException {
    queueLastOfFiles(100);
    Path checkpoint = directory.resolve("checkpoint");
    storage.startCheckpoint(checkpoint).run();
    try (var files = Files.newDirectoryStream(checkpoint, "*.sst")) {
      Files.write(Ordering.<Path>natural().sortedCopy(files).get(50), VALUE);
    }

    assertThatThrownBy(() -> storage.loadCheckpoint(checkpoint))
        .hasMessageContaining("has 1 bytes");
  }

  /**
   * Ingests at least {@code minFileCount} files, and returns the key of one that is still queued.
   */
  private String queueLastOfFiles(int minFileCount) throws IOException {
    for (int index = 0; index < 2 * minFileCount; index++) {
      String key = "key-%04d".formatted(index);
      ingestFile(key);
      if (index >= minFileCount && countFiles(directory.resolve("database"), "*.tmp") > 0) {
        return key;
      }
    }
    throw new AssertionError("every file was ingested alone");
  }

  private void ingestFile(String key) throws IOException {
    storage.ingestFile(Table.LATEST, KeyRanges.ALL, createIngestFile(key), Optional.empty());
  }

  private byte @Nullable [] findValue(String key) {
    return storage.findValue(Table.LATEST, Key.ofUtf8(key));
  }

  private static int countFiles(Path parent, String glob) throws IOException {
    try (var files = Files.newDirectoryStream(parent, glob)) {
      return Iterables.size(files);
    }
  }

  private Path saveCheckpointWithRow() throws IOException {
    storage.putRow(Table.LATEST, Key.ofUtf8("a"), VALUE);
    Path checkpoint = directory.resolve("checkpoint");
    storage.startCheckpoint(checkpoint).run();
    return checkpoint;
  }

  private void ingestWithOverlay(String key, KeyRanges ranges, List<Mutation> overlay)
      throws IOException {
    byte[] contents = createIngestFile(key).toByteArray();
    Path file = Files.write(Files.createTempFile(directory, "attachment", ""), contents);
    storage.ingestAttachment(
        Table.LATEST, ranges, file, Hashing.crc32c().hashBytes(contents).asInt(), overlay);
  }

  private static Mutation createMutation(String key, @Nullable String value) {
    var mutation = Mutation.newBuilder().setKey(ByteString.copyFromUtf8(key));
    return (value == null ? mutation : mutation.setValue(ByteString.copyFromUtf8(value))).build();
  }

  private void flushWrites() {
    storage.flushMemtables();
  }

  private static ByteString createIngestFile(String key) {
    byte[] keyBytes = Key.ofUtf8(key).getBytes();
    try (var writer = new IngestFileWriter()) {
      writer.addVersion(keyBytes, 0, keyBytes.length, VALUE, 0, VALUE.length, 1);
      return writer.finishFile();
    }
  }

  private static Path findFile(Path parent, String glob) throws IOException {
    try (var files = Files.newDirectoryStream(parent, glob)) {
      return Iterables.getOnlyElement(files);
    }
  }
}
