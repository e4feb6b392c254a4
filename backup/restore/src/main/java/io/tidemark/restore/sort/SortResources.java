package io.tidemark.restore.sort;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.runtime.file.DiskReserve;
import java.nio.file.Path;

/**
 * What one sort may use.
 *
 * @param temporaryDirectory holds unlinked files, which the system reclaims even after a crash
 * @param memoryBytes the heap for buffered records
 * @param threadCount the number of concurrent merges
 * @param diskReserve the space that the temporary files must leave free
 */
public record SortResources(
    Path temporaryDirectory, long memoryBytes, int threadCount, DiskReserve diskReserve) {
  public static final long PROCESS_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final long MIN_BYTES_PER_THREAD = 16 << 20;
  private static final long MAX_BYTES_PER_THREAD = 64 << 20;

  public SortResources {
    checkArgument(
        memoryBytes > 0 && threadCount > 0,
        "memoryBytes=%s and threadCount=%s must be positive",
        memoryBytes,
        threadCount);
  }

  public SortResources(Path temporaryDirectory, long memoryBytes, int threadCount) {
    this(temporaryDirectory, memoryBytes, threadCount, DiskReserve.NONE);
  }

  /** Uses up to a quarter of this process's heap, and as many of its cores as that can supply. */
  public static SortResources forProcess(Path temporaryDirectory) {
    int threadCount =
        Math.clamp(
            PROCESS_BUDGET_BYTES / MIN_BYTES_PER_THREAD,
            1,
            Runtime.getRuntime().availableProcessors());
    return new SortResources(
        temporaryDirectory,
        Math.min(PROCESS_BUDGET_BYTES, threadCount * MAX_BYTES_PER_THREAD),
        threadCount);
  }

  /** As {@link #forProcess(Path)}, in the system's temporary directory. */
  public static SortResources forProcess() {
    return forProcess(Path.of(System.getProperty("java.io.tmpdir")));
  }

  public SortResources withDiskReserve(DiskReserve reserve) {
    return new SortResources(temporaryDirectory, memoryBytes, threadCount, reserve);
  }

  public long getBytesPerThread() {
    return memoryBytes / threadCount;
  }
}
