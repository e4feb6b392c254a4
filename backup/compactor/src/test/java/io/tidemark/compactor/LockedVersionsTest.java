package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.reflect.Reflection;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.storage.ObjectLocks;
import io.tidemark.storage.ObjectLocks.ObjectVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A versioned bucket that has a segment for each hour of ten days. */
class LockedVersionsTest extends MaintenanceFixture {
  private static final int HOUR_COUNT = 240;

  private final NavigableMap<String, ObjectVersion> versions = new TreeMap<>();
  private final Instant startTime = source.getNow();
  private final String root = source.layout.getRootDirectory();
  private int listedCount;

  @BeforeEach
  void addVersions() {
    source.runWorkload(1, 1);
    compactLog();
    for (int hour = 0; hour < HOUR_COUNT; hour++) {
      addVersion(source.layout.getSegmentName(getTime(hour), "node-1", 1, hour), hour);
      addVersion(RecentLogs.generateDirectory(source.layout, hour, hour + 1) + "manifest", hour);
    }
    Stream.of("audit/1", "keys", "snapshot/1/manifest", "window")
        .forEach(name -> addVersion(root + name, 0));
    editWindow(store, source.layout, window -> addLogs(window, 100, 200, HOUR_COUNT));
  }

  @Test
  void skipsRecentLogsAndFinishedSegments() {
    List<String> names = listNames();

    assertThat(names).filteredOn(BackupLayout::isSegmentName).hasSize(19);
    assertThat(names)
        .filteredOn(name -> !BackupLayout.isSegmentName(name))
        .map(source.layout::toRelativeName)
        .containsExactly("audit/1", "keys", "snapshot/1/manifest", "window");
    assertThat(listedCount).isEqualTo(names.size() + 2);
  }

  @Test
  void listsTheSegmentsWhoseDeletionIsPending() {
    var retirement = Retirement.newBuilder().setSegmentsUntilTs(getHourTs(200));
    editWindow(
        store, source.layout, window -> window.toBuilder().addRetirements(retirement).build());

    assertThat(listNames()).filteredOn(BackupLayout::isSegmentName).hasSize(HOUR_COUNT - 99);
  }

  @Test
  void listsTheSegmentsOfAnOldPeriodThatWasJustCompacted() {
    addVersion(
        source.layout.generateCompactedLogDirectory(getHourTs(100), getHourTs(200)) + "manifest",
        HOUR_COUNT - 1);

    assertThat(listNames()).filteredOn(BackupLayout::isSegmentName).hasSize(HOUR_COUNT - 99);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsEverySegmentWithoutAnIntactWindow(boolean isDeleted) {
    overwriteObject(source.layout.getWindowName(), isDeleted ? null : new byte[] {1, 2, 3});

    assertThat(listNames()).filteredOn(BackupLayout::isSegmentName).hasSize(HOUR_COUNT);
  }

  private Window addLogs(Window window, int... endHours) {
    Window.Builder builder = window.toBuilder();
    for (int hour : endHours) {
      long afterTs = builder.getCompactedLogsList().getLast().getUntilTs();
      builder
          .addCompactedLogsBuilder()
          .setAfterTs(afterTs)
          .setUntilTs(getHourTs(hour))
          .setManifestName(
              source.layout.generateCompactedLogDirectory(afterTs, getHourTs(hour)) + "manifest");
    }
    return builder.build();
  }

  private List<String> listNames() {
    ObjectLocks locks =
        Reflection.newProxy(
            ObjectLocks.class,
            (_, _, arguments) ->
                Streams.stream(
                    Iterators.transform(
                        versions.tailMap((String) arguments[1], false).values().iterator(),
                        version -> {
                          listedCount++;
                          return version;
                        })));
    return Streams.stream(
            new LockedVersions(store, locks, source.layout.task(), getTime(HOUR_COUNT - 18)))
        .map(ObjectVersion::name)
        .toList();
  }

  private void addVersion(String name, int writeHour) {
    versions.put(name, new ObjectVersion(name, "1", getTime(writeHour), Optional.empty()));
  }

  private Instant getTime(int hour) {
    return startTime.plus(Duration.ofHours(hour));
  }

  private long getHourTs(int hour) {
    return Timestamps.fromInstant(getTime(hour));
  }
}
