package io.tidemark.coordinator;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.metadata.task.TaskSpec;
import java.time.Duration;
import java.util.List;

/** A task, and reports for it. */
public final class Fixtures {
  public static final IncarnationId INCARNATION = new IncarnationId("first");
  public static final long START_TS = Timestamps.fromMillis(1_000_000);
  public static final TaskSpec SPEC =
      new TaskSpec(
          new TaskName("payments"),
          INCARNATION,
          "file:///backups",
          START_TS,
          KeyRanges.ALL,
          Duration.ofSeconds(2),
          null,
          null);

  private Fixtures() {}

  /** Returns a report in which one group covers all keys at {@code closedTs}. */
  public static FlushReport createReport(
      long sequence, long closedTs, FinalWatermark... releasedRegions) {
    var watermark =
        new Watermark(
            new GroupId(1),
            sequence,
            closedTs,
            0,
            RegionSet.of(KeyRange.ALL),
            List.of(),
            List.of(),
            List.of(releasedRegions));
    return new FlushReport(
        INCARNATION, "node-1", /* runId= */ 1, sequence, List.of(new StreamFlush(0, watermark)));
  }
}
