package io.tidemark.node.group;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.tidemark.engine.StoreResources;
import io.tidemark.engine.StoreResources.MemoryUsage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Exports RocksDB's memory, which the JVM's own metrics omit. Thread-safe. */
final class StoreMemoryGauge {
  /** A test runs several nodes in one process. Guarded by the class's monitor. */
  private static final Set<StoreResources> OPEN_RESOURCES = new HashSet<>();

  static {
    GaugeWithCallback.builder()
        .name("tidemark_node_store_memory_bytes")
        .help("RocksDB's memory, which is outside the heap.")
        .labelNames("kind")
        .callback(StoreMemoryGauge::reportUsage)
        .register();
  }

  private StoreMemoryGauge() {}

  static synchronized void addResources(StoreResources resources) {
    OPEN_RESOURCES.add(resources);
  }

  /** Once this returns, nothing here uses {@code resources}, so the caller may close it. */
  static synchronized void removeResources(StoreResources resources) {
    OPEN_RESOURCES.remove(resources);
  }

  private static synchronized void reportUsage(GaugeWithCallback.Callback callback) {
    List<MemoryUsage> usages =
        OPEN_RESOURCES.stream().map(StoreResources::measureMemoryUsage).toList();
    callback.call(usages.stream().mapToDouble(MemoryUsage::blockCacheBytes).sum(), "block_cache");
    callback.call(usages.stream().mapToDouble(MemoryUsage::memtableBytes).sum(), "memtables");
    callback.call(
        usages.stream().mapToDouble(MemoryUsage::tableReaderBytes).sum(), "table_readers");
  }
}
