package io.tidemark.restore.proof;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RegionWatermarkMessage;
import io.tidemark.api.proto.StreamFlushMessage;
import io.tidemark.archive.proto.FileFooter;

/** Shrinks a footer on the thread that has read it, because the proof runs on only one. */
public final class FooterSimplifier {
  private FooterSimplifier() {}

  /**
   * Drops the block index. In each watermark that closes a time before {@code targetTs}, replaces
   * the locks by the oldest one, on all keys. That is always safe, but can prove less.
   */
  public static FileFooter simplifyFooter(FileFooter footer, long targetTs) {
    FileFooter.Builder simplified = footer.toBuilder().clearBlocks();
    if (footer.getSegment().getDecisions().hasInlineBlock()) {
      simplified.getSegmentBuilder().getDecisionsBuilder().clearInlineBlock();
    }
    if (footer.getSegment().hasReport()) {
      simplified.getSegmentBuilder().getReportBuilder().getStreamsBuilderList().stream()
          .filter(stream -> stream.getClosedTs() < targetTs)
          .forEach(FooterSimplifier::mergeLocks);
    }
    return simplified.build();
  }

  private static void mergeLocks(StreamFlushMessage.Builder stream) {
    stream.getLockedRegionsList().stream()
        .mapToLong(RegionWatermarkMessage::getResolvedTs)
        .min()
        .ifPresent(
            oldestTs ->
                stream
                    .clearLockedRegions()
                    .addLockedRegionsBuilder()
                    .setRange(KeyRange.ALL.toMessage())
                    .setResolvedTs(oldestTs));
  }
}
