package io.tidemark.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Converts a block or footer to its stored frame: compressed, then encrypted, then checksummed.
 *
 * <p>The checksum and the encryption both cover the file ID and the frame's offset, so a frame is
 * valid in one position of one file. The checksum is outermost, which distinguishes damage from a
 * wrong key.
 */
record FrameCodec(long fileId, Encryption encryption) {
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  byte[] encodeFrame(byte[] content, int length, long fileOffset) {
    byte[] position = encodePosition(fileOffset);
    byte[] payload = encryption.encrypt(BlockCompression.compressBlock(content, length), position);
    byte[] frame = Arrays.copyOf(payload, payload.length + CHECKSUM_BYTES);
    wrapBytes(frame).putInt(payload.length, computeChecksum(position, payload));
    return frame;
  }

  /**
   * Returns the content of {@code frame}, which was read at {@code fileOffset} of the object {@code
   * name} and may expand to at most {@code maxBytes}.
   */
  byte[] decodeFrame(String name, ByteBuffer frame, long fileOffset, int maxBytes) {
    byte[] payload = checkFrame(name, frame, fileOffset);
    try {
      byte[] compressed = encryption.decrypt(payload, encodePosition(fileOffset));
      long contentLength = Zstd.getFrameContentSize(compressed);
      if (contentLength < 0 || contentLength > maxBytes) {
        throw new DamagedObjectException(
            name,
            "declares %d bytes at offset %d; the limit is %d"
                .formatted(contentLength, fileOffset, maxBytes));
      }
      return BlockCompression.decompressBlock(compressed);
    } catch (KeysetException e) {
      throw new KeysetException("cannot decrypt object %s: %s".formatted(name, e.getMessage()));
    } catch (ZstdException e) {
      throw new DamagedObjectException(
          name, "cannot be decompressed at offset %d: %s".formatted(fileOffset, e.getMessage()));
    }
  }

  /** Checks the checksum of {@code frame}, and returns its payload. */
  @CanIgnoreReturnValue
  byte[] checkFrame(String name, ByteBuffer frame, long fileOffset) {
    if (frame.remaining() <= CHECKSUM_BYTES) {
      throw new DamagedObjectException(name, "has an empty frame at offset " + fileOffset);
    }
    byte[] payload = new byte[frame.remaining() - CHECKSUM_BYTES];
    if (frame.get(payload).order(ByteOrder.LITTLE_ENDIAN).getInt()
        != computeChecksum(encodePosition(fileOffset), payload)) {
      throw new DamagedObjectException(name, "has a checksum mismatch at offset " + fileOffset);
    }
    return payload;
  }

  private byte[] encodePosition(long fileOffset) {
    byte[] position = new byte[2 * Long.BYTES];
    wrapBytes(position).putLong(fileId).putLong(fileOffset);
    return position;
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int computeChecksum(byte[] position, byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(position);
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
