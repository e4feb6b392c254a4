package io.tidemark.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.SnapshotEntry;
import java.util.function.Function;

/** The manifests that one command has read, in bounded heap. Thread-safe. */
public final class ManifestCache {
  /** For maintenance and verification, which must see what storage holds now. */
  static final ManifestCache NONE = new ManifestCache(0, 0);

  /** A parsed manifest takes about four times its encoded size. */
  private static final long MAX_ENCODED_LOG_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private final Cache<SnapshotEntry, StoredManifest> snapshots;
  private final Cache<CompactedLogEntry, CompactedManifest> logs;

  ManifestCache() {
    this(2, MAX_ENCODED_LOG_BYTES); // The newest snapshot gives the task's ranges.
  }

  private ManifestCache(int snapshotCount, long encodedLogBytes) {
    snapshots = CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(snapshotCount).build();
    logs =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(encodedLogBytes)
            .<CompactedLogEntry, CompactedManifest>weigher((_, log) -> log.getSerializedSize())
            .build();
  }

  StoredManifest getSnapshot(SnapshotEntry entry, Function<SnapshotEntry, StoredManifest> read) {
    return getOrRead(snapshots, entry, read);
  }

  CompactedManifest getLog(
      CompactedLogEntry entry, Function<CompactedLogEntry, CompactedManifest> read) {
    return getOrRead(logs, entry, read);
  }

  /** Unlike {@link Cache#get}, it does not wrap the exceptions of {@code read}. */
  private static <K, V> V getOrRead(Cache<K, V> cache, K key, Function<K, V> read) {
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = read.apply(key);
      cache.put(key, value);
    }
    return value;
  }
}
