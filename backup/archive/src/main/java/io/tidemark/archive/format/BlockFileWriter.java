package io.tidemark.archive.format;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import com.google.protobuf.MessageLite;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.DecisionBlock;
import io.tidemark.archive.proto.DecisionSummary;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.SnapshotFooter;
import io.tidemark.archive.proto.SnapshotManifest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Builds one block file in memory. Add records in {@link Change#STORAGE_ORDER}, then call one of
 * the {@code seal} methods once. Not thread-safe.
 */
public final class BlockFileWriter {
  /** A block ends with the first record that takes it to this size before compression. */
  static final int TARGET_BLOCK_BYTES = 128 << 10;

  /** The format version of a block file whose footer release 0.4.0 would misread. */
  public static final short EXTENDED_VERSION = 3;

  /**
   * The format version of a block file with a lease state, a merge record, a range delete or a
   * restorable time. It needs protocol version 4.
   */
  static final short LATEST_VERSION = 4;

  private static final SecureRandom FILE_IDS = new SecureRandom();

  private final IncarnationId incarnation;
  private final FrameCodec codec;
  private final List<byte[]> frames = new ArrayList<>();
  private final List<BlockSummary> blocks = new ArrayList<>();
  private final RecordBuffer block = new RecordBuffer(4096);
  private final RecordBuffer lastRecordOfPreviousBlock = new RecordBuffer(0);
  private int lastRecordOffset;
  private long storedBytes;

  /** The lowest format version whose readers take none of the records for damage. */
  private short recordVersion;

  public BlockFileWriter(IncarnationId incarnation, Encryption encryption) {
    this.incarnation = incarnation;
    this.codec = new FrameCodec(FILE_IDS.nextLong(), encryption);
  }

  public void addChange(Change change) {
    Limits.checkBackupRecord(change);
    int offset = block.getSize();
    block.addChange(change);
    finishRecord(offset);
  }

  /** Adds a copy of the encoded record at {@code sourceOffset}. */
  public void addRecord(byte[] source, int sourceOffset) {
    int offset = block.getSize();
    block.addRecord(source, sourceOffset);
    finishRecord(offset);
  }

  private void finishRecord(int offset) {
    RecordBuffer previous = offset == 0 ? lastRecordOfPreviousBlock : block;
    if (!previous.isEmpty()
        && Records.compareRecords(previous.getData(), lastRecordOffset, block.getData(), offset)
            > 0) {
      throw new IllegalArgumentException(
          "record with commitTs=%d is not in storage order"
              .formatted(Records.getCommitTs(block.getData(), offset)));
    }
    lastRecordOffset = offset;
    if (Records.hasState(block.getData(), offset)) {
      recordVersion = LATEST_VERSION;
    } else if (Records.getKeyLength(block.getData(), offset) == 0
        || Records.getValueLength(block.getData(), offset) > Limits.MAX_VALUE_BYTES) {
      recordVersion = Shorts.max(recordVersion, EXTENDED_VERSION);
    }
    if (block.getSize() >= TARGET_BLOCK_BYTES) {
      finishBlock();
    }
  }

  private void finishBlock() {
    int frameBytes = appendFrame(block.getData(), block.getSize());
    blocks.add(
        BlockSummary.newBuilder()
            .setStoredBytes(frameBytes)
            .setRecords(RecordSummaries.summarizeBlock(block.getData(), block.getSize()))
            .build());
    lastRecordOfPreviousBlock.clear();
    lastRecordOfPreviousBlock.addRecord(block.getData(), lastRecordOffset);
    lastRecordOffset = 0;
    block.clear();
  }

  private int appendFrame(byte[] content, int length) {
    byte[] frame = codec.encodeFrame(content, length, storedBytes);
    frames.add(frame);
    storedBytes += frame.length;
    return frame.length;
  }

  /** Returns the size so far, without the footer and with the open block uncompressed. */
  public long estimateSizeBytes() {
    return storedBytes + block.getSize();
  }

  public SealedFile sealSegment(SegmentFooter segment) {
    return sealFile(FileFooter.newBuilder().setSegment(segment));
  }

  /** Seals a segment with a frame for its {@code locks} and one for its {@code decisions}. */
  public SealedFile sealSegment(
      SegmentFooter footer, List<OpenLock> locks, List<Decision> decisions) {
    if (!block.isEmpty()) {
      finishBlock();
    }
    long blockBytes = storedBytes;
    SegmentFooter.Builder segment = footer.toBuilder();
    if (!locks.isEmpty()) {
      segment.getLocksBuilder().setStoredBytes(appendMessage(TransactionBlocks.encodeLocks(locks)));
    }
    if (!decisions.isEmpty()) {
      DecisionSummary.Builder summary = segment.getDecisionsBuilder();
      DecisionBlock encoded = TransactionBlocks.encodeDecisions(decisions, summary);
      summary.setStoredBytes(appendMessage(encoded));
    }
    return sealFile(
        FileFooter.newBuilder().setSegment(segment),
        storedBytes > blockBytes ? EXTENDED_VERSION : Trailer.BLOCK_FILE_VERSION);
  }

  private int appendMessage(MessageLite message) {
    byte[] content = message.toByteArray();
    return appendFrame(content, content.length);
  }

  public SealedFile sealSnapshotFile(long snapshotTs, KeyRanges coveredRanges) {
    return sealSnapshotFile(snapshotTs, coveredRanges, snapshotTs);
  }

  /**
   * Seals a file whose pages were read at times from {@code snapshotTs} to {@code restorableTs}.
   */
  public SealedFile sealSnapshotFile(long snapshotTs, KeyRanges coveredRanges, long restorableTs) {
    return sealFile(
        FileFooter.newBuilder()
            .setSnapshot(
                SnapshotFooter.newBuilder()
                    .setSnapshotTs(snapshotTs)
                    .addAllCoveredRanges(coveredRanges.toMessages())
                    .setRestorableTs(restorableTs > snapshotTs ? restorableTs : 0)));
  }

  /** Seals a snapshot manifest, which is a block file without records. */
  public SealedFile sealManifest(
      long snapshotTs, KeyRanges taskRanges, Collection<FileReference> files) {
    return sealFile(
        FileFooter.newBuilder()
            .setManifest(
                SnapshotManifest.newBuilder()
                    .setSnapshotTs(snapshotTs)
                    .addAllTaskRanges(taskRanges.toMessages())
                    .addAllFiles(files)
                    .setRestorableTs(
                        files.stream().mapToLong(FileReference::getRestorableTs).max().orElse(0))));
  }

  /**
   * Seals a file of any kind. Adds the incarnation and the block index to {@code footerBuilder}.
   */
  public SealedFile sealFile(FileFooter.Builder footerBuilder) {
    return sealFile(footerBuilder, Trailer.BLOCK_FILE_VERSION);
  }

  /** As {@link #sealFile(FileFooter.Builder)}, with {@code formatVersion} in the trailer. */
  public SealedFile sealFile(FileFooter.Builder footerBuilder, short formatVersion) {
    if (!block.isEmpty()) {
      finishBlock();
    }
    FileFooter footer =
        footerBuilder.setIncarnation(incarnation.value()).addAllBlocks(blocks).build();
    if (footer.getSegment().getRangeDeletesCount() > 0
        || footer.getCompactedManifest().getRangeDeletesCount() > 0
        || footer.getSnapshot().getRestorableTs() != 0
        || footer.getManifest().getRestorableTs() != 0) {
      recordVersion = LATEST_VERSION; // Release 0.6.0 would ignore the unknown field.
    }
    byte[] encodedFooter = footer.toByteArray();
    checkState(
        encodedFooter.length <= BlockFileReader.MAX_FOOTER_BYTES,
        "footer has %s bytes; the limit is %s",
        encodedFooter.length,
        BlockFileReader.MAX_FOOTER_BYTES);
    int footerBytes = appendFrame(encodedFooter, encodedFooter.length);
    frames.add(
        new Trailer(
                codec.fileId(),
                footerBytes,
                codec.encryption().isEnabled(),
                Shorts.max(recordVersion, formatVersion))
            .encodeTrailer());
    byte[] content = Bytes.concat(frames.toArray(byte[][]::new));
    return new SealedFile(content, new FileMetadata(codec.fileId(), content.length, footer));
  }
}
