package io.tidemark.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Lease;
import io.tidemark.api.Limits;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.DecisionBlock;
import io.tidemark.archive.proto.DecisionSummary;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.RangeDeleteMessage;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockFileTest {
  private static final IncarnationId INCARNATION = new IncarnationId("first");
  private static final String NAME = "file";
  private static final Change PUT =
      new Change(Key.ofUtf8("secret-key"), 7, ByteString.copyFromUtf8("secret-value"));

  @TempDir private Path directory;

  @Test
  void preservesRecordsAtEveryLimit() throws IOException {
    List<Change> changes = new ArrayList<>();
    changes.add(new Change(Key.parseHex("00"), 9, ByteString.EMPTY));
    changes.add(new Change(Key.parseHex("00"), 8, null));
    IntStream.range(0, 20_000)
        .forEach(
            index ->
                changes.add(new Change(Key.ofUtf8("%05d".formatted(index)), index, PUT.value())));
    changes.add(
        new Change(
            Key.parseHex("ff".repeat(Limits.MAX_KEY_BYTES)),
            1,
            ByteString.copyFrom(new byte[Limits.MAX_BACKUP_VALUE_BYTES])));

    BlockFileReader reader = openFile(sealFile(changes, Encryption.NONE), Encryption.NONE);

    assertThat(reader.getFooter().getBlocksCount()).isGreaterThan(3);
    assertThat(reader.readChanges()).isEqualTo(changes);
    RecordSummary summary = reader.getMetadata().toReference(NAME).getRecords();
    assertThat(summary.getRecordCount()).isEqualTo(changes.size());
    assertThat(summary.getLogicalBytes())
        .isEqualTo(changes.stream().mapToLong(Change::getLogicalBytes).sum());
    assertThat(summary.getMaxCommitTs()).isEqualTo(19_999);
  }

  /** Release 0.6.0 refuses format version 4 by name, and would take such a record for damage. */
  @Test
  void preservesLeasesInFormatVersion4() throws IOException {
    List<Change> changes =
        List.of(
            new Change(Key.ofUtf8("a"), 7, ByteString.EMPTY, new Lease(-5, Long.MAX_VALUE)),
            new Change(Key.ofUtf8("b"), 7, PUT.value(), Lease.ofId(9)),
            new Change(Key.ofUtf8("c"), 7, PUT.value(), Lease.NONE),
            new Change(Key.ofUtf8("d"), 7, null),
            PUT);

    byte[] content = sealFile(changes, Encryption.NONE);

    assertThat(openFile(content, Encryption.NONE).readChanges()).isEqualTo(changes);
    assertThat(Trailer.decodeTrailer(NAME, content).formatVersion()).isEqualTo((short) 4);
    assertThat(Trailer.decodeTrailer(NAME, sealFile(List.of(PUT), Encryption.NONE)).formatVersion())
        .isEqualTo((short) 1);
  }

  @Test
  void storesMergeRecordsInFormatVersion4() throws IOException {
    Change merge = Change.ofMerge(Key.ofUtf8("a"), 7, "op/1", ByteString.copyFromUtf8("x"));
    byte[] stored =
        HexFormat.of()
            .parseHex(
                "0100"
                    + "02000060"
                    + "0700000000000000"
                    + "61"
                    + "78"
                    + "6f702f31"
                    + "00".repeat(12));

    byte[] content = sealFile(List.of(merge), Encryption.NONE);

    assertThat(openFile(content, Encryption.NONE).readBlocks(0, 1).next()).isEqualTo(stored);
    assertThat(Records.decodeChanges(stored)).containsExactly(merge);
    assertThat(Trailer.decodeTrailer(NAME, content).formatVersion()).isEqualTo((short) 4);
  }

  /** Release 0.6.0 would ignore the field, and restore the deleted keys. */
  @Test
  void storesRangeDeletesInFormatVersion4() throws IOException {
    byte[] stored =
        HexFormat.of().parseHex("0a06" + "0a0161" + "120162" + "11" + "0700000000000000");
    RangeDeleteMessage delete =
        RangeDeletes.encodeDelete(new RangeDelete(KeyRange.ofUtf8("a", "b"), 7));
    assertThat(delete.toByteArray()).isEqualTo(stored);

    for (FileFooter.Builder footer :
        List.of(
            FileFooter.newBuilder().setSegment(SegmentFooter.newBuilder().addRangeDeletes(delete)),
            FileFooter.newBuilder()
                .setCompactedManifest(CompactedManifest.newBuilder().addRangeDeletes(delete)))) {
      byte[] content = new BlockFileWriter(INCARNATION, Encryption.NONE).sealFile(footer).content();
      assertThat(Trailer.decodeTrailer(NAME, content).formatVersion()).isEqualTo((short) 4);
    }
  }

  @Test
  void decodesTheStoredBytesOfLeases() {
    byte[] block =
        HexFormat.of()
            .parseHex(
                "0100"
                    + "02000040"
                    + "0700000000000000"
                    + "61"
                    + "78"
                    + "0900000000000000"
                    + "0f00000000000000"
                    + "0100"
                    + "02000020"
                    + "0700000000000000"
                    + "62"
                    + "79");

    assertThat(Records.decodeChanges(block))
        .containsExactly(
            new Change(Key.ofUtf8("a"), 7, ByteString.copyFromUtf8("x"), new Lease(9, 15)),
            new Change(Key.ofUtf8("b"), 7, ByteString.copyFromUtf8("y"), Lease.NONE));
  }

  /** Nodes wrote this form during an upgrade from release 0.4.0. */
  @Test
  void readsDecisionsThatAreInTheFooter() throws IOException {
    var footer = SegmentFooter.newBuilder();
    DecisionSummary.Builder summary = footer.getDecisionsBuilder();
    DecisionBlock block =
        TransactionBlocks.encodeDecisions(List.of(new Decision(PUT.key(), 5, 7)), summary);
    summary.setInlineBlock(block);
    var writer = new BlockFileWriter(INCARNATION, Encryption.NONE);
    writer.addChange(PUT);

    BlockFileReader reader =
        openFile(writer.sealSegment(footer.build()).content(), Encryption.NONE);

    assertThat(reader.readDecisions()).isEqualTo(block);
    reader.checkTransactionFrames();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BlockFileWriter.TARGET_BLOCK_BYTES})
  void refusesUnsortedRecordsWithinAndAcrossBlocks(int valueBytes) {
    var older =
        new Change(PUT.key(), PUT.commitTs() - 1, ByteString.copyFrom(new byte[valueBytes]));

    assertThatThrownBy(() -> sealFile(List.of(older, PUT), Encryption.NONE))
        .hasMessageContaining("not in storage order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsEveryCorruptByteAndTruncationAsDamage(boolean isEncrypted) {
    Encryption encryption = Encryption.load(isEncrypted ? createKeyset("keyset") : null);
    byte[] content = sealFile(List.of(PUT), encryption);

    for (int index = 0; index < content.length; index++) {
      byte[] corrupt = content.clone();
      corrupt[index] ^= 1;
      for (byte[] damaged :
          List.of(
              corrupt,
              Arrays.copyOf(content, index),
              Arrays.copyOfRange(content, index + 1, content.length))) {
        assertThatThrownBy(() -> openFile(damaged, encryption).readChanges())
            .as("offset %d", index)
            .isInstanceOf(DamagedObjectException.class);
      }
    }
  }

  @Test
  void encryptsKeysValuesAndRangeBounds() {
    assertThat(new String(sealFile(List.of(PUT), Encryption.NONE), UTF_8)).contains("secret");
    assertThat(new String(sealFile(List.of(PUT), Encryption.load(createKeyset("keyset"))), UTF_8))
        .doesNotContain("secret");
  }

  @Test
  void distinguishesKeysetErrorsFromDamage() {
    Encryption encryption = Encryption.load(createKeyset("keyset"));
    Encryption other = Encryption.load(createKeyset("other"));
    byte[] encrypted = sealFile(List.of(PUT), encryption);
    byte[] cleartext = sealFile(List.of(PUT), Encryption.NONE);

    assertThatThrownBy(() -> openFile(encrypted, other))
        .isInstanceOf(KeysetException.class)
        .hasMessageContaining("wrong encryption keyset");
    assertThatThrownBy(() -> openFile(encrypted, Encryption.NONE))
        .isInstanceOf(KeysetException.class)
        .hasMessageContaining("--encryption-keyset");
    assertThatThrownBy(() -> openFile(cleartext, encryption))
        .isInstanceOf(KeysetException.class)
        .hasMessageContaining("not encrypted");
  }

  @Test
  void readerFollowsRotationWithoutRestart() throws IOException {
    Path keysetFile = createKeyset("keyset");
    Encryption staleCopy = Encryption.load(Files.copy(keysetFile, directory.resolve("stale")));
    Encryption reader = Encryption.load(keysetFile);
    byte[] before = sealFile(List.of(PUT), reader);

    Keysets.rotateKeyset(keysetFile);
    byte[] after = sealFile(List.of(PUT), Encryption.load(keysetFile));

    assertThat(openFile(before, Encryption.load(keysetFile)).readChanges()).containsExactly(PUT);
    assertThat(openFile(after, reader).readChanges()).containsExactly(PUT);
    assertThatThrownBy(() -> openFile(after, staleCopy)).isInstanceOf(KeysetException.class);
  }

  @Test
  void protectsTheKeysetFile() throws IOException {
    Path keysetFile = createKeyset("keyset");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keysetFile)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> Keysets.createKeyset(keysetFile))
        .hasMessageContaining("already exists");
    Files.writeString(keysetFile, "{\"key\": hunter2");
    assertThatThrownBy(() -> Encryption.load(keysetFile))
        .isInstanceOf(KeysetException.class)
        .hasNoCause()
        .hasMessageNotContaining("hunter2");
  }

  private Path createKeyset(String name) {
    Keysets.createKeyset(directory.resolve(name));
    return directory.resolve(name);
  }

  private static byte[] sealFile(List<Change> changes, Encryption encryption) {
    var writer = new BlockFileWriter(INCARNATION, encryption);
    changes.forEach(writer::addChange);
    return writer.sealSnapshotFile(9, KeyRanges.of(KeyRange.ofUtf8("secret-bound", ""))).content();
  }

  private BlockFileReader openFile(byte[] content, Encryption encryption) throws IOException {
    Files.write(directory.resolve(NAME), content);
    return BlockFileReader.open(
        ObjectStores.open("file://" + directory), NAME, content.length, encryption);
  }
}
