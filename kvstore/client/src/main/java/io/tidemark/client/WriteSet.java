package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Mutation;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys that a transaction locks, with its buffered writes. Not thread-safe. */
final class WriteSet {
  /** The mutation of a lock-only key has no value, and is never sent. */
  private final NavigableMap<Key, Mutation> mutations = new TreeMap<>();

  private final Set<Key> lockOnlyKeys = new HashSet<>();
  private long byteCount;

  /**
   * Replaces any earlier write or lock of {@code key}. At a limit it throws and changes nothing.
   */
  void addWrite(Key key, Mutation mutation) {
    Limits.checkKeySize(key.size());
    Mutation replaced = mutations.get(key);
    long newByteCount =
        byteCount + countBytes(mutation) - (replaced == null ? 0 : countBytes(replaced));
    Limits.checkTransactionSize(mutations.size() + (replaced == null ? 1 : 0), newByteCount);
    mutations.put(key, mutation);
    lockOnlyKeys.remove(key);
    byteCount = newByteCount;
  }

  void addLock(Key key) {
    if (!mutations.containsKey(key)) {
      addWrite(key, Mutation.newBuilder().setKey(key.toByteString()).build());
      lockOnlyKeys.add(key);
    }
  }

  @Nullable Mutation findWrite(Key key) {
    return lockOnlyKeys.contains(key) ? null : mutations.get(key);
  }

  /** Returns the written and the lock-only keys, in key order. */
  Set<Key> getKeys() {
    return mutations.keySet();
  }

  Set<Key> getWrittenKeys() {
    return lockOnlyKeys.isEmpty() ? getKeys() : Sets.difference(getKeys(), lockOnlyKeys);
  }

  boolean isLockOnly(Key key) {
    return lockOnlyKeys.contains(key);
  }

  /** Returns the approximate size of {@code key}, which is one of the keys, in a prewrite. */
  int getSerializedSize(Key key) {
    return requireNonNull(mutations.get(key)).getSerializedSize();
  }

  /** Returns the size of all keys and values. */
  long getByteCount() {
    return byteCount;
  }

  private static int countBytes(Mutation mutation) {
    return mutation.getKey().size() + mutation.getValue().size();
  }
}
