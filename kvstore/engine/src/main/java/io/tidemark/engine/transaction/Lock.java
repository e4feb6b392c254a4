package io.tidemark.engine.transaction;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.LockMode;
import io.tidemark.engine.proto.LockState;
import org.jspecify.annotations.Nullable;

/**
 * A prewritten, unresolved write.
 *
 * @param primaryGroup where the client expected the primary; only a routing hint
 * @param minCommitTs the write cannot commit below it; it never decreases
 * @param allowsLaterCommit whether the client accepts a commit above the timestamp that it requests
 * @param value null for a delete
 * @param cachedRow what the prewrite found under the key, if this replica has kept it. It is kept
 *     only while no other transaction has locked the key, so the commit needs no second lookup.
 */
public record Lock(
    Key key,
    Key primaryKey,
    GroupId primaryGroup,
    long startTs,
    long minCommitTs,
    long expiryTs,
    boolean allowsLaterCommit,
    LockMode mode,
    @Nullable ByteString value,
    VersionStore.@Nullable LatestRow cachedRow) {
  /** {@link #estimateHeapBytes} counts no primary key, so loaded locks must share theirs. */
  private static final Interner<Key> PRIMARY_KEYS = Interners.newWeakInterner();

  public static Lock fromMessage(LockState message) {
    LockInfo info = message.getInfo();
    return new Lock(
        Key.of(info.getKey()),
        PRIMARY_KEYS.intern(Key.of(info.getPrimaryKey())),
        new GroupId(info.getPrimaryGroup()),
        info.getStartTs(),
        info.getMinCommitTs(),
        info.getExpiryTs(),
        message.getAllowsLaterCommit(),
        message.getMode(),
        message.hasValue() ? message.getValue() : null,
        /* cachedRow= */ null);
  }

  public LockState toMessage() {
    var message =
        LockState.newBuilder()
            .setInfo(toInfo())
            .setAllowsLaterCommit(allowsLaterCommit)
            .setMode(mode);
    if (value != null) {
      message.setValue(value);
    }
    return message.build();
  }

  public LockInfo toInfo() {
    return LockInfo.newBuilder()
        .setKey(key.toByteString())
        .setPrimaryKey(primaryKey.toByteString())
        .setPrimaryGroup(primaryGroup.value())
        .setStartTs(startTs)
        .setMinCommitTs(minCommitTs)
        .setExpiryTs(expiryTs)
        .build();
  }

  /** Returns whether a backup may store this lock instead of waiting for it. */
  public boolean isStorable() {
    return allowsLaterCommit && !isPrimary();
  }

  /** Returns whether the commit of this lock creates a version. */
  public boolean hasWrite() {
    return mode != LockMode.LOCK_ONLY;
  }

  boolean isShared() {
    return mode == LockMode.SHARED;
  }

  boolean isPrimary() {
    return key.equals(primaryKey);
  }

  /** Returns whether the write may still commit at or below {@code timestamp}. */
  public boolean blocksTimestamp(long timestamp) {
    return minCommitTs <= timestamp;
  }

  Lock raiseMinCommitTs(long timestamp) {
    return new Lock(
        key,
        primaryKey,
        primaryGroup,
        startTs,
        Math.max(minCommitTs, timestamp),
        expiryTs,
        allowsLaterCommit,
        mode,
        value,
        cachedRow);
  }

  Lock raiseExpiryTs(long timestamp) {
    return new Lock(
        key,
        primaryKey,
        primaryGroup,
        startTs,
        minCommitTs,
        Math.max(expiryTs, timestamp),
        allowsLaterCommit,
        mode,
        value,
        cachedRow);
  }

  Lock withCachedRow(VersionStore.@Nullable LatestRow row) {
    return new Lock(
        key,
        primaryKey,
        primaryGroup,
        startTs,
        minCommitTs,
        expiryTs,
        allowsLaterCommit,
        mode,
        value,
        row);
  }

  public int getLogicalBytes() {
    return key.size() + (value == null ? 0 : value.size());
  }

  int estimateHeapBytes() {
    return Limits.LOCK_OVERHEAD_BYTES + getLogicalBytes();
  }
}
