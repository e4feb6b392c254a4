package io.tidemark.launcher.plan;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The resources of a machine, and the settings under which several JVMs can share them. By default
 * each JVM would size its heap, compiler and collector threads as if it were alone.
 */
public record Machine(int coreCount, long memoryMebibytes) {
  private static final int MIN_HEAP_MEBIBYTES = 256;
  private static final int MAX_HEAP_MEBIBYTES = 4096;
  private static final int MAX_LIGHTWEIGHT_HEAP_MEBIBYTES = 1536;

  /** A lower count would select the JDK's single-processor thread pools. */
  private static final int MIN_PROCESSOR_COUNT = 2;

  private static final int MAX_PROCESSOR_COUNT = 8;
  private static final int MAX_SLOWDOWN_FACTOR = 5;

  /** A training run takes about 90 CPU seconds, and its cache saves each node about 3. */
  private static final int BREAK_EVEN_NODE_COUNT = 30;

  /** With fewer cores than this, a process that warms up under load competes with its compiler. */
  private static final int FULL_INLINING_CORE_COUNT = 4;

  /** Removes about 60% of the optimizing compiler's work. See journal/server-warm-up.md. */
  private static final List<String> REDUCED_INLINING_OPTIONS =
      List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=70", "-XX:InlineSmallCode=600");

  /**
   * By default G1 repeatedly shrinks and regrows the heap during a restore, and the kernel zeroes
   * every page again. See journal/restore-fixed-cost.md.
   */
  private static final List<String> STABLE_HEAP_OPTIONS =
      List.of("-XX:MinHeapFreeRatio=70", "-XX:MaxHeapFreeRatio=100", "-XX:GCTimeRatio=4");

  public static Machine detectLocalMachine() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Machine(system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /** Returns whether {@code nodeCount} nodes outnumber the cores and justify a training run. */
  public boolean isDense(int nodeCount) {
    return nodeCount > Math.max(coreCount, BREAK_EVEN_NODE_COUNT);
  }

  /** Returns the JVM options of {@code role} when the machine runs {@code nodeCount} nodes. */
  List<String> selectJvmOptions(ProcessRole role, int nodeCount, boolean lightweightRequested) {
    // Nodes divide the machine among themselves. A control process can use a quarter of it.
    int shareCount = role == ProcessRole.NODE ? nodeCount : 4;
    boolean lightweight =
        lightweightRequested || role == ProcessRole.METADATA || shareCount > coreCount;
    // The other two thirds of a share are for RocksDB, network buffers and the page cache.
    int heapMebibytes =
        Math.clamp(
            memoryMebibytes / shareCount / 3,
            MIN_HEAP_MEBIBYTES,
            lightweight ? MAX_LIGHTWEIGHT_HEAP_MEBIBYTES : MAX_HEAP_MEBIBYTES);
    // Twice the fair share, because load is skewed, but no more than the machine has.
    int processorCount =
        lightweight
            ? MIN_PROCESSOR_COUNT
            : Math.clamp(
                2 * coreCount / Math.max(2, shareCount), MIN_PROCESSOR_COUNT, MAX_PROCESSOR_COUNT);

    List<String> options = new ArrayList<>();
    options.add("-Xmx" + heapMebibytes + "m");
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.add("-XX:+UseTransparentHugePages");
    if (lightweight) {
      // With less than a core per process, the optimizing compiler starves Raft heartbeats.
      options.addAll(List.of("-Xms64m", "-Xss512k", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
      // C1 alone reserves 48 MiB, and each 15% of that which fills starts a full collection.
      options.add("-XX:ReservedCodeCacheSize=240m");
    } else {
      options.addAll(List.of("-Xms" + MIN_HEAP_MEBIBYTES + "m", "-XX:+UseG1GC"));
      if (role == ProcessRole.NODE) {
        options.addAll(STABLE_HEAP_OPTIONS);
      }
      if (coreCount < FULL_INLINING_CORE_COUNT * Math.max(shareCount, nodeCount)) {
        options.addAll(REDUCED_INLINING_OPTIONS);
      }
    }
    return options;
  }

  /**
   * Returns longer timeouts and larger Raft entries if more than two nodes share each core.
   * Ordinary locks then last longer, and pushing them would only add load.
   */
  Map<String, String> selectConfigOverrides(int nodeCount) {
    int factor = Math.min(Math.ceilDiv(nodeCount, 2 * coreCount), MAX_SLOWDOWN_FACTOR);
    return factor > 1
        ? Map.of(
            "store.election_timeout",
            factor + "s",
            "store.batch_interval",
            20 * factor + "ms",
            "store.lock_push_age",
            125 * (factor + 1) + "ms")
        : Map.of();
  }
}
