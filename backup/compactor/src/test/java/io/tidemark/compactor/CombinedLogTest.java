package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.AgentWrittenBackup.Group;
import io.tidemark.compactor.AgentWrittenBackup.Upload;
import io.tidemark.coverage.ReportCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and compacts logs whose objects hold the segments of several nodes. */
class CombinedLogTest extends MaintenanceFixture {
  @Test
  void provesADeltaWhoseParentHasALaterName() {
    source.runWorkload(1, 2);
    Upload parent = sealNextSegment(source.lowGroup, "a");
    Upload delta = sealNextSegment(source.lowGroup, "b");
    long provenTs = delta.closedTs();
    source.publishCheckpoint(source.lowGroup);
    source.finishUpload(delta);
    var _ = source.storeCombined(List.of(parent, sealNextSegment(source.highGroup, "n")));

    assertThat(source.openBackup().getCheckpointTs()).isEqualTo(provenTs);
    source.assertWindowIsExact();
  }

  @Test
  void keepsAnObjectUntilAllOfItsSegmentsAreCompacted() {
    source.flushGroups(source.lowGroup, source.highGroup, source.emptyGroup);
    Upload late = source.emptyGroup.sealSegment();
    Upload duplicate = source.lowGroup.sealSegment();
    source.finishUpload(duplicate);
    source.runWorkload(3, 2);
    compactLog();
    String name = source.storeCombined(List.of(duplicate, late));
    compactLog();
    assertThat(listLog()).containsExactly(name);

    source.flushGroups(source.lowGroup, source.highGroup, source.emptyGroup);
    source.runWorkload(1, 2);
    compactLog();
    assertThat(listLog()).isEmpty();
    source.assertWindowIsExact();
  }

  /**
   * A node flushes group 1 four times, and then only group 3, which has closed an earlier time.
   * That last report is full, and is listed before the deltas from {@code firstLateIndex} on.
   */
  @ParameterizedTest
  @CsvSource({"3, false", "2, false", "1, true", "0, true"})
  void provesADeltaThatAFullReportOvertookBeforeACompaction(int firstLateIndex, boolean isOnlyOne) {
    source.advanceTime(Duration.ofSeconds(1));
    source.finishUpload(source.highGroup.sealSegment());
    source.finishUpload(source.lowGroup.sealSegment());
    source.publishCheckpoint(source.lowGroup, source.highGroup);
    long compactedTs = source.openBackup().getCheckpointTs();
    Backup beforeDelta = source.openBackup();
    source.advanceTime(Duration.ofSeconds(1));
    long provenTs = Timestamps.fromInstant(source.getNow());
    List<Upload> late = new ArrayList<>();
    FlushReport parent = null;
    for (int index = 0; index < 4; index++) {
      FlushReport report = createReport(index, 1, index == 3 ? provenTs : compactedTs);
      Upload upload = sealReport(report, parent);
      if (index == 3 || index == firstLateIndex || (index > firstLateIndex && !isOnlyOne)) {
        late.add(upload);
      } else {
        source.finishUpload(upload);
      }
      parent = report;
    }
    source.finishUpload(sealReport(createReport(4, 3, compactedTs), null));
    late.add(source.highGroup.sealSegment());
    var _ = source.storeCombined(late);
    source.publishCheckpoint();
    source.assertWindowIsExact();

    createMaintainer().collectGarbage(createMaintainer().compactLog(beforeDelta));

    assertThat(source.openBackup().getCompactedTs()).isEqualTo(compactedTs);
    source.assertWindowIsExact();
  }

  private FlushReport createReport(long sequence, int group, long closedTs) {
    var watermark =
        new Watermark(
            new GroupId(group),
            0,
            closedTs,
            AgentWrittenBackup.START_TS,
            group == 1 ? source.lowGroup.regions : RegionSet.EMPTY);
    return new FlushReport(
        source.layout.incarnation(), "node-0", 9, sequence, List.of(new StreamFlush(0, watermark)));
  }

  private Upload sealReport(FlushReport report, FlushReport parent) {
    long closedTs = report.streams().getFirst().watermark().closedTs();
    return new Upload(
        source.layout.getSegmentName(
            Timestamps.toInstant(closedTs), report.node(), report.runId(), report.sequence()),
        new BlockFileWriter(source.layout.incarnation(), Encryption.NONE)
            .sealSegment(
                SegmentFooter.newBuilder()
                    .setReport(ReportCodec.encodeReport(report, parent))
                    .build())
            .content(),
        closedTs);
  }

  /** Segments land alone or combined, in any order and more than once, also after a compaction. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void staysExactThroughHedgesAndCompaction(int seed) {
    var random = new Random(seed);
    List<Upload> hedges = new ArrayList<>();
    for (int round = 0; round < 25; round++) {
      List<Upload> uploads = new ArrayList<>(hedges);
      hedges.clear();
      for (int flush = random.nextInt(3); flush >= 0; flush--) {
        uploads.add(sealNextSegment(source.lowGroup, "a" + random.nextInt(9)));
        uploads.add(sealNextSegment(source.highGroup, "n" + random.nextInt(9)));
      }
      uploads.add(source.lowGroup.sealSegment());
      uploads.stream().filter(_ -> random.nextInt(4) == 0).forEach(hedges::add);
      Collections.shuffle(uploads, random);
      for (List<Upload> batch : Lists.partition(uploads, 1 + random.nextInt(3))) {
        var _ = source.storeCombined(batch);
      }
      source.publishCheckpoint(source.lowGroup, source.highGroup);
      if (random.nextInt(4) == 0) {
        compactLog();
        source.assertWindowIsExact();
      }
    }
    source.assertWindowIsExact();
    source.runWorkload(1, 1);
    compactLog();
    assertThat(listLog()).isEmpty();
    source.assertWindowIsExact();
  }

  private Upload sealNextSegment(Group group, String key) {
    source.advanceTime(Duration.ofMillis(700));
    group.commitWrite(key);
    return group.sealSegment();
  }

  private List<String> listLog() {
    return source.listNames(source.layout.getLogDirectory());
  }
}
