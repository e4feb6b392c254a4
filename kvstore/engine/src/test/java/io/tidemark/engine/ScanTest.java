package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createSplit;
import static io.tidemark.engine.TestCommands.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.ScanResponse;
import io.tidemark.engine.watermark.Floors;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScanTest extends GroupTestBase {
  private TestGroup group;

  @BeforeEach
  void openGroupWithGap() throws IOException {
    group = openGroup(1, createRange("", "c"), createRange("c", "f"), createRange("t", ""));
    Stream.of("a=1", "b=2", "d=3", "u=4").forEach(write -> group.commitWrite(write, 10));
    group.commitWrite("b", 20);
    group.commitWrite("d=5", 30);
  }

  @Test
  void scanCoversOnlyTheHeldRanges() {
    ScanResponse response = scanRange(group, KeyRange.ALL, 20, 1000).getScan();

    assertThat(formatPairs(response)).containsExactly("a=1@10", "d=3@10", "u=4@10");
    assertThat(KeyRanges.fromMessages(response.getCoveredRangesList())).hasToString("[..f, t..]");
    assertThat(response.hasResumeKey()).isFalse();
  }

  @Test
  void scanOfTinyRowsStopsBeforeTheirObjectsExceedMaxBytes() {
    IntStream.range(0, 1100).forEach(index -> group.commitWrite("a" + index + "=1", 40));

    ScanResponse response = scanRange(group, KeyRange.ALL, 40, 64 << 10).getScan();

    assertThat(response.getPairsCount()).isEqualTo(1024);
    assertThat(response.hasResumeKey()).isTrue();
  }

  @Test
  void scanStopsAtMaxBytes() {
    ScanResponse response = scanRange(group, KeyRange.ALL, 10, 4).getScan();

    assertThat(formatPairs(response)).containsExactly("a=1@10", "b=2@10");
    assertThat(KeyRanges.fromMessages(response.getCoveredRangesList())).hasToString("[..d]");
    assertThat(response.getResumeKey()).isEqualTo(toBytes("d"));
    assertThat(scanRange(group, KeyRange.ALL, 10, 0).getError().getMessage()).contains("max_bytes");
  }

  @Test
  void historyLookupsCountTowardMaxBytes() {
    ScanResponse response = scanRange(group, KeyRange.ALL, 10, 100).getScan();

    assertThat(formatPairs(response)).containsExactly("a=1@10", "b=2@10");
    assertThat(response.getResumeKey()).isEqualTo(toBytes("d"));
  }

  @Test
  void scanOfManyEmptyRegionsIsPaged() throws IOException {
    TestGroup large = openGroup(2, KeyRange.ALL);
    large.applyCommands(
        createSplit(
            IntStream.range(1000, 4000).mapToObj(Integer::toString).toArray(String[]::new)));

    ScanResponse first = scanRange(large, KeyRange.ALL, 10, 1000).getScan();
    var rest = new KeyRange(Key.of(first.getResumeKey()), Key.MAXIMUM);

    assertThat(KeyRanges.fromMessages(first.getCoveredRangesList()).complement())
        .containsExactly(rest);
    assertThat(scanRange(large, rest, 10, 1000).getScan().getCoveredRangesList())
        .containsExactly(rest.toMessage());
  }

  @Test
  void lockOnANewKeyBlocksAScan() {
    group.applyCommands(createPrewrite(40, "e", "e=1"));

    assertThat(scanRange(group, KeyRange.ALL, 41, 1000).getError().getLocksList())
        .extracting(LockInfo::getStartTs)
        .containsExactly(40L);
    assertThat(scanRange(group, KeyRange.ALL, 40, 1000).hasScan()).isTrue();
  }

  @Test
  void checksumAddsUpTheLivePairs() {
    var request =
        ScanRequest.newBuilder()
            .addRanges(createRange("b", "").toMessage())
            .setReadTs(30)
            .setMaxBytes(1000);

    ScanResponse response =
        group
            .machine()
            .executeRead(KvOperation.newBuilder().setChecksum(request).build())
            .getScan();

    StateChecksum expected =
        StateChecksum.of("d".getBytes(UTF_8), "5".getBytes(UTF_8))
            .plus(StateChecksum.of("u".getBytes(UTF_8), "4".getBytes(UTF_8)));
    assertThat(new StateChecksum(response.getKeyCount(), response.getHashSum()))
        .isEqualTo(expected);
  }

  @Test
  void baseSnapshotSkipsRegionsWhoseWatermarkIsTooLow() {
    group.applyCommands(createPrewrite(35, "e", "e=1"), createClose(39));
    assertThat(group.machine().scanSnapshot(KeyRanges.ALL, 40, Floors.NONE, 1000).coveredRanges())
        .isEmpty();

    group.applyCommands(createClose(40));
    SnapshotPage page = group.machine().scanSnapshot(KeyRanges.ALL, 40, Floors.NONE, 1000);
    assertThat(page.coveredRanges()).hasToString("[..c, t..]");
    assertThat(TestGroup.formatChanges(page.changes())).containsExactly("a=1@10", "u=4@10");

    group.applyCommands(createRetention(41, 0));
    assertThatThrownBy(() -> group.machine().scanSnapshot(KeyRanges.ALL, 40, Floors.NONE, 1000))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  private static KvResult scanRange(TestGroup group, KeyRange range, long readTs, int maxBytes) {
    var request =
        ScanRequest.newBuilder()
            .addRanges(range.toMessage())
            .setReadTs(readTs)
            .setMaxBytes(maxBytes);
    return group.machine().executeRead(KvOperation.newBuilder().setScan(request).build());
  }

  private static List<String> formatPairs(ScanResponse response) {
    return TestGroup.formatChanges(Lists.transform(response.getPairsList(), Change::fromMessage));
  }
}
