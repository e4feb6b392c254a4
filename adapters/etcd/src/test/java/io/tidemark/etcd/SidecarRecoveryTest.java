package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.timeline.TimelinePage;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.sidecar.Sidecar;
import io.tidemark.sidecar.SourceFeed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sidecar whose metadata is behind the task's storage. */
class SidecarRecoveryTest extends SidecarFixture {
  @Test
  void continuesFromTheCheckpointAfterACompactionAtItsVersion() throws IOException {
    startTask();
    long offset = commitRevisions();
    publishCheckpoint(offset);
    etcd.compactHistory(etcd.readRevision());

    var staleOffsets = new OffsetRange(startPage.originTs(), offset);
    assertThatThrownBy(() -> feed.readChanges(GROUP, staleOffsets, 1 << 20))
        .isInstanceOf(HistoryUnavailableException.class);

    assertThat(readTask().hasFailed()).isFalse();
    assertThat(openStream().last()).isEqualTo(offset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheTaskIfStorageHasATimestampThatTheTimelineHasLost(boolean isPublished)
      throws IOException {
    startTask();
    long offset = commitRevisions();
    if (isPublished) {
      publishCheckpoint(offset);
    } else {
      uploadSegment(offset);
    }
    revertTimeline();

    assertThatThrownBy(this::openStream).hasMessageContaining("old disk");
    assertThat(readTask().hasFailed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanOfACompactedVersionFailsOnlyATaskWithoutItsBaseSnapshot(boolean isPublished)
      throws IOException {
    startTask();
    long offset = commitRevisions();
    if (isPublished) {
      publishCheckpoint(offset);
    }
    etcd.compactHistory(etcd.readRevision());

    KeyRanges ranges = KeyRanges.ALL.subtract(KeyRanges.of(VersionRecords.RANGE));
    assertThatThrownBy(() -> feed.scanSnapshot(GROUP, ranges, startPage.originTs(), 1 << 20))
        .isInstanceOf(HistoryUnavailableException.class);

    assertThat(readTask().hasFailed()).isEqualTo(!isPublished);
  }

  /** The standby has sealed a segment, whose upload can land at any time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheTaskIfTheTimelineLosesAnOffsetThatAStandbyHasRead(boolean isLost)
      throws IOException {
    startTask();
    var standby = new SourceFeed(metadata, source, "standby");
    resources.register(standby::close);
    var offsets = new OffsetRange(startPage.originTs(), commitRevisions());
    assertThat(standby.readChanges(GROUP, offsets, 1 << 20).getNextOffset())
        .isEqualTo(offsets.last());
    if (isLost) {
      revertTimeline();
    }
    assertThat(openStream().last()).isEqualTo(startPage.originTs());

    standby.checkTasks();

    assertThat(readTask().hasFailed()).isEqualTo(isLost);
  }

  /**
   * Expected to fail: the writer has died, and storage is checked only when the stream opens. A
   * restore refuses the times of the repetition, which {@code VersionHistoryTest} shows.
   */
  @Test
  void knownIssueSegmentWithALostTimestampLandsAfterTheStreamHasOpened() throws IOException {
    startTask();
    long lostOffset = commitRevisions();
    revertTimeline();
    long cursor = openStream().last();

    uploadSegment(lostOffset);
    var _ = feed.readChanges(GROUP, new OffsetRange(cursor, commitRevisions()), 1 << 20);
    feed.checkTasks();

    assertThatThrownBy(() -> assertThat(readTask().hasFailed()).as("the task has failed").isTrue())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the task has failed");
  }

  @Test
  void damagedLastSegmentDoesNotHideALostTimestamp() throws IOException {
    startTask();
    long lostOffset = commitRevisions();
    uploadSegment(lostOffset);
    store.putImmutable(
        LAYOUT.getSegmentName(Timestamps.toInstant(lostOffset), "sidecar", 1, 1), new byte[100]);
    revertTimeline();

    assertThatThrownBy(this::openStream).hasMessageContaining("old disk");
  }

  @Test
  void resumesFromTheCursorBelowASegmentThatNoOwnerHasFound() throws IOException {
    startTask();
    uploadSegment(commitRevisions());

    assertThat(openStream().last()).isEqualTo(startPage.originTs());
  }

  @Test
  void openStreamReadsNothingFromALostTimestamp() throws IOException {
    startTask();
    long lostOffset = commitRevisions();
    revertTimeline();

    var offsets = new OffsetRange(lostOffset, commitRevisions());
    assertThatThrownBy(() -> feed.readChanges(GROUP, offsets, 1 << 20))
        .hasMessageContaining("old disk");
    assertThat(readTask().hasFailed()).isTrue();
  }

  @Test
  void sidecarMapsRevisionsWithoutATask() throws IOException {
    ServerContext context =
        ServerContext.open(
            ServerSettings.onLoopback("sidecar", config, directory.resolve("sidecar")));
    resources.register(context::close);
    resources.register(new Sidecar(context, new EtcdAdapter().openSource(etcd.getUrl())));

    long revision = etcd.commitWrites(Map.of(Key.ofUtf8("key"), Optional.of(ByteString.EMPTY)));

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> timeline.readInterval(Long.MAX_VALUE).end().version() >= revision);
  }

  @Test
  void sidecarRegistersATaskAgainThatTheMetadataHasLost() throws IOException {
    startTask();
    Path dataDirectory = directory.resolve("sidecar");
    ServerContext context =
        ServerContext.open(ServerSettings.onLoopback("sidecar", config, dataDirectory));
    resources.register(context::close);
    resources.register(new Sidecar(context, new EtcdAdapter().openSource(etcd.getUrl())));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> Files.exists(dataDirectory.resolve("tasks")));

    metadata
        .openDocument("registry", RegistryState.class, RegistryState.EMPTY)
        .updateValue(_ -> RegistryState.EMPTY);

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> TaskRegistry.of(metadata).readState().findTask(INCARNATION).isPresent());
  }

  /** Returns the offset of the last revision. */
  private long commitRevisions() {
    for (int index = 0; index < 3; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("key"), Optional.of(ByteString.EMPTY)));
    }
    return feed.closeTimestamp(GROUP).offset();
  }

  private void publishCheckpoint(long offset) {
    var publication =
        new Publication(
            offset, "snapshot", Map.of(GROUP, new OffsetRange(startPage.originTs(), offset)));
    new CheckpointStore(store, LAYOUT)
        .updateCheckpoint(current -> Checkpoint.createSynthetic(current.task(), publication));
  }

  private void uploadSegment(long offset) {
    var footer = SegmentFooter.newBuilder();
    footer
        .addIntervalsBuilder()
        .setGroup(GROUP.value())
        .setFirstOffset(startPage.originTs())
        .setLastOffset(offset);
    store.putImmutable(
        LAYOUT.getSegmentName(Timestamps.toInstant(offset), "sidecar", 1, 0),
        new BlockFileWriter(INCARNATION, Encryption.NONE).sealSegment(footer.build()).content());
  }

  /** Stores the first page again, as an old disk has it, and maps the later revisions anew. */
  private void revertTimeline() {
    long lostTs = timeline.readClosedTs();
    await().until(() -> Timestamps.fromInstant(metadata.readServerTime()) > lostTs);
    metadata.openDocument("timeline", TimelinePage.class, startPage).updateValue(_ -> startPage);
    timeline.advanceTimeline();
  }
}
