package io.tidemark.replication.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Stores one message in a file: the type name and the message, each after its big-endian length (4
 * bytes), a zero byte and the CRC-32C of all before it. Releases up to 0.4.0 omit the checksum and
 * ignore it.
 */
public final class MessageFiles {
  private MessageFiles() {}

  /** Replaces {@code file} atomically and durably. */
  public static void writeMessage(Path file, Message message) throws IOException {
    byte[] contents = Bytes.concat(encodeTypeName(message), prependLength(message.toByteArray()));
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, Bytes.concat(contents, computeChecksum(contents, contents.length)));
    LocalFiles.syncPath(temporaryFile);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    LocalFiles.syncPath(file.resolve("..").normalize());
  }

  /** Reads a message of the type of {@code prototype}, or throws {@link DamagedFileException}. */
  public static <T extends Message> T readMessage(Path file, T prototype) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    byte[] typeName = encodeTypeName(prototype);
    int startOffset = typeName.length + Integer.BYTES;
    if (contents.length < startOffset
        || !Arrays.equals(contents, 0, typeName.length, typeName, 0, typeName.length)) {
      throw new DamagedFileException(file + " is unreadable: its header is damaged");
    }
    int length = ByteBuffer.wrap(contents).getInt(typeName.length);
    if (length < 0
        || length > contents.length - startOffset
        || !hasValidTrailer(contents, startOffset + length)) {
      throw new DamagedFileException(file + " is unreadable: it does not match its checksum");
    }
    try {
      @SuppressWarnings("unchecked") // A message's parser returns the message's own type.
      T message = (T) prototype.getParserForType().parseFrom(contents, startOffset, length);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedFileException(file + " is unreadable: " + e.getMessage(), e);
    }
  }

  private static boolean hasValidTrailer(byte[] contents, int endOffset) {
    byte[] trailer = Arrays.copyOfRange(contents, endOffset, contents.length);
    return trailer.length == 0 || Arrays.equals(trailer, computeChecksum(contents, endOffset));
  }

  private static byte[] encodeTypeName(Message message) {
    return prependLength(message.getDescriptorForType().getFullName().getBytes(UTF_8));
  }

  private static byte[] prependLength(byte[] bytes) {
    return Bytes.concat(Ints.toByteArray(bytes.length), bytes);
  }

  /**
   * Starts with a zero, which is no protobuf tag. A damaged length that takes in the checksum, and
   * so imitates an old file, then makes the message malformed.
   */
  private static byte[] computeChecksum(byte[] contents, int length) {
    return Bytes.concat(new byte[1], Hashing.crc32c().hashBytes(contents, 0, length).asBytes());
  }
}
