package io.tidemark.etcd;

import static io.tidemark.etcd.Waits.awaitAvailable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.timeline.TimelinePage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sidecar whose etcd has restarted, was restored, or is not the one that answers. */
class SourceHistoryTest extends SidecarFixture {
  /** Both histories have the same keys and values at the highest revision that was read. */
  @Test
  void failsALaggingTaskAfterARestoreThatReachesTheSameState() throws IOException {
    Path snapshot = restoreEmptySnapshot();
    putValue("undone", "");
    long laggingOffset = readUntilNow(startPage.originTs());
    etcd.commitWrites(Map.of(Key.ofUtf8("undone"), Optional.empty()));
    putValue("heartbeat", "");
    readUntilNow(laggingOffset);
    long revision = etcd.readRevision();

    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue("diverged", "");
    etcd.commitWrites(Map.of(Key.ofUtf8("diverged"), Optional.empty()));
    etcd.writeUntil(revision);

    assertThatThrownBy(() -> readUntilNow(laggingOffset))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  /** Both restores count their Raft index alike, and repeat the last write of a client. */
  @ParameterizedTest
  @CsvSource({"false,false,false", "true,false,true", "false,true,true"})
  void failsTheTaskAfterASecondRestoreOfOneSnapshot(
      boolean isCompacted, boolean restartsSidecar, boolean hasSameKeys) throws IOException {
    Path snapshot = restoreEmptySnapshot();
    putValue("balance", "undone");
    putValue("heartbeat", "");
    readUntilNow(startPage.originTs());
    long revision = etcd.readRevision();

    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue(hasSameKeys ? "balance" : "other", "diverged");
    etcd.writeUntil(revision);
    if (isCompacted) {
      etcd.compactHistory(revision);
    }
    if (restartsSidecar) {
      restartFeed(etcd.getUrl());
    }

    assertThatThrownBy(() -> awaitAvailable(() -> feed.closeTimestamp(GROUP, startPage.originTs())))
        .isInstanceOf(HistoryUnavailableException.class)
        .hasMessageContaining("restored from a snapshot");
    await()
        .until(
            () -> {
              var _ = catchThrowable(feed::checkTasks);
              return readTask().hasFailed();
            });
    long newOriginTs = timeline.advanceTimeline().originTs();
    putValue("later", "");
    assertThat(readUntilNow(newOriginTs)).isGreaterThan(newOriginTs);
  }

  @Test
  void continuesAfterRestartsCompactionsAndDefragmentation() throws IOException {
    startTask();
    var random = new Random(1);
    long offset = startPage.originTs();
    for (int round = 0; round < 4; round++) {
      long laggingOffset = offset;
      for (int count = 0; count < 60; count++) {
        Map<Key, Optional<ByteString>> writes = new HashMap<>();
        for (int index = 0; index < 3; index++) {
          writes.put(
              Key.ofUtf8("key" + random.nextInt(20)),
              Optional.of(ByteString.copyFromUtf8("v".repeat(random.nextInt(4))))
                  .filter(_ -> random.nextInt(3) > 0));
        }
        etcd.commitWrites(writes);
        if (count % 20 == 0) {
          offset = readUntilNow(offset);
        }
      }
      // The reader of a second task passes the first.
      offset = readUntilNow(laggingOffset);
      if (round % 2 == 1) {
        etcd.compactHistory(etcd.readRevision());
        etcd.defragmentMembers();
      }
      etcd.restartMembers();
      etcd.readRevision();
      if (round >= 2) {
        restartFeed(etcd.getUrl());
      }

      assertThat(readUntilNow(offset)).isEqualTo(offset);
    }
    assertThat(timeline.advanceTimeline().originTs()).isEqualTo(startPage.originTs());
  }

  /** The timeline cannot compare a compacted marker, so the reader has to refuse. */
  @Test
  void failsTheTaskAfterARestoreAndACompactionBeyondItsMarker() throws IOException {
    Path snapshot = restoreEmptySnapshot();
    putValue("undone", "");
    long offset = readUntilNow(startPage.originTs());
    long revision = etcd.readRevision();

    etcd.restoreSnapshot(snapshot);
    etcd.writeUntil(revision + 1);
    etcd.compactHistory(revision + 1);

    assertThatThrownBy(() -> readUntilNow(offset)).isInstanceOf(HistoryUnavailableException.class);
    assertThat(readTask().hasFailed()).isTrue();
  }

  /** The timeline has the first history, and the reader's connection reaches the second. */
  @Test
  void returnsNoBatchOfAHistoryThatTheTimelineHasNotSeen() throws IOException {
    startTask();
    Path snapshot = etcd.saveSnapshot();
    putValue("undone", "");
    putValue("heartbeat", "");
    var offsets = new OffsetRange(startPage.originTs(), feed.closeTimestamp(GROUP).offset());
    long revision = etcd.readRevision();
    etcd.restoreSnapshot(snapshot);
    etcd.writeUntil(revision);

    assertThatThrownBy(() -> awaitAvailable(() -> feed.readChanges(GROUP, offsets, 1)))
        .hasMessageContaining("lacks the marker");
  }

  @Test
  void readsNoKeysAfterATakeover() throws IOException {
    var value = Optional.of(ByteString.copyFrom(new byte[64 << 10]));
    for (int index = 0; index < 64; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("large" + index), value));
    }
    startTask();
    long offset = feed.closeTimestamp(GROUP).offset();
    var proxy = new FaultyProxy(etcd.getUrl(), Double.MAX_VALUE);
    resources.register(proxy::close);
    restartFeed(proxy.getUrl());
    putValue("later", "");

    assertThat(readUntilNow(offset)).isGreaterThan(offset);
    assertThat(proxy.getForwardedBytes()).isLessThan(64 << 10);
  }

  @Test
  void stallsBehindAGrpcProxyUntilTheUrlNamesTheMember() throws IOException {
    startTask();
    putValue("key", "");
    restartFeed(etcd.startGrpcProxy());

    assertThatThrownBy(() -> readUntilNow(startPage.originTs())).hasMessageContaining("gRPC proxy");

    restartFeed(etcd.getUrl());
    assertThat(readUntilNow(startPage.originTs())).isGreaterThan(startPage.originTs());
    assertThat(readTask().hasFailed()).isFalse();
  }

  @Test
  void restartedSidecarSkipsAnEndpointOfAnotherCluster() throws IOException {
    startTask();
    try (var stray = new EtcdCluster(directory, 1)) {
      String address = etcd.getUrl().replace("etcd://", ",");
      restartFeed(stray.getUrl() + address + address);
      putValue("key", "");

      assertThat(readUntilNow(startPage.originTs())).isGreaterThan(startPage.originTs());
      assertThat(stray.readRevision()).isEqualTo(1);
    }
    assertThat(readTask().hasFailed()).isFalse();
  }

  /** The only endpoint may be a load balancer that has reached a stray member. */
  @Test
  void followsAnotherClusterOnlyAfterTheLastTaskHasEnded() throws IOException {
    startTask();
    try (var other = new EtcdCluster(directory, 1)) {
      restartFeed(other.getUrl());
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> feed.closeTimestamp(GROUP))
                      .hasMessageContainingAll("expected cluster ID", "remove each task"));
      assertThat(timeline.advanceTimeline().originTs()).isEqualTo(startPage.originTs());

      TaskRegistry.of(metadata).failTask(INCARNATION, "ended by the test");

      assertThat(awaitAvailable(() -> feed.closeTimestamp(GROUP)).retentionTs())
          .isGreaterThan(startPage.originTs());
    }
  }

  @Test
  void continuesATimelineWithoutMarkers() throws IOException {
    putValue("before", "");
    long originTs = startPage.originTs();
    var entry = new TimelinePage.Entry(originTs, etcd.readRevision(), List.of("CAYQBg=="));
    var page = new TimelinePage(1, startPage.historyId(), originTs, originTs, List.of(entry));
    metadata.openDocument("timeline", TimelinePage.class, page).updateValue(_ -> page);
    startTask();
    putValue("after", "");

    var offsets = new OffsetRange(originTs, feed.closeTimestamp(GROUP, originTs).offset());

    assertThat(feed.readChanges(GROUP, offsets, 1 << 20).changes())
        .extracting(change -> change.key())
        .containsOnly(Key.ofUtf8("after"), Key.MINIMUM);
  }

  /** Restores a snapshot for the first time, starts the task, and returns the snapshot. */
  private Path restoreEmptySnapshot() throws IOException {
    Path snapshot = etcd.saveSnapshot();
    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    startPage = awaitAvailable(timeline::advanceTimeline);
    startTask();
    readUntilNow(startPage.originTs());
    return snapshot;
  }
}
