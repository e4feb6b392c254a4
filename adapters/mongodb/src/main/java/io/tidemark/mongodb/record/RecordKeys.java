package io.tidemark.mongodb.record;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.bson.SortKeyWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of a backup: the shard's group, a {@link Kind}, a collection's UUID and an {@code _id}.
 */
public final class RecordKeys {
  /** The ordinals are stored. */
  public enum Kind {
    /** One record with the format and the shard's name. */
    SHARD,
    /** A {@link CatalogRecords catalog record} for each collection. */
    CATALOG,
    /** The documents of the routing table, and the definitions of views. */
    METADATA,
    DOCUMENT
  }

  /** The config server, or a replica set that is no shard. */
  public static final GroupId FIRST_GROUP = new GroupId(1);

  /** A restore looks for the metadata of this many groups. */
  public static final int MAX_GROUP = 4096;

  /** The value of the field {@code format} in a shard's record. */
  public static final String FORMAT = "mongodb/1";

  private static final int UUID_OFFSET = 3;
  private static final int PREFIX_BYTES = UUID_OFFSET + 16;

  /** A longer key is cut to this size, and then ends with the SHA-256 hash of the whole. */
  private static final int MAX_ORDERED_BYTES = 4000;

  private RecordKeys() {}

  @SuppressWarnings("EnumOrdinal")
  private static Key createKey(GroupId group, Kind kind, ByteString uuid) {
    byte[] key = new byte[UUID_OFFSET + uuid.size()];
    uuid.copyTo(ByteBuffer.wrap(key).putShort((short) group.value()).put((byte) kind.ordinal()));
    return Key.wrap(key);
  }

  public static KeyRange getShardRange(GroupId group) {
    return KeyRange.ofPrefix(Key.wrap(Arrays.copyOf(getShardKey(group).getBytes(), Short.BYTES)));
  }

  /** Returns the range of all of the shard's records but those of {@link Kind#DOCUMENT}. */
  public static KeyRange getMetadataRange(GroupId group) {
    return new KeyRange(getShardKey(group), createKey(group, Kind.DOCUMENT, ByteString.EMPTY));
  }

  public static Key getShardKey(GroupId group) {
    return createKey(group, Kind.SHARD, ByteString.EMPTY);
  }

  public static Key getCatalogKey(GroupId group, ByteString uuid) {
    return createKey(group, Kind.CATALOG, uuid);
  }

  /** Returns the prefix of a collection's documents. No rename changes it. */
  public static Key getCollectionPrefix(GroupId group, String namespace, ByteString uuid) {
    return createKey(group, Namespaces.isMetadata(namespace) ? Kind.METADATA : Kind.DOCUMENT, uuid);
  }

  public static Key getCollectionPrefix(Key documentKey) {
    return Key.wrap(Arrays.copyOf(documentKey.getBytes(), PREFIX_BYTES));
  }

  public static Key getDocumentKey(Key collectionPrefix, RawElement id) {
    byte[] key =
        new SortKeyWriter().addBytes(collectionPrefix.getBytes()).addValue(id).toByteArray();
    return Key.wrap(
        key.length <= MAX_ORDERED_BYTES
            ? key
            : com.google.common.primitives.Bytes.concat(
                Arrays.copyOf(key, MAX_ORDERED_BYTES), Hashing.sha256().hashBytes(key).asBytes()));
  }

  /** Returns the part of {@code key} that is in the order of the {@code _id} index. */
  public static Key getOrderedPrefix(Key key) {
    return key.size() <= MAX_ORDERED_BYTES
        ? key
        : Key.wrap(Arrays.copyOf(key.getBytes(), MAX_ORDERED_BYTES));
  }

  public static GroupId parseGroup(Key key) {
    return new GroupId(ByteBuffer.wrap(key.getBytes()).getShort());
  }

  @SuppressWarnings("EnumOrdinal")
  public static Kind parseKind(Key key) {
    return Kind.values()[key.getBytes()[Short.BYTES]];
  }

  public static ByteString parseUuid(Key key) {
    return ByteString.copyFrom(key.getBytes(), UUID_OFFSET, PREFIX_BYTES - UUID_OFFSET);
  }
}
