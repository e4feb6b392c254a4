package io.tidemark.registry.timeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.api.store.ClockStep;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestMetadataServer;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.registry.task.RegistryState;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimelineTest {
  /** Each runs once, after the source has answered and before the timeline reads the clock. */
  private final Queue<Runnable> concurrentActions = new ArrayDeque<>();

  @AutoClose private TestMetadataServer server;
  private Timeline timeline;
  private Timeline otherTimeline;
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private long tickerNanos;
  private String historyId = "first";
  private long version = 10;
  private ByteString position = ByteString.EMPTY;

  /** The source shares only the versions up to this one with a watermark of another position. */
  private long restoredVersion;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new TestMetadataServer(directory);
    timeline = openTimeline(server.connectClient());
    otherTimeline = openTimeline(server.connectClient());
  }

  @Test
  void neverChangesVersionOfClosedTimestampUnderClockSteps() {
    var random = new Random(1);
    var expected = new TreeMap<Long, Long>();
    for (int step = 0; step < 150; step++) {
      now = now.plusSeconds(random.nextInt(-100, 100));
      version += random.nextInt(4);
      long closedTs =
          (random.nextBoolean() ? timeline : otherTimeline).advanceTimeline().closedTs();
      assertThat(expected.higherKey(closedTs)).isNull();
      assertThat(expected.computeIfAbsent(closedTs, _ -> version)).isEqualTo(version);
    }

    assertThat(timeline.advanceTimeline().index()).isGreaterThan(3);
    expected.forEach((timestamp, value) -> assertThat(readVersion(timestamp)).isEqualTo(value));
  }

  @Test
  void recordsEveryWallTimeThatLacksCommitsAfterAClockStepAheadAndBack() {
    Instant correctTime = now;
    long correctTs = appendEntries(1);
    now = correctTime.plusSeconds(3600);
    long aheadTs = appendEntries(1);
    assertThat(timeline.readClockSteps()).as("an outage looks the same").isEmpty();

    now = correctTime.plusSeconds(10);
    otherTimeline.advanceTimeline();
    appendEntries(2);

    assertThat(readVersion(Timestamps.fromInstant(now.plusSeconds(10)))).isLessThan(version);
    var step = new ClockStep(correctTs, Timestamps.plus(aheadTs, Duration.ofMillis(1)));
    assertThat(timeline.readClockSteps()).containsExactly(step);
    assertThat(readVersion(step.untilTs())).isEqualTo(version);
  }

  @Test
  void recordsOnlyTheTimesThatAClockPassesAgainWhileItIsBehind() {
    Instant behindTime = now.minusSeconds(3600);
    appendEntries(1);
    for (int seconds = 0; seconds <= 30; seconds += 5) {
      now = behindTime.plusSeconds(seconds);
      appendEntries(1);
    }
    now = behindTime.plusSeconds(3635);
    appendEntries(1);

    assertThat(timeline.readClockSteps())
        .containsExactly(
            new ClockStep(
                Timestamps.fromInstant(behindTime),
                Timestamps.fromInstant(behindTime.plusSeconds(50))));
  }

  @Test
  void recordsTheTimesOfAClockThatStayedAhead() {
    long correctTs = appendEntries(1);
    now = now.plusSeconds(15);
    long aheadTs = appendEachSecond(30);
    now = now.minusSeconds(15);
    appendEachSecond(1);

    var expected = new ClockStep(correctTs, Timestamps.plus(aheadTs, Duration.ofMillis(1)));
    assertThat(timeline.readClockSteps()).containsExactly(expected);

    long laterTs = appendEachSecond(60);
    now = now.minusSeconds(15);
    appendEachSecond(1);
    assertThat(timeline.readClockSteps())
        .as("a step ahead explains one step back")
        .containsExactly(
            expected,
            new ClockStep(
                Timestamps.fromInstant(now), timeline.readClockSteps().getLast().untilTs()))
        .allMatch(step -> step.untilTs() <= Timestamps.plus(laterTs, Duration.ofMillis(1)));
  }

  @Test
  void matchesAStepBackWithNeitherAnOutageNorACorrection() {
    appendEntries(1);
    passTime(Duration.ofSeconds(15));
    appendEachSecond(30);
    now = now.minusSeconds(15);
    appendEachSecond(5);
    now = now.plusSeconds(15);
    appendEachSecond(30);
    long exactTs = Timestamps.fromInstant(now.minusSeconds(20));
    now = now.minusSeconds(15);
    appendEachSecond(1);

    assertThat(timeline.readClockSteps())
        .hasSize(2)
        .noneMatch(step -> step.containsTimestamp(exactTs))
        .allMatch(step -> step.afterTs() > Timestamps.minus(exactTs, Duration.ofSeconds(30)));
  }

  /** The outage ends while the clock is behind, or after it has caught up. */
  @ParameterizedTest
  @CsvSource({"40,false", "40,true", "100,false", "100,true"})
  void recordsTheTimesThatAClockPassesAgainWhileTheBackupIsDown(int seconds, boolean isRestarted) {
    long closedTs = appendEachSecond(1);
    now = now.minusSeconds(60);
    appendEachSecond(5);
    long behindTs = Timestamps.fromInstant(now);
    passTime(Duration.ofSeconds(seconds));

    (isRestarted ? otherTimeline : timeline).advanceTimeline();

    assertThat(timeline.readClockSteps())
        .singleElement()
        .matches(step -> step.containsTimestamp(behindTs))
        .matches(step -> step.containsTimestamp(Math.min(closedTs, Timestamps.fromInstant(now))));
  }

  @Test
  void recordsTheTimesThatAClockPassesAgainWhileTheSourceIsDown() {
    long closedTs = appendEachSecond(1);
    now = now.minusSeconds(60);
    long behindTs = Timestamps.fromInstant(now.plusSeconds(6));
    for (int count = 0; count < 15; count++) {
      passTime(Duration.ofSeconds(5));
      concurrentActions.add(
          () -> {
            throw new UnavailableException("the source is down");
          });
      assertThatThrownBy(timeline::advanceTimeline).hasMessage("the source is down");
    }

    assertThat(timeline.readClockSteps())
        .singleElement()
        .matches(step -> step.containsTimestamp(behindTs) && step.containsTimestamp(closedTs));
  }

  /** The clock is ahead from the start, so each step back is a correction. */
  @Test
  void recordsTheTimesOfAClockThatWasAheadTwice() {
    long lackingTs = Timestamps.minus(stepClockBackTwice(), Duration.ofSeconds(8));

    assertThat(isInClockStep(lackingTs)).isTrue();
  }

  @Test
  void recordsNoClockStepWithinTheTolerance() {
    appendEntries(1);
    now = now.minusSeconds(2);
    appendEntries(1);

    assertThat(timeline.readClockSteps()).isEmpty();
  }

  @Test
  void deletesOnlyPagesBeforeTimestamp() {
    long firstTs = appendEntries(1);
    long keptTs = appendEntries(40);
    long keptVersion = version;
    assertThat(appendEntries(40)).isGreaterThan(keptTs);

    otherTimeline.deletePagesBefore(keptTs);

    assertThat(readVersion(keptTs)).isEqualTo(keptVersion);
    assertThatThrownBy(() -> readVersion(firstTs)).isInstanceOf(HistoryUnavailableException.class);
  }

  @Test
  void includesCommitsMadeWhileProcessWasPaused() {
    timeline.advanceTimeline();
    concurrentActions.add(this::commitDuringPause);

    long closedTs = timeline.advanceTimeline().closedTs();

    assertThat(closedTs).isEqualTo(Timestamps.fromInstant(now));
    assertThat(readVersion(closedTs)).isEqualTo(version);
  }

  @Test
  void closesNothingWhileEveryReadIsSlow() {
    long closedTs = appendEntries(1);
    concurrentActions.addAll(Collections.nCopies(10, this::commitDuringPause));

    assertThatThrownBy(timeline::advanceTimeline).isInstanceOf(UnavailableException.class);
    assertThat(timeline.readClosedTs()).isEqualTo(closedTs);
  }

  @Test
  void continuesHistoryWhenOtherProcessAppendsHigherVersionFirst() {
    long originTs = appendEntries(1);
    concurrentActions.add(
        () -> {
          version++;
          otherTimeline.advanceTimeline();
        });

    TimelinePage page = timeline.advanceTimeline();

    assertThat(page.originTs()).isEqualTo(originTs);
    assertThat(readVersion(page.closedTs())).isEqualTo(version);
  }

  @Test
  void endsHistoryAtLowerVersion() {
    assertEndsHistory(() -> version--);
  }

  @Test
  void endsHistoryAtOtherHistoryId() {
    assertEndsHistory(() -> historyId = "second");
  }

  @Test
  void endsHistoryWhenRestoredSourceHasPassedItsVersion() {
    assertEndsHistory(() -> restoreSource(version - 1));
  }

  /** The source continues the entry that this process read, but not the one appended meanwhile. */
  @Test
  void comparesSourceWithEntryOfConcurrentProcess() {
    long closedTs = appendEntries(1);
    long snapshotVersion = version;
    restoreSource(snapshotVersion);
    concurrentActions.add(
        () -> {
          version = snapshotVersion + 1;
          position = ByteString.EMPTY;
          otherTimeline.advanceTimeline();
          restoreSource(snapshotVersion);
        });

    assertThat(timeline.advanceTimeline().originTs()).isGreaterThan(closedTs);
  }

  @Test
  void readsPageOfFirstFormat() {
    String json =
        """
        {"index":1,"history_id":"ab","origin_ts":100,"closed_ts":300,"entries":[
        {"timestamp":100,"version":1,"positions":["AQ=="]},
        {"timestamp":200,"version":5,"positions":[""]}]}
        """;
    TimelinePage.Interval interval =
        DocumentCodec.decodeDocument("timeline", json.getBytes(UTF_8), TimelinePage.class)
            .findInterval(199)
            .orElseThrow();

    assertThat(interval.start())
        .isEqualTo(new SourceWatermark("ab", 1, List.of(ByteString.fromHex("01"))));
    assertThat(interval.getVersion(199)).isEqualTo(4);
  }

  /** Steps the clock back, ahead and back by 8 s, and returns a reading between the last two. */
  private long stepClockBackTwice() {
    appendEntries(1);
    now = now.minusSeconds(8);
    appendEachSecond(20);
    now = now.plusSeconds(8);
    long middleTs = appendEachSecond(20);
    appendEachSecond(20);
    now = now.minusSeconds(8);
    appendEachSecond(1);
    return middleTs;
  }

  private boolean isInClockStep(long timestamp) {
    return timeline.readClockSteps().stream().anyMatch(step -> step.containsTimestamp(timestamp));
  }

  private void assertEndsHistory(Runnable replacement) {
    long closedTs = appendEntries(1);
    replacement.run();

    assertThat(timeline.advanceTimeline().originTs()).isGreaterThan(closedTs);
    assertThatThrownBy(() -> readVersion(closedTs)).isInstanceOf(HistoryUnavailableException.class);
  }

  private void restoreSource(long snapshotVersion) {
    restoredVersion = snapshotVersion;
    position = ByteString.copyFromUtf8("restored");
    version = snapshotVersion + 5;
  }

  private void commitDuringPause() {
    version++;
    now = now.plusSeconds(60);
    tickerNanos += Duration.ofMinutes(1).toNanos();
  }

  /** Returns the closed timestamp. */
  private long appendEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      version++;
      timeline.advanceTimeline();
    }
    return timeline.readClosedTs();
  }

  /** Returns the closed timestamp. */
  @CanIgnoreReturnValue
  private long appendEachSecond(int secondCount) {
    for (int count = 0; count < secondCount; count++) {
      passTime(Duration.ofSeconds(1));
      appendEntries(1);
    }
    return timeline.readClosedTs();
  }

  private void passTime(Duration duration) {
    now = now.plus(duration);
    tickerNanos += duration.toNanos();
  }

  private long readVersion(long timestamp) {
    return timeline.readInterval(timestamp).getVersion(timestamp);
  }

  private Timeline openTimeline(MetadataClient metadata) {
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return tickerNanos;
          }
        };
    // One machine with one clock. WrongClockTest has several.
    var clock =
        new ConfirmedClock(
            () -> now,
            () -> now,
            () -> RegistryState.EMPTY,
            _ -> {
              throw new AssertionError("no task has a storage");
            },
            ticker);
    return new Timeline(metadata, new FakeSource(), clock, ticker);
  }

  private final class FakeSource implements ChangeSource {
    @Override
    public SourceWatermark readWatermark() {
      var watermark = new SourceWatermark(historyId, version, List.of(position));
      if (!concurrentActions.isEmpty()) {
        concurrentActions.remove().run();
      }
      return watermark;
    }

    @Override
    public boolean isContinuation(SourceWatermark earlier, SourceWatermark later) {
      return earlier.version() <= restoredVersion || earlier.positions().equals(later.positions());
    }

    @Override
    public CommitReader openReader(int partition, SourceWatermark after) {
      throw new AssertionError("a timeline reads no commits");
    }

    @Override
    public List<Row> scanSnapshot(long snapshotVersion, KeyRange range, int maxBytes) {
      throw new AssertionError("a timeline reads no rows");
    }

    @Override
    public void close() {}
  }
}
