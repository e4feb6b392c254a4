package io.tidemark.archive.format;

import com.google.common.collect.Iterators;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tidemark.api.Change;
import io.tidemark.api.Limits;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.proto.DecisionBlock;
import io.tidemark.archive.proto.DecisionSummary;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.LockBlock;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one block file from storage. Every method checks what it reads and throws {@link
 * DamagedObjectException} if the object is missing, truncated or corrupt in repeated reads.
 * Thread-safe.
 */
public final class BlockFileReader {
  /** Copies records out of a decoded block. */
  @FunctionalInterface
  public interface RecordSelector {
    /**
     * The block is the first {@code size} bytes of {@code data}, which is overwritten afterward.
     */
    byte[] selectRecords(byte[] data, int size, RecordSummary summary);
  }

  static final int MAX_FOOTER_BYTES = 256 << 20;

  private static final int MAX_BLOCK_BYTES = Limits.MAX_BACKUP_VALUE_BYTES + (1 << 20);
  private static final int MAX_INDEX_PREFETCH_BYTES = 2 << 20;
  private static final int BYTES_PER_INDEX_BYTE = 1024;
  public static final int FOOTER_PREFETCH_BYTES = 16 << 10;

  private final ObjectStore store;
  private final String name;

  /** Where the file's blocks start in the object: 0, unless that is a combined object. */
  private final long baseOffset;

  /** The bytes before {@link #tail}, if they have been downloaded. */
  private final @Nullable ByteBuffer body;

  private final byte[] tail;
  private final long tailOffset;
  private final FrameCodec codec;
  private final FileMetadata metadata;

  /** The offset of each block, followed by the end of the last. */
  private final long[] blockOffsets;

  /** Reads the footer of a file that a manifest lists. */
  public static BlockFileReader open(ObjectStore store, FileReference file, Encryption encryption) {
    BlockFileReader reader = open(store, file.getName(), file.getSizeBytes(), encryption);
    reader.checkFileId(file.getFileId());
    return reader;
  }

  /**
   * Reads the footer of the object {@code name}, whose size is known from a listing or manifest.
   */
  public static BlockFileReader open(
      ObjectStore store, String name, long sizeBytes, Encryption encryption) {
    return open(store, name, sizeBytes, encryption, estimateFooterBytes(sizeBytes));
  }

  /** Returns a prefetch size that usually includes the footer of an object of {@code sizeBytes}. */
  public static int estimateFooterBytes(long sizeBytes) {
    return FOOTER_PREFETCH_BYTES
        + (int) Math.min(sizeBytes / BYTES_PER_INDEX_BYTE, MAX_INDEX_PREFETCH_BYTES);
  }

  /**
   * Reads the footer with one request for the last {@code prefetchBytes} of the object. Blocks
   * within those bytes need no further request.
   */
  public static BlockFileReader open(
      ObjectStore store, String name, long sizeBytes, Encryption encryption, int prefetchBytes) {
    int length = (int) Math.min(sizeBytes, Math.max(prefetchBytes, Trailer.SIZE_BYTES));
    long offset = sizeBytes - length;
    return ChecksumRetries.readIntact(
        () ->
            new BlockFileReader(
                store, name, fetchRange(store, name, offset, length), offset, encryption));
  }

  /** Downloads a whole object of unknown size, such as a manifest. */
  public static BlockFileReader download(ObjectStore store, String name, Encryption encryption) {
    return ChecksumRetries.readIntact(
        () ->
            store
                .getObject(name)
                .map(object -> decodeObject(store, name, object, encryption))
                .orElseThrow(() -> new DamagedObjectException(name, "is missing")));
  }

  /** Reads an object that the caller has downloaded from {@code store}. */
  public static BlockFileReader decodeObject(
      ObjectStore store, String name, StoredObject object, Encryption encryption) {
    return new BlockFileReader(store, name, object.content(), 0, encryption);
  }

  BlockFileReader(
      ObjectStore store, String name, byte[] tail, long tailOffset, Encryption encryption) {
    this(store, name, 0, /* body= */ null, tail, tailOffset, encryption);
  }

  /** Decodes the file whose bytes from {@code tailOffset} to its end are {@code tail}. */
  BlockFileReader(
      ObjectStore store,
      String name,
      long baseOffset,
      @Nullable ByteBuffer body,
      byte[] tail,
      long tailOffset,
      Encryption encryption) {
    this.store = store;
    this.name = name;
    this.baseOffset = baseOffset;
    this.body = body;
    this.tail = tail;
    this.tailOffset = tailOffset;
    Trailer trailer = Trailer.decodeTrailer(name, tail);
    if (trailer.isCombined()) {
      throw new DamagedObjectException(name, "is a combined object; expected a block file");
    }
    if (trailer.isEncrypted() != encryption.isEnabled()) {
      // Accepting a cleartext object in an encrypted backup would let anyone forge its content.
      throw new KeysetException(
          trailer.isEncrypted()
              ? "object " + name + " is encrypted; pass its keyset with --encryption-keyset"
              : "object " + name + " is not encrypted, but an encryption keyset was given");
    }
    this.codec = new FrameCodec(trailer.fileId(), encryption);
    long sizeBytes = tailOffset + tail.length;
    int footerBytes = trailer.footerBytes();
    long footerOffset = sizeBytes - Trailer.SIZE_BYTES - footerBytes;
    if (footerBytes <= 0 || footerBytes > MAX_FOOTER_BYTES || footerOffset < 0) {
      throw new DamagedObjectException(
          name, "has %d bytes but declares a footer of %d".formatted(sizeBytes, footerBytes));
    }
    FileFooter footer = readFooter(footerOffset, footerBytes);
    this.metadata = new FileMetadata(trailer.fileId(), sizeBytes, footer);
    this.blockOffsets = computeBlockOffsets(name, footer, footerOffset);
  }

  private FileFooter readFooter(long offset, int length) {
    try {
      return FileFooter.parseFrom(
          codec.decodeFrame(name, readRange(offset, length), offset, MAX_FOOTER_BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedObjectException(name, "has a malformed footer: " + e.getMessage());
    }
  }

  private static long[] computeBlockOffsets(String name, FileFooter footer, long footerOffset) {
    long[] offsets = new long[footer.getBlocksCount() + 1];
    for (int index = 0; index < footer.getBlocksCount(); index++) {
      offsets[index + 1] =
          offsets[index] + Integer.toUnsignedLong(footer.getBlocks(index).getStoredBytes());
    }
    SegmentFooter segment = footer.getSegment();
    if (offsets[footer.getBlocksCount()]
            + Integer.toUnsignedLong(segment.getLocks().getStoredBytes())
            + Integer.toUnsignedLong(segment.getDecisions().getStoredBytes())
        != footerOffset) {
      throw new DamagedObjectException(name, "has a block index that does not end at its footer");
    }
    return offsets;
  }

  /** Checks that this is the file to which a manifest refers. */
  public void checkFileId(long expectedFileId) {
    if (metadata.fileId() != expectedFileId) {
      throw new DamagedObjectException(name, "has been replaced by another file");
    }
  }

  public FileMetadata getMetadata() {
    return metadata;
  }

  public FileFooter getFooter() {
    return metadata.footer();
  }

  /**
   * Fetches the blocks {@code [fromIndex, toIndex)} with at most one request. The iterator decodes
   * each block on demand into a sequence of {@link Records}.
   */
  public Iterator<byte[]> readBlocks(int fromIndex, int toIndex) {
    return readBlocks(fromIndex, toIndex, (data, size, _) -> Arrays.copyOf(data, size));
  }

  /** As {@link #readBlocks(int, int)}, but allocates only what {@code selector} copies. */
  public Iterator<byte[]> readBlocks(int fromIndex, int toIndex, RecordSelector selector) {
    return Iterators.transform(fetchBlocks(fromIndex, toIndex, selector), Supplier::get);
  }

  /** As {@link #readBlocks(int, int, RecordSelector)}, but any thread can decode each block. */
  public Iterator<Supplier<byte[]>> fetchBlocks(
      int fromIndex, int toIndex, RecordSelector selector) {
    long start = blockOffsets[fromIndex];
    ByteBuffer frames =
        ChecksumRetries.readIntact(
            () -> readRange(start, Math.toIntExact(blockOffsets[toIndex] - start)));
    return IntStream.range(fromIndex, toIndex)
        .<Supplier<byte[]>>mapToObj(
            index -> {
              ByteBuffer frame =
                  frames.slice(
                      (int) (blockOffsets[index] - start),
                      getFooter().getBlocks(index).getStoredBytes());
              return () -> decodeOrRereadBlock(index, frame, selector);
            })
        .iterator();
  }

  private byte[] decodeOrRereadBlock(int index, ByteBuffer frame, RecordSelector selector) {
    int length = frame.remaining();
    try {
      return decodeBlock(index, frame, selector);
    } catch (DamagedObjectException _) {
      return rereadFrame(
          blockOffsets[index], length, reread -> decodeBlock(index, reread, selector));
    }
  }

  private byte[] decodeBlock(int index, ByteBuffer frame, RecordSelector selector) {
    BlockCompression.ContentReader<byte[]> selectRecords =
        (data, size) -> {
          if (!Records.isWellFormed(data, size)) {
            throw new DamagedObjectException(name, "has a malformed record in block " + index);
          }
          return selector.selectRecords(data, size, getFooter().getBlocks(index).getRecords());
        };
    return codec.decodeFrame(
        name,
        frame,
        blockOffsets[index],
        MAX_BLOCK_BYTES,
        compressed -> BlockCompression.decompressBlock(compressed, selectRecords));
  }

  /** Checks the checksum and the encryption of each block, without decompressing it. */
  void authenticateBlocks() {
    for (int index = 0; index < getFooter().getBlocksCount(); index++) {
      long offset = blockOffsets[index];
      var _ =
          readFrame(
              offset,
              getFooter().getBlocks(index).getStoredBytes(),
              frame -> codec.authenticateFrame(name, frame, offset));
    }
  }

  /** Decodes every block, with requests of about {@code requestBytes}. */
  public void checkBlocks(int requestBytes) {
    int blockCount = getFooter().getBlocksCount();
    for (int fromIndex = 0, toIndex = 0; toIndex < blockCount; fromIndex = toIndex) {
      while (toIndex < blockCount
          && blockOffsets[toIndex] - blockOffsets[fromIndex] < requestBytes) {
        toIndex++;
      }
      readBlocks(fromIndex, toIndex, (_, _, _) -> new byte[0]).forEachRemaining(_ -> {});
    }
  }

  /** Returns the open locks of a segment. */
  public LockBlock readLocks() {
    return readMessage(
        LockBlock.parser(), getLockOffset(), getFooter().getSegment().getLocks().getStoredBytes());
  }

  /** Returns the decisions of a segment. */
  public DecisionBlock readDecisions() {
    DecisionSummary summary = getFooter().getSegment().getDecisions();
    DecisionBlock block =
        summary.hasInlineBlock()
            ? summary.getInlineBlock()
            : readMessage(DecisionBlock.parser(), getDecisionOffset(), summary.getStoredBytes());
    if (block.getCommitTsDeltasCount() != block.getDurationsCount()) {
      throw new DamagedObjectException(name, "has malformed decisions");
    }
    return block;
  }

  /** Checks the checksums of a segment's locks and decisions, without decoding them. */
  public void checkTransactionFrames() {
    SegmentFooter segment = getFooter().getSegment();
    checkFrame(getLockOffset(), segment.getLocks().getStoredBytes());
    checkFrame(getDecisionOffset(), segment.getDecisions().getStoredBytes());
  }

  private long getLockOffset() {
    return blockOffsets[blockOffsets.length - 1];
  }

  private long getDecisionOffset() {
    return getLockOffset() + getFooter().getSegment().getLocks().getStoredBytes();
  }

  private void checkFrame(long offset, int length) {
    if (length > 0) {
      var _ = readFrame(offset, length, frame -> codec.checkFrame(name, frame, offset));
    }
  }

  private <T> T readMessage(Parser<T> parser, long offset, int length) {
    try {
      return parser.parseFrom(
          length == 0
              ? new byte[0]
              : readFrame(
                  offset,
                  length,
                  frame -> codec.decodeFrame(name, frame, offset, MAX_FOOTER_BYTES)));
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedObjectException(
          name, "has a malformed frame at offset %d: %s".formatted(offset, e.getMessage()));
    }
  }

  private <T> T readFrame(long offset, int length, Function<ByteBuffer, T> decoder) {
    try {
      return decoder.apply(readRange(offset, length));
    } catch (DamagedObjectException _) {
      return rereadFrame(offset, length, decoder);
    }
  }

  /** Bypasses the prefetched tail, which may be the damaged response. */
  private <T> T rereadFrame(long offset, int length, Function<ByteBuffer, T> decoder) {
    return ChecksumRetries.readIntact(
        () -> decoder.apply(ByteBuffer.wrap(fetchRange(store, name, baseOffset + offset, length))));
  }

  /** Decodes every record into memory. Bulk readers use {@link #readBlocks} instead. */
  public List<Change> readChanges() {
    List<Change> changes = new ArrayList<>();
    readBlocks(0, getFooter().getBlocksCount())
        .forEachRemaining(block -> changes.addAll(Records.decodeChanges(block)));
    return changes;
  }

  private ByteBuffer readRange(long offset, int length) {
    if (offset >= tailOffset) {
      return ByteBuffer.wrap(tail).slice((int) (offset - tailOffset), length);
    }
    if (body != null && offset + length <= tailOffset) {
      return body.slice((int) offset, length);
    }
    byte[] head =
        fetchRange(store, name, baseOffset + offset, (int) Math.min(length, tailOffset - offset));
    return head.length == length
        ? ByteBuffer.wrap(head)
        : ByteBuffer.allocate(length).put(head).put(tail, 0, length - head.length).flip();
  }

  static byte[] fetchRange(ObjectStore store, String name, long offset, int length) {
    if (length == 0) {
      return new byte[0];
    }
    byte[] bytes =
        store
            .getRange(name, offset, length)
            .orElseThrow(() -> new DamagedObjectException(name, "is missing"));
    if (bytes.length != length) {
      throw new DamagedObjectException(name, "is truncated before offset " + (offset + length));
    }
    return bytes;
  }
}
