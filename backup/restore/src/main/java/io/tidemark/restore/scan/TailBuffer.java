package io.tidemark.restore.scan;

import io.tidemark.catalog.Backup;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.proto.SegmentDecisions;
import io.tidemark.restore.sort.SortResources;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Scans log objects in this process, and keeps their records, locks and decisions. Thread-safe. */
public final class TailBuffer implements TailScanner, AutoCloseable {
  /** A chunk's stored bytes may be this fraction of the memory, because they are compressed. */
  private static final int CHUNKS_PER_MEMORY_BUDGET = 32;

  private final long maxChunkBytes;
  private final PendingWrites pending;
  private final LocalFileScanner scanner;

  public TailBuffer(Backup backup, SortResources resources) {
    maxChunkBytes = computeMaxChunkBytes(resources);
    pending = new PendingWrites(resources.memoryBytes());
    scanner = new LocalFileScanner(backup, resources, pending::addBlocks);
  }

  public static long computeMaxChunkBytes(SortResources resources) {
    return resources.memoryBytes() / CHUNKS_PER_MEMORY_BUDGET;
  }

  /** The response has the decisions, which another buffer's locks may need, and no locks. */
  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    return takeLocks(scanner.scanFiles(request, partition, isCanceled));
  }

  private ScanResponse takeLocks(ScanResponse response) {
    var rest = ScanResponse.newBuilder();
    for (ScannedFile file : response.getFilesList()) {
      if (file.hasCombined()) {
        rest.addFiles(file.toBuilder().setCombined(takeLocks(file.getCombined())));
      } else {
        pending.addJoinInput(file.getFooter().getSegment(), file.getJoinInput());
        rest.addFiles(file.toBuilder().setJoinInput(file.getJoinInput().toBuilder().clearLocks()));
      }
    }
    return rest.build();
  }

  public static List<SegmentDecisions> listDecisions(ScanResponse response) {
    return response.getFilesList().stream()
        .flatMap(object -> ScanTotals.listBlockFiles(object).stream())
        .filter(segment -> segment.getJoinInput().hasDecisions())
        .map(
            segment ->
                SegmentDecisions.newBuilder()
                    .setBlock(segment.getJoinInput().getDecisions())
                    .setMaxCommitTs(
                        segment.getFooter().getSegment().getDecisions().getMaxCommitTs())
                    .build())
        .toList();
  }

  /** Adds decisions that any buffer has read. A repeated one has no effect. */
  public void addDecisions(List<SegmentDecisions> decisions) {
    decisions.forEach(
        segment -> pending.addDecisions(segment.getBlock(), segment.getMaxCommitTs()));
  }

  /**
   * Removes the writes of the proven period after the previous one, and returns them in blocks that
   * are each sorted. A write can be in several. The buffer must not have overflowed.
   */
  public List<byte[]> takeWrites(long afterTs, long untilTs) {
    return pending.takeWrites(afterTs, untilTs);
  }

  @Override
  public boolean hasOverflowed() {
    return pending.hasOverflowed();
  }

  @Override
  public long getMaxChunkBytes() {
    return maxChunkBytes;
  }

  @Override
  public int getConcurrency() {
    return scanner.getConcurrency();
  }

  @Override
  public int getPartitionCount() {
    return scanner.getPartitionCount();
  }

  @Override
  public void close() {
    scanner.close();
  }
}
