package io.tidemark.agent.flush;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.agent.InMemoryFeed;
import io.tidemark.agent.flush.FlushRun.Progress;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.BackupLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FlushRunTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final GroupId OTHER_GROUP = new GroupId(2);

  /** Reached by the second record. */
  private static final int MAX_SEGMENT_BYTES = 200;

  private final InMemoryFeed feed = new InMemoryFeed();
  private final FlushRun run =
      new FlushRun(
          new FlushRun.Settings(
              IncarnationId.generate(),
              KeyRanges.of(KeyRange.ofUtf8("a", "m")),
              feed.closeTimestamp(GROUP).closedTs(),
              "node-1",
              MAX_SEGMENT_BYTES,
              3),
          7);

  @BeforeEach
  void resumeStream() {
    run.resumeStream(GROUP, new OffsetRange(0, 0));
  }

  @Test
  void sealsSortedRecordsOfTheTaskUpToTheWatermark() {
    feed.commitWrite(GROUP, "outside");
    Change older = feed.commitWrite(GROUP, "b");
    Change newer = feed.commitWrite(GROUP, "b");
    run.beginFlush(List.of(feed.closeTimestamp(GROUP)));
    feed.commitWrite(GROUP, "after-the-watermark");

    Segment segment = run.sealSegment(feed::readChanges);
    assertThat(segment.changes()).containsExactly(newer, older);
    assertThat(formatIntervals(segment)).containsExactly("1:0-3");
    assertThat(run.isFlushing()).isFalse();
  }

  @Test
  void reportsOnlyRegionsThatOverlapTheTask() {
    KeyRange inside = KeyRange.ofUtf8("k", "m");
    KeyRange straddling = KeyRange.ofUtf8("k", "p");
    KeyRange adjacent = KeyRange.ofUtf8("m", "p");
    RegionSet regions = RegionSet.of(straddling, KeyRange.ofUtf8("x", ""));

    assertThat(reportRegions(regions)).containsExactly(straddling);
    regions = regions.without(straddling).with(inside).with(adjacent);
    assertThat(reportRegions(regions)).containsExactly(inside);
    assertThat(reportRegions(regions.without(inside))).isEmpty();
  }

  @Test
  void omitsRecordsUpToTheStartTimeButCoversTheirOffsets() {
    Change expected = feed.commitWrite(GROUP, "a");
    feed.commitWrite(GROUP, "b");
    var atStartTime = new Change(expected.key(), expected.commitTs() - 1, null);
    run.beginFlush(List.of(feed.closeTimestamp(GROUP)));
    Segment segment =
        run.sealSegment((_, _, _) -> new ChangeBatch(0, List.of(atStartTime, expected)));
    assertThat(segment.changes()).containsExactly(expected);
    assertThat(formatIntervals(segment)).containsExactly("1:0-2");
  }

  @Test
  void reportsBacklogOnlyAfterEveryEarlierSegmentIsStored() {
    run.resumeStream(OTHER_GROUP, new OffsetRange(0, 0));
    List.of("a", "b", "c").forEach(key -> feed.commitWrite(GROUP, key));
    List.of("d", "e").forEach(key -> feed.commitWrite(OTHER_GROUP, key));
    List<Segment> segments = sealFlush(GROUP, OTHER_GROUP);

    assertThat(segments)
        .map(FlushRunTest::formatIntervals)
        .containsExactly(List.of("1:0-2"), List.of("1:2-3", "2:0-1"), List.of("2:1-2"));
    assertThat(segments)
        .map(segment -> segment.footer().hasReport())
        .containsExactly(false, false, true);
    assertThat(run.acknowledgeUpload(2)).isEmpty();
    assertThat(run.acknowledgeUpload(0)).containsExactly(new Progress(Optional.empty()));
    assertThat(run.acknowledgeUpload(0)).as("a duplicate acknowledgement").isEmpty();

    Progress last = run.acknowledgeUpload(1).getLast();
    assertThat(last.report().orElseThrow().streams())
        .map(StreamFlush::getOffsets)
        .containsExactly(new OffsetRange(0, 3), new OffsetRange(0, 2));
  }

  @Test
  void skipsRecordsBelowAHigherCursorAndIgnoresALowerOne() {
    List.of("a", "b", "c").forEach(key -> feed.commitWrite(GROUP, key));
    run.resumeStream(GROUP, new OffsetRange(0, 2));
    assertThat(formatIntervals(sealFlush(GROUP).getFirst())).containsExactly("1:2-3");
    run.resumeStream(GROUP, new OffsetRange(0, 2));
    assertThat(formatIntervals(sealFlush(GROUP).getFirst())).isEmpty();
  }

  @Test
  void refusesStreamThatWasDroppedAndOpenedAgain() {
    assertThatThrownBy(() -> run.resumeStream(GROUP, new OffsetRange(5, 5)))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  @Test
  void ignoresWatermarkFromBeforeTheStreamWasOpened() {
    run.resumeStream(OTHER_GROUP, new OffsetRange(5, 5));
    assertThat(sealFlush(OTHER_GROUP)).isEmpty();
  }

  @Test
  void refusesBatchThatSkipsAnOffset() {
    feed.commitWrite(GROUP, "a");
    Change second = feed.commitWrite(GROUP, "b");
    run.beginFlush(List.of(feed.closeTimestamp(GROUP)));
    assertThatThrownBy(() -> run.sealSegment((_, _, _) -> new ChangeBatch(1, List.of(second))))
        .hasMessageContaining("expected a non-empty prefix of [0, 2)");
  }

  @Test
  void chainsFooterDeltasBetweenPeriodicFullReports() {
    List<FlushReportMessage> reports =
        Stream.generate(() -> sealFlush(GROUP).getFirst().footer().getReport()).limit(4).toList();
    assertThat(reports)
        .map(FlushReportMessage::hasParentSequence)
        .containsExactly(false, true, true, false);
    assertThat(reports.get(2).getParentSequence()).isEqualTo(reports.get(1).getSequence());
  }

  @Test
  void writesFullReportOnceTheChainSpanHasPassed() {
    long laterTs =
        Timestamps.plus(sealFlush(GROUP).getFirst().closedTs(), BackupLayout.MAX_REPORT_CHAIN_SPAN);
    run.beginFlush(List.of(new Watermark(GROUP, 0, laterTs, 0, RegionSet.EMPTY)));
    assertThat(run.sealSegment(feed::readChanges).footer().getReport().hasParentSequence())
        .isFalse();
  }

  private List<Segment> sealFlush(GroupId... groups) {
    run.beginFlush(Stream.of(groups).map(feed::closeTimestamp).toList());
    List<Segment> segments = new ArrayList<>();
    while (run.isFlushing()) {
      segments.add(run.sealSegment(feed::readChanges));
    }
    return segments;
  }

  private static List<String> formatIntervals(Segment segment) {
    return segment.footer().getIntervalsList().stream()
        .map(
            interval ->
                "%d:%d-%d"
                    .formatted(
                        interval.getGroup(), interval.getFirstOffset(), interval.getLastOffset()))
        .toList();
  }

  private RegionSet reportRegions(RegionSet regions) {
    run.beginFlush(List.of(feed.closeTimestamp(GROUP).withRegions(regions)));
    long sequence = run.sealSegment(feed::readChanges).sequence();
    var report = run.acknowledgeUpload(sequence).getFirst().report().orElseThrow();
    return report.streams().getFirst().watermark().regions();
  }
}
