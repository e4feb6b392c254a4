package io.tidemark.coordinator.subscription;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import java.util.function.LongSupplier;

/**
 * Rejects reports that cannot be true. Merging keeps the maximum, so one timestamp from the future
 * would hide every later stall of its range. Not thread-safe.
 */
final class ReportValidator {
  private final IncarnationId incarnation;
  private final LongSupplier boundReader;
  private long boundTs;

  /** Creates a validator. {@code boundReader} reads the upper bound of all issued timestamps. */
  ReportValidator(IncarnationId incarnation, LongSupplier boundReader) {
    this.incarnation = incarnation;
    this.boundReader = boundReader;
  }

  /** Throws {@link InvalidInputException} if {@code report} must not be merged. */
  void checkReport(FlushReport report) {
    if (!report.incarnation().equals(incarnation)) {
      throw new InvalidInputException(
          "report is for incarnation %s; expected %s".formatted(report.incarnation(), incarnation));
    }
    for (StreamFlush stream : report.streams()) {
      checkTimestamp(stream.watermark().closedTs());
      for (FinalWatermark released : stream.watermark().releasedRegions()) {
        checkTimestamp(released.resolvedTs());
      }
    }
  }

  private void checkTimestamp(long timestamp) {
    if (timestamp > boundTs) {
      boundTs = boundReader.getAsLong();
    }
    if (timestamp > boundTs) {
      throw new InvalidInputException(
          "report has timestamp %s, but none above %s has been issued"
              .formatted(Timestamps.format(timestamp), Timestamps.format(boundTs)));
    }
  }
}
