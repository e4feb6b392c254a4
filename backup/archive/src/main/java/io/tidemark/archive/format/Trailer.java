package io.tidemark.archive.format;

import io.tidemark.api.TidemarkException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The fixed-size, unencrypted end of a block file or combined object, which locates the footer. */
record Trailer(long fileId, int footerBytes, boolean isEncrypted, short formatVersion) {
  static final short BLOCK_FILE_VERSION = 1;
  static final short COMBINED_OBJECT_VERSION = 2;
  static final int SIZE_BYTES = 24;

  private static final int MAGIC = 0x46424d54; // "TMBF"
  private static final int CHECKED_BYTES = SIZE_BYTES - Integer.BYTES;

  byte[] encodeTrailer() {
    byte[] bytes = new byte[SIZE_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putLong(fileId).putInt(footerBytes).putShort((short) (isEncrypted ? 1 : 0));
    buffer.putShort(formatVersion).putInt(MAGIC);
    buffer.putInt(computeChecksum(bytes, 0));
    return bytes;
  }

  /** Decodes the trailer at the end of {@code tail}, a suffix of the object {@code name}. */
  static Trailer decodeTrailer(String name, byte[] tail) {
    int start = tail.length - SIZE_BYTES;
    if (start < 0) {
      throw new DamagedObjectException(name, "is truncated to " + tail.length + " bytes");
    }
    ByteBuffer buffer = ByteBuffer.wrap(tail, start, SIZE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    var trailer =
        new Trailer(buffer.getLong(), buffer.getInt(), buffer.getShort() != 0, buffer.getShort());
    if (buffer.getInt() != MAGIC || buffer.getInt() != computeChecksum(tail, start)) {
      throw new DamagedObjectException(name, "is truncated or has a corrupt trailer");
    }
    if (trailer.formatVersion < BLOCK_FILE_VERSION
        || trailer.formatVersion > BlockFileWriter.LATEST_VERSION) {
      throw new TidemarkException(
          "object %s has format version %d; this release reads versions %d to %d"
              .formatted(
                  name, trailer.formatVersion, BLOCK_FILE_VERSION, BlockFileWriter.LATEST_VERSION));
    }
    return trailer;
  }

  boolean isCombined() {
    return formatVersion == COMBINED_OBJECT_VERSION;
  }

  private static int computeChecksum(byte[] bytes, int start) {
    var checksum = new CRC32C();
    checksum.update(bytes, start, CHECKED_BYTES);
    return (int) checksum.getValue();
  }
}
