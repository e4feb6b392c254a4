package io.tidemark.engine.changelog;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.RollbackWrites;
import io.tidemark.engine.storage.RowMessages;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The writes that rollbacks have staged. They share the changelog's table, above all its chunks, so
 * they are in Raft snapshots and no read, move or garbage collection meets them.
 */
public record StagedChunks(Storage storage) {
  /** The row key of a changelog chunk starts with an offset, which is not negative. */
  static final Key FIRST_ROW = Key.wrap(new byte[] {(byte) 0xff});

  public static final KeyRange ROWS = new KeyRange(FIRST_ROW, Key.MAXIMUM);

  public void putChunk(String rollbackId, long index, List<Mutation> mutations) {
    storage.putRow(
        Table.CHANGELOG,
        encodeKey(rollbackId, index),
        RollbackWrites.newBuilder().addAllMutations(mutations).build().toByteArray());
  }

  public List<Mutation> removeChunk(String rollbackId, long index) {
    Key rowKey = encodeKey(rollbackId, index);
    byte[] row = requireNonNull(storage.findValue(Table.CHANGELOG, rowKey));
    storage.deleteRow(Table.CHANGELOG, rowKey);
    return RowMessages.parseRow(RollbackWrites.parser(), UnsafeByteOperations.unsafeWrap(row))
        .getMutationsList();
  }

  public void dropChunks(String rollbackId, long chunkCount) {
    for (long index = 0; index < chunkCount; index++) {
      storage.deleteRow(Table.CHANGELOG, encodeKey(rollbackId, index));
    }
  }

  private static Key encodeKey(String rollbackId, long index) {
    return Key.wrap(
        Bytes.concat(
            FIRST_ROW.getBytes(),
            rollbackId.getBytes(StandardCharsets.UTF_8),
            Longs.toByteArray(index)));
  }
}
