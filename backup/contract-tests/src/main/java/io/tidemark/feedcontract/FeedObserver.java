package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.VersionRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.awaitility.core.ConditionFactory;

/** Uses the feeds of a store for one task as agents would, and records every watermark. */
final class FeedObserver {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int BATCH_BYTES = 4096;

  private final StoreHarness store;
  private final StoreHarness.Task task;
  private final List<Watermark> watermarks = new ArrayList<>();

  FeedObserver(StoreHarness store) {
    this.store = store;
    task = store.registerTask();
  }

  OffsetRange openStream(GroupId group) {
    return callLeader(
        group,
        feed -> feed.openStream(group, task.incarnation(), task.registryVersion(), task.startTs()));
  }

  void commitCursor(GroupId group, long offset) {
    callLeader(
        group,
        feed -> {
          feed.commitCursor(group, task.incarnation(), offset);
          return offset;
        });
  }

  /** Closes a timestamp in every group. */
  List<Watermark> closeTimestamps() {
    return store.listGroups().stream().map(this::closeTimestamp).toList();
  }

  Watermark closeTimestamp(GroupId group) {
    Watermark watermark = callLeader(group, feed -> feed.closeTimestamp(group));
    assertThat(watermark.group()).isEqualTo(group);
    watermarks.add(watermark);
    return watermark;
  }

  /** Closes timestamps until regions at or above {@code timestamp} cover the whole key space. */
  void awaitCoverage(long timestamp) {
    createWait()
        .untilAsserted(
            () -> {
              List<KeyRange> covered =
                  closeTimestamps().stream()
                      .flatMap(
                          watermark -> RegionGuarantee.listRegionGuarantees(watermark).stream())
                      .filter(guarantee -> guarantee.resolvedTs() >= timestamp)
                      .map(RegionGuarantee::range)
                      .toList();
              assertThat(new KeyRanges(covered).complement())
                  .as("ranges whose watermark is below %d", timestamp)
                  .isEmpty();
            });
  }

  ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes) {
    ChangeBatch batch = callLeader(group, feed -> feed.readChanges(group, offsets, maxBytes));
    // These tests write no leases, and only a sidecar records that.
    return batch.withChanges(
        batch.changes().stream().map(change -> change.withLease(null)).toList());
  }

  /** Reads the records after the task's start time from every changelog. */
  List<LoggedChange> readChangelogs() {
    List<LoggedChange> records = new ArrayList<>();
    int maxBytes = BATCH_BYTES;
    for (GroupId group : store.listGroups()) {
      long offset = openStream(group).first();
      long endOffset = closeTimestamp(group).offset();
      while (offset < endOffset) {
        ChangeBatch batch = readChanges(group, new OffsetRange(offset, endOffset), maxBytes);
        assertThat(batch.firstOffset()).as("first offset of a batch").isEqualTo(offset);
        assertThat(batch.getNextOffset()).as("end of a batch").isBetween(offset + 1, endOffset);
        int recordCount = batch.changes().size();
        boolean hasOffsetPerRecord = batch.getNextOffset() == offset + recordCount;
        if (!hasOffsetPerRecord && maxBytes > 1) {
          // Only the smallest batch shows below which offset a record lies.
          maxBytes = 1;
          continue;
        }
        for (Change change : batch.changes()) {
          records.add(
              new LoggedChange(
                  group, hasOffsetPerRecord ? offset++ : batch.getNextOffset() - 1, change));
        }
        offset = batch.getNextOffset();
      }
    }
    records.removeIf(
        logged ->
            logged.change().commitTs() <= task.startTs()
                || VersionRecords.isVersionRecord(logged.change()));
    return records;
  }

  List<Watermark> listWatermarks() {
    return List.copyOf(watermarks);
  }

  private <T> T callLeader(GroupId group, Function<ChangeFeed, T> call) {
    return createWait()
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(
            () ->
                store.listFeeds().stream()
                    .filter(feed -> feed.listLedGroups().contains(group))
                    .findAny()
                    .map(call),
            Optional::isPresent)
        .orElseThrow();
  }

  private static ConditionFactory createWait() {
    return await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20));
  }
}
