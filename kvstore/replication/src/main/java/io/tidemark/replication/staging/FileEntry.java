package io.tidemark.replication.staging;

import com.google.common.primitives.SignedBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.proto.FileIdentity;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * The data of a Raft entry that names a file: {@link #PREFIX}, one byte with the length of a {@link
 * FileIdentity}, that message, and the state machine's {@code payload}.
 */
public record FileEntry(FileIdentity file, ByteString payload) {
  /** Ends with the format version. No protobuf message starts with a zero byte. */
  private static final ByteString PREFIX = ByteString.copyFromUtf8("\0file\1");

  public static Optional<FileEntry> parseEntry(ByteString data) {
    if (!data.startsWith(PREFIX)) {
      return Optional.empty();
    }
    int identityOffset = PREFIX.size() + 1;
    int payloadOffset = identityOffset + data.byteAt(PREFIX.size());
    try {
      return Optional.of(
          new FileEntry(
              FileIdentity.parseFrom(data.substring(identityOffset, payloadOffset)),
              data.substring(payloadOffset)));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed file identity in a Raft entry", e);
    }
  }

  public ByteString encodeEntry() {
    ByteBuffer data =
        ByteBuffer.allocate(PREFIX.size() + 1 + file.getSerializedSize() + payload.size());
    PREFIX.copyTo(data);
    data.put(SignedBytes.checkedCast(file.getSerializedSize())).put(file.toByteArray());
    payload.copyTo(data);
    return ByteString.copyFrom(data.flip());
  }
}
