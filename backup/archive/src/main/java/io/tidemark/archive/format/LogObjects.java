package io.tidemark.archive.format;

import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Writes and reads the objects of the log. Each is one segment, or a combined object: the blocks of
 * several segments, then their footers and trailers, then an index of those sizes. Combining needs
 * no key, and the adjacent footers take one or two requests to read.
 */
public final class LogObjects {
  private static final int INDEX_ENTRY_BYTES = 2 * Integer.BYTES;
  private static final int MAX_INDEX_BYTES = 1 << 20;

  /** The size of a segment's blocks, and of its footer and trailer. */
  private record IndexEntry(int blockBytes, int tailBytes) {}

  private final ObjectStore store;
  private final String name;
  private final long sizeBytes;
  private final Encryption encryption;

  /** The end of the object, as far as it has been fetched. */
  private byte[] suffix = new byte[0];

  private LogObjects(ObjectStore store, String name, long sizeBytes, Encryption encryption) {
    this.store = store;
    this.name = name;
    this.sizeBytes = sizeBytes;
    this.encryption = encryption;
  }

  /** Returns a combined object that holds {@code segments}, which are whole block files. */
  public static byte[] combineSegments(List<byte[]> segments) {
    List<IndexEntry> entries = segments.stream().map(LogObjects::measureSegment).toList();
    int segmentBytes = segments.stream().mapToInt(segment -> segment.length).sum();
    ByteBuffer index =
        ByteBuffer.allocate(entries.size() * INDEX_ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    entries.forEach(entry -> index.putInt(entry.blockBytes()).putInt(entry.tailBytes()));
    var codec = new FrameCodec(ThreadLocalRandom.current().nextLong(), Encryption.NONE);
    byte[] indexFrame = codec.encodeFrame(index.array(), index.capacity(), segmentBytes);

    ByteBuffer object = ByteBuffer.allocate(segmentBytes + indexFrame.length + Trailer.SIZE_BYTES);
    Streams.forEachPair(
        segments.stream(),
        entries.stream(),
        (segment, entry) -> object.put(segment, 0, entry.blockBytes()));
    Streams.forEachPair(
        segments.stream(),
        entries.stream(),
        (segment, entry) -> object.put(segment, entry.blockBytes(), entry.tailBytes()));
    var trailer =
        new Trailer(
            codec.fileId(),
            indexFrame.length,
            /* isEncrypted= */ false,
            Trailer.COMBINED_OBJECT_VERSION);
    return object.put(indexFrame).put(trailer.encodeTrailer()).array();
  }

  /** Reads the footer of each segment in the object {@code name}. */
  public static List<BlockFileReader> openSegments(
      ObjectStore store, String name, long sizeBytes, Encryption encryption) {
    return openSegments(store, name, sizeBytes, encryption, BlockFileReader.FOOTER_PREFETCH_BYTES);
  }

  /**
   * Reads the footers, starting with one request for the last {@code prefetchBytes} of the object.
   * Blocks within those bytes need no further request.
   *
   * @throws DamagedObjectException if the index or any footer is damaged
   */
  public static List<BlockFileReader> openSegments(
      ObjectStore store, String name, long sizeBytes, Encryption encryption, int prefetchBytes) {
    return ChecksumRetries.readIntact(
        () -> new LogObjects(store, name, sizeBytes, encryption).readSegments(prefetchBytes));
  }

  /** Returns the footer's frame and the trailer of each segment of a combined object, undecoded. */
  static List<byte[]> readTails(ObjectStore store, String name, long sizeBytes) {
    return ChecksumRetries.readIntact(
        () -> new LogObjects(store, name, sizeBytes, Encryption.NONE).readTails());
  }

  private List<byte[]> readTails() {
    fetchSuffix(Math.max(0, sizeBytes - BlockFileReader.FOOTER_PREFETCH_BYTES));
    List<IndexEntry> entries = readIndex(Trailer.decodeTrailer(name, suffix));
    long offset = entries.stream().mapToLong(IndexEntry::blockBytes).sum();
    fetchSuffix(offset);
    List<byte[]> tails = new ArrayList<>();
    for (IndexEntry entry : entries) {
      tails.add(copySuffix(offset, entry.tailBytes()));
      offset += entry.tailBytes();
    }
    return tails;
  }

  private static IndexEntry measureSegment(byte[] segment) {
    int tailBytes = Trailer.decodeTrailer("segment", segment).footerBytes() + Trailer.SIZE_BYTES;
    return new IndexEntry(segment.length - tailBytes, tailBytes);
  }

  private List<BlockFileReader> readSegments(int prefetchBytes) {
    fetchSuffix(Math.max(0, sizeBytes - Math.max(prefetchBytes, Trailer.SIZE_BYTES)));
    Trailer trailer = Trailer.decodeTrailer(name, suffix);
    if (!trailer.isCombined()) {
      return List.of(new BlockFileReader(store, name, suffix, getSuffixOffset(), encryption));
    }
    List<IndexEntry> entries = readIndex(trailer);
    long tailOffset = entries.stream().mapToLong(IndexEntry::blockBytes).sum();
    fetchSuffix(tailOffset);
    List<BlockFileReader> segments = new ArrayList<>();
    long blockOffset = 0;
    for (IndexEntry entry : entries) {
      ByteBuffer body =
          blockOffset >= getSuffixOffset() ? sliceSuffix(blockOffset, entry.blockBytes()) : null;
      byte[] tail = copySuffix(tailOffset, entry.tailBytes());
      segments.add(
          new BlockFileReader(
              store, name, blockOffset, body, tail, entry.blockBytes(), encryption));
      blockOffset += entry.blockBytes();
      tailOffset += entry.tailBytes();
    }
    return segments;
  }

  private List<IndexEntry> readIndex(Trailer trailer) {
    int frameBytes = trailer.footerBytes();
    long indexOffset = sizeBytes - Trailer.SIZE_BYTES - frameBytes;
    if (frameBytes <= 0
        || frameBytes > MAX_INDEX_BYTES
        || indexOffset < 0
        || indexOffset > Integer.MAX_VALUE) {
      throw new DamagedObjectException(
          name, "has %d bytes but declares an index of %d".formatted(sizeBytes, frameBytes));
    }
    fetchSuffix(indexOffset);
    ByteBuffer index =
        ByteBuffer.wrap(
                new FrameCodec(trailer.fileId(), Encryption.NONE)
                    .decodeFrame(
                        name, sliceSuffix(indexOffset, frameBytes), indexOffset, MAX_INDEX_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    List<IndexEntry> entries = new ArrayList<>();
    while (index.remaining() >= INDEX_ENTRY_BYTES) {
      entries.add(new IndexEntry(index.getInt(), index.getInt()));
    }
    if (entries.isEmpty()
        || entries.stream().anyMatch(entry -> entry.blockBytes() < 0 || entry.tailBytes() < 0)
        || entries.stream().mapToLong(entry -> (long) entry.blockBytes() + entry.tailBytes()).sum()
            != indexOffset) {
      throw new DamagedObjectException(name, "has segments that do not end at its index");
    }
    return entries;
  }

  /** Extends {@link #suffix} so that it starts at or before {@code offset}. */
  private void fetchSuffix(long offset) {
    if (offset < getSuffixOffset()) {
      byte[] head =
          BlockFileReader.fetchRange(
              store, name, offset, Math.toIntExact(getSuffixOffset() - offset));
      suffix = suffix.length == 0 ? head : Bytes.concat(head, suffix);
    }
  }

  private ByteBuffer sliceSuffix(long offset, int length) {
    return ByteBuffer.wrap(suffix).slice((int) (offset - getSuffixOffset()), length);
  }

  private byte[] copySuffix(long offset, int length) {
    byte[] bytes = new byte[length];
    sliceSuffix(offset, length).get(bytes);
    return bytes;
  }

  private long getSuffixOffset() {
    return sizeBytes - suffix.length;
  }
}
