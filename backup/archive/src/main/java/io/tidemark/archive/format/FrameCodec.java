package io.tidemark.archive.format;

import com.github.luben.zstd.ZstdException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;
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
    wrapBytes(frame).putInt(payload.length, computeChecksum(position, ByteBuffer.wrap(payload)));
    return frame;
  }

  /**
   * Returns the content of {@code frame}, which was read at {@code fileOffset} of the object {@code
   * name} and may expand to at most {@code maxBytes}.
   */
  byte[] decodeFrame(String name, ByteBuffer frame, long fileOffset, int maxBytes) {
    return decodeFrame(name, frame, fileOffset, maxBytes, BlockCompression::decompressBlock);
  }

  /** Checks and decrypts {@code frame}, and applies {@code decompressor} to the result. */
  <R> R decodeFrame(
      String name,
      ByteBuffer frame,
      long fileOffset,
      int maxBytes,
      Function<ByteBuffer, R> decompressor) {
    ByteBuffer payload = checkFrame(name, frame, fileOffset);
    try {
      ByteBuffer compressed =
          encryption.isEnabled() ? decryptPayload(payload, fileOffset) : payload;
      long contentLength = BlockCompression.getContentLength(compressed);
      if (contentLength < 0 || contentLength > maxBytes) {
        throw new DamagedObjectException(
            name,
            "declares %d bytes at offset %d; the limit is %d"
                .formatted(contentLength, fileOffset, maxBytes));
      }
      return decompressor.apply(compressed);
    } catch (KeysetException e) {
      throw new KeysetException("cannot decrypt object %s: %s".formatted(name, e.getMessage()));
    } catch (ZstdException e) {
      throw new DamagedObjectException(
          name, "cannot be decompressed at offset %d: %s".formatted(fileOffset, e.getMessage()));
    }
  }

  private ByteBuffer decryptPayload(ByteBuffer payload, long fileOffset) {
    byte[] ciphertext = new byte[payload.remaining()];
    payload.get(ciphertext);
    return ByteBuffer.wrap(encryption.decrypt(ciphertext, encodePosition(fileOffset)));
  }

  /** Checks the checksum of {@code frame}, and its authenticity if it is encrypted. */
  Boolean authenticateFrame(String name, ByteBuffer frame, long fileOffset) {
    return decodeFrame(name, frame, fileOffset, Integer.MAX_VALUE, _ -> true);
  }

  /** Checks the checksum of {@code frame}, and returns a view of its payload. */
  @CanIgnoreReturnValue
  ByteBuffer checkFrame(String name, ByteBuffer frame, long fileOffset) {
    if (frame.remaining() <= CHECKSUM_BYTES) {
      throw new DamagedObjectException(name, "has an empty frame at offset " + fileOffset);
    }
    ByteBuffer payload = frame.slice(frame.position(), frame.remaining() - CHECKSUM_BYTES);
    if (frame.order(ByteOrder.LITTLE_ENDIAN).getInt(frame.limit() - CHECKSUM_BYTES)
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

  private static int computeChecksum(byte[] position, ByteBuffer payload) {
    var checksum = new CRC32C();
    checksum.update(position);
    checksum.update(payload.duplicate());
    return (int) checksum.getValue();
  }
}
