package io.tidemark.replication.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.collect.Lists;
import io.tidemark.replication.proto.ConfigurationRecord;
import java.io.DataInput;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Encodes log entries. A record is a big-endian header (CRC-32C: 4 bytes, payload length: 4, index:
 * 8, term: 8, entry type: 1) and the payload. The checksum covers everything after itself. The
 * payload of an entry with an attachment refers to {@link AttachmentFiles}.
 */
final class LogRecords {
  private static final int HEADER_BYTES = 25;

  /** The type of a data entry with an attachment. The others are SOFAJRaft's. */
  private static final byte DETACHED_TYPE = 64;

  /** A decoded entry and the size of its record. */
  record DecodedRecord(LogEntry entry, int byteCount) {}

  private LogRecords() {}

  /** Writes {@code entry} and returns the size of its record. */
  static int writeRecord(LogEntry entry, OutputStream output) throws IOException {
    ByteBuffer payload = isConfiguration(entry) ? encodeConfiguration(entry) : entry.sliceData();
    return writeRecord(entry.getId(), (byte) entry.getType().getNumber(), payload, output);
  }

  private static int writeRecord(LogId id, byte type, ByteBuffer payload, OutputStream output)
      throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES)
            .position(Integer.BYTES)
            .putInt(payload.remaining())
            .putLong(id.getIndex())
            .putLong(id.getTerm())
            .put(type);
    header.putInt(0, computeChecksum(header.array(), payload));
    output.write(header.array());
    output.write(payload.array(), payload.arrayOffset(), payload.remaining());
    return HEADER_BYTES + payload.remaining();
  }

  /** As {@link #writeRecord}, for a payload from {@link AttachmentFiles#detachAttachment}. */
  static int writeDetachedRecord(LogId id, ByteBuffer payload, OutputStream output)
      throws IOException {
    return writeRecord(id, DETACHED_TYPE, payload, output);
  }

  /** Reads one record, or returns empty if it is incomplete, damaged or has another index. */
  static Optional<DecodedRecord> readRecord(
      DataInput input, long availableBytes, long expectedIndex, AttachmentFiles attachments)
      throws IOException {
    if (availableBytes < HEADER_BYTES) {
      return Optional.empty();
    }
    byte[] headerBytes = new byte[HEADER_BYTES];
    input.readFully(headerBytes);
    ByteBuffer header = ByteBuffer.wrap(headerBytes);
    int checksum = header.getInt();
    int payloadLength = header.getInt();
    long index = header.getLong();
    if (payloadLength < 0
        || payloadLength > availableBytes - HEADER_BYTES
        || index != expectedIndex) {
      return Optional.empty();
    }
    byte[] payload = new byte[payloadLength];
    input.readFully(payload);
    if (checksum != computeChecksum(headerBytes, ByteBuffer.wrap(payload))) {
      return Optional.empty();
    }
    var id = new LogId(index, header.getLong());
    byte type = header.get();
    LogEntry entry =
        type == DETACHED_TYPE
            ? new AttachedEntry(id, payload, attachments)
            : decodeEntry(id, type, payload);
    return Optional.of(new DecodedRecord(entry, HEADER_BYTES + payloadLength));
  }

  private static LogEntry decodeEntry(LogId id, byte type, byte[] payload) throws IOException {
    var entry = new LogEntry(EntryType.forNumber(type));
    entry.setId(id);
    if (isConfiguration(entry)) {
      decodeConfiguration(payload, entry);
    } else {
      entry.setData(ByteBuffer.wrap(payload));
    }
    return entry;
  }

  static boolean isConfiguration(LogEntry entry) {
    return entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION;
  }

  private static int computeChecksum(byte[] header, ByteBuffer payload) {
    var checksum = new CRC32C();
    checksum.update(header, Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    checksum.update(payload.duplicate());
    return (int) checksum.getValue();
  }

  private static ByteBuffer encodeConfiguration(LogEntry entry) {
    var configuration =
        ConfigurationRecord.newBuilder()
            .addAllPeers(Lists.transform(entry.getPeers(), PeerId::toString));
    if (entry.getOldPeers() != null) {
      configuration.addAllOldPeers(Lists.transform(entry.getOldPeers(), PeerId::toString));
    }
    return ByteBuffer.wrap(configuration.build().toByteArray());
  }

  private static void decodeConfiguration(byte[] payload, LogEntry entry) throws IOException {
    ConfigurationRecord configuration = ConfigurationRecord.parseFrom(payload);
    entry.setPeers(parsePeers(configuration.getPeersList()));
    if (configuration.getOldPeersCount() > 0) {
      entry.setOldPeers(parsePeers(configuration.getOldPeersList()));
    }
  }

  private static List<PeerId> parsePeers(List<String> peers) {
    return peers.stream().map(PeerId::parsePeer).toList();
  }
}
