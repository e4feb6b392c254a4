package io.tidemark.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Key;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The keys on which this client has met a lock or a conflict, and how often it has written each
 * since. Only the primary lock of a blind transaction is shared, so the most written one becomes
 * the primary. Entries do not expire, because a key that is shared causes no further conflicts.
 * Thread-safe.
 */
final class ContendedKeys {
  private static final long MAX_HEAP_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final Cache<Key, AtomicLong> writeCounts =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_HEAP_BYTES)
          .<Key, AtomicLong>weigher((key, _) -> ENTRY_OVERHEAD_BYTES + key.size())
          .build();

  void recordConflict(Key key) {
    writeCounts.asMap().computeIfAbsent(key, _ -> new AtomicLong()).incrementAndGet();
  }

  /** Counts a write of each contended key among {@code keys}, and returns the most written one. */
  Optional<Key> chooseSharedKey(Collection<Key> keys) {
    Key sharedKey = null;
    long largestCount = 0;
    for (Key key : keys) {
      AtomicLong writeCount = writeCounts.getIfPresent(key);
      long count = writeCount == null ? 0 : writeCount.incrementAndGet();
      if (count > largestCount) {
        sharedKey = key;
        largestCount = count;
      }
    }
    return Optional.ofNullable(sharedKey);
  }
}
