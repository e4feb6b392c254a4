package io.tidemark.restore.scan;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.sort.SortResources;
import java.util.List;
import java.util.Optional;

/** A {@link TailProof} whose records stay in this process. Not thread-safe. */
public final class LogTail implements AutoCloseable {
  /**
   * The writes after the previous period, up to and including {@code untilTs}.
   *
   * @param blocks each is sorted, and a write can be in several
   * @param rangeDeletes in commit order
   */
  public record Period(long untilTs, List<byte[]> blocks, List<RangeDelete> rangeDeletes) {}

  private final TailProof proof;
  private final TailBuffer buffer;

  /** See {@link TailProof#TailProof}. */
  public LogTail(Backup backup, KeyRanges ranges, long afterTs, SortResources resources) {
    proof = new TailProof(backup, ranges, afterTs);
    buffer = new TailBuffer(backup, resources);
  }

  public long getResolvedTs() {
    return proof.getResolvedTs();
  }

  /** See {@link TailProof#proveNextPeriod}. After an empty result, close this tail. */
  public Optional<Period> readNextPeriod(Publication publication, long limitTs) {
    long afterTs = proof.getResolvedTs();
    return proof
        .proveNextPeriod(buffer, publication, limitTs)
        .map(
            period ->
                new Period(
                    period.untilTs(),
                    buffer.takeWrites(afterTs, period.untilTs()),
                    period.rangeDeletes()));
  }

  @Override
  public void close() {
    buffer.close();
  }
}
