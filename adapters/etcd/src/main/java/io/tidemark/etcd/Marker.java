package io.tidemark.etcd;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.Position;
import io.tidemark.etcd.proto.PutRequest;
import io.tidemark.etcd.proto.PutResponse;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import io.tidemark.etcd.proto.ResponseHeader;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A random value that one revision has put into {@link #KEY}. No value is sent twice, so two
 * histories that share a marker also share every revision up to it.
 *
 * @param value empty if the revision has put none
 */
record Marker(long revision, ByteString value) {
  /** Backups omit this key, and restores ignore it. */
  static final Key KEY = Key.ofUtf8("/tidemark/marker");

  /** Returns empty for a watermark of release 0.6.0. */
  static Optional<Marker> findInWatermark(SourceWatermark watermark) {
    try {
      return Optional.of(Position.parseFrom(watermark.positions().getFirst()).getMarker())
          .filter(value -> !value.isEmpty())
          .map(value -> new Marker(watermark.version(), value));
    } catch (InvalidProtocolBufferException e) {
      throw new TidemarkException(
          "the position of revision %d is malformed".formatted(watermark.version()), e);
    }
  }

  /**
   * Reads what {@code revision} has put into the key.
   *
   * @throws HistoryUnavailableException if a compaction has passed {@code revision}
   */
  static Marker read(EtcdClient client, long revision) {
    return new Marker(
        revision,
        findPut(readKey(client, revision), revision)
            .map(KeyValue::getValue)
            .orElse(ByteString.EMPTY));
  }

  /**
   * Returns a watermark at a marker. It writes one unless the newest revision is one, whichever
   * process wrote that, so an idle etcd stays idle.
   */
  static SourceWatermark createWatermark(EtcdClient client) {
    RangeResponse current = readKey(client, EtcdClient.CURRENT_REVISION);
    ResponseHeader header = current.getHeader();
    KeyValue pair =
        findPut(current, header.getRevision())
            .filter(newest -> !newest.getValue().isEmpty())
            .orElseGet(() -> writeMarker(client));
    return new SourceWatermark(
        Long.toHexString(header.getClusterId()),
        pair.getModRevision(),
        List.of(createPosition(pair).toByteString()));
  }

  /** Throws {@link HistoryUnavailableException} unless etcd's marker {@code actual} is this one. */
  void checkEqual(Marker actual) {
    if (!equals(actual)) {
      throw new HistoryUnavailableException(
          "revision %d of etcd lacks the marker that the backup wrote there: etcd was replaced or restored from a snapshot, or has returned with an old disk"
              .formatted(revision));
    }
  }

  private static RangeResponse readKey(EtcdClient client, long revision) {
    return client.readRange(
        RangeRequest.newBuilder().setKey(KEY.toByteString()),
        revision,
        revision == EtcdClient.CURRENT_REVISION
            ? EtcdClient.SHORT_TIMEOUT
            : EtcdClient.LONG_TIMEOUT);
  }

  private static Optional<KeyValue> findPut(RangeResponse response, long revision) {
    return response.getKvsList().stream()
        .filter(pair -> pair.getModRevision() == revision)
        .findFirst();
  }

  /** The put is unconditional, so a late one is an ordinary revision and fails nothing. */
  private static KeyValue writeMarker(EtcdClient client) {
    var request = PutRequest.newBuilder().setKey(KEY.toByteString()).setPrevKv(true);
    PutResponse response;
    try {
      response =
          client.callMember(
              EtcdClient.SHORT_TIMEOUT,
              // Each attempt has its own value: a copy that arrives after a restore would hide it.
              stub ->
                  stub.put(
                      request
                          .setValue(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
                          .build()));
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "the backup needs to write the marker key '%s', and cannot%s: %s"
              .formatted(
                  KEY,
                  String.valueOf(e.getMessage()).contains("permission denied")
                      ? " until you run 'etcdctl role grant-permission ROLE readwrite %s'"
                          .formatted(KEY)
                      : "",
                  e.getMessage()));
    }
    long revision = response.getHeader().getRevision();
    KeyValue previous = response.getPrevKv();
    return KeyValue.newBuilder()
        .setKey(request.getKey())
        .setValue(request.getValue())
        .setModRevision(revision)
        .setCreateRevision(response.hasPrevKv() ? previous.getCreateRevision() : revision)
        .setVersion(previous.getVersion() + 1)
        .build();
  }

  /** Includes what a process of release 0.6.0 compares while it runs beside this one. */
  private static Position createPosition(KeyValue pair) {
    Hasher hasher = Hashing.sha256().newHasher();
    hasher.putLong(pair.getCreateRevision()).putLong(pair.getVersion()).putLong(pair.getLease());
    for (ByteString bytes : List.of(pair.getKey(), pair.getValue())) {
      hasher.putLong(bytes.size()).putBytes(bytes.asReadOnlyByteBuffer());
    }
    var position =
        Position.newBuilder().setMarker(pair.getValue()).setMinRaftOffset(Long.MIN_VALUE);
    position.getFingerprintBuilder().setPutHash(ByteString.copyFrom(hasher.hash().asBytes()));
    return position.build();
  }
}
