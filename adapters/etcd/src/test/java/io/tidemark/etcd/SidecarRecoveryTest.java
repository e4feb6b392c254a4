package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.sidecar.Sidecar;
import io.tidemark.sidecar.SourceFeed;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sidecar whose metadata is behind the task's storage, or whose etcd has restarted. */
class SidecarRecoveryTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final TaskName TASK = new TaskName("task");
  private static final IncarnationId INCARNATION = IncarnationId.generate();
  private static final BackupLayout LAYOUT = new BackupLayout(TASK, INCARNATION);

  private final Closer resources = Closer.create();
  private Path directory;
  private EtcdCluster etcd;
  private ClusterConfig config;
  private MetadataClient metadata;
  private ChangeSource source;
  private Timeline timeline;
  private SourceFeed feed;
  private ObjectStore store;
  private TimelinePage startPage;

  @BeforeEach
  void startServers(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    etcd = new EtcdCluster(directory, 1);
    resources.register(etcd::close);
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    var instance =
        new InstanceSpec(
            Files.createDirectory(directory.resolve("metadata")).toFile(),
            -1,
            -1,
            -1,
            false,
            -1,
            -1,
            -1,
            properties,
            "127.0.0.1");
    TestingServer server = resources.register(new TestingServer(instance, /* start= */ true));
    config = ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
    metadata = MetadataClient.connectServer(config, Duration.ofSeconds(30));
    resources.register(metadata::close);
    source = new EtcdAdapter().openSource(etcd.getUrl());
    resources.register(source::close);
    timeline = new Timeline(metadata, source);
    startPage = timeline.advanceTimeline();
  }

  @AfterEach
  void stopServers() throws IOException {
    resources.close();
  }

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

  /** Expected to fail: only the states at the highest revision that was read are compared. */
  @Test
  void knownIssueFailsALaggingTaskAfterARestoreThatReachesTheSameState() throws IOException {
    Path snapshot = restoreEmptySnapshot();
    putValue("undone", "");
    long laggingOffset = readUntilNow(startPage.originTs());
    etcd.commitWrites(Map.of(Key.ofUtf8("undone"), Optional.empty()));
    putValue("heartbeat", "");
    readUntilNow(laggingOffset);

    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue("diverged", "");
    etcd.commitWrites(Map.of(Key.ofUtf8("diverged"), Optional.empty()));
    putValue("heartbeat", "");
    raiseRaftIndex();
    Throwable refusal = catchThrowable(() -> readUntilNow(laggingOffset));

    assertThatThrownBy(() -> assertThat(refusal).as("the refusal of the lagging read").isNotNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the refusal of the lagging read");
  }

  /** Expected to fail: past its limit of keys, the sidecar continues without the comparison. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueDetectsASecondRestoreWithMoreKeysThanTheHeapHolds(boolean isFoundByScan)
      throws IOException {
    Path snapshot = restoreEmptySnapshot();
    feed.close();
    feed = new SourceFeed(metadata, source, "small", /* maxKeyCount= */ 1);
    resources.register(feed::close);
    long offset = readUntilNow(startPage.originTs());
    putValue("balance", "undone");
    putValue("heartbeat", "");
    if (isFoundByScan) {
      var other = new SourceFeed(metadata, source, "large");
      resources.register(other::close);
      var _ =
          other.readChanges(
              GROUP, new OffsetRange(offset, other.closeTimestamp(GROUP).offset()), 1 << 20);
    }
    long lastOffset = readUntilNow(offset);
    assertThat(lastOffset).isGreaterThan(offset);

    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue("balance", "diverged");
    putValue("heartbeat", "");
    raiseRaftIndex();
    Throwable refusal = catchThrowable(() -> readUntilNow(lastOffset));

    assertThatThrownBy(() -> assertThat(refusal).as("the refusal of the read").isNotNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the refusal of the read");
  }

  /** The whole scan would take 16 s, in which etcd could compact what the task needs. */
  @Test
  void abandonsASlowScanAndContinuesTheTask() throws IOException {
    var value = Optional.of(ByteString.copyFrom(new byte[64 << 10]));
    for (int index = 0; index < 512; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("large" + index), value));
    }
    startTask();
    long offset = feed.closeTimestamp(GROUP).offset();
    var proxy = new FaultyProxy(etcd.getUrl(), 2 << 20);
    resources.register(proxy::close);
    restartFeed(proxy.getUrl());
    putValue("later", "");

    assertThat(readUntilNow(offset)).isGreaterThan(offset);

    assertThat(proxy.getForwardedBytes()).isLessThan(32 << 20);
    assertThat(readTask().hasFailed()).isFalse();
  }

  /** The first page alone would take 16 s. */
  @Test
  void abandonsAScanWithinASlowPage() throws IOException {
    var value = Optional.of(ByteString.copyFrom(new byte[1 << 20]));
    etcd.commitWrites(Map.of(Key.ofUtf8("large"), value));
    putValue("small", "");
    startTask();
    long offset = feed.closeTimestamp(GROUP).offset();
    var proxy = new FaultyProxy(etcd.getUrl(), 64 << 10);
    resources.register(proxy::close);
    record PageResult(Duration duration, boolean isInterrupted) {}
    List<PageResult> pageResults = new CopyOnWriteArrayList<>();
    restartFeed(proxy.getUrl())
        .setScanInterceptor(
            request -> {
              var stopwatch = Stopwatch.createStarted();
              try {
                return request.get();
              } finally {
                pageResults.add(
                    new PageResult(stopwatch.elapsed(), Thread.currentThread().isInterrupted()));
              }
            });

    assertThat(awaitAvailable(() -> feed.closeTimestamp(GROUP).offset()))
        .isGreaterThanOrEqualTo(offset);

    await().atMost(Duration.ofSeconds(30)).until(() -> !pageResults.isEmpty());
    assertThat(pageResults).singleElement().matches(PageResult::isInterrupted);
    assertThat(pageResults.getFirst().duration()).isLessThan(EtcdClient.LONG_TIMEOUT);

    // The cancelled response still crosses the link, but the page is not requested again.
    assertThat(proxy.getForwardedBytes()).isLessThan(2 << 20);
  }

  @Test
  void detectsASecondRestoreAfterAStalledScan() throws IOException {
    Path snapshot = restoreEmptySnapshot();
    InterceptedSource intercepted = restartFeed(etcd.getUrl());
    intercepted.setScanInterceptor(SidecarRecoveryTest::delayPage);
    putValue("unchecked", "");
    long uncheckedOffset = readUntilNow(startPage.originTs());

    // The retry's scan of the latest revision continues only after the feed has read later ones.
    var scanStart = new CompletableFuture<Boolean>();
    CompletableFuture<Long> lastOffset =
        scanStart.thenApplyAsync(
            _ -> {
              putValue("balance", "undone");
              putValue("heartbeat", "");
              return readUntilNow(uncheckedOffset);
            },
            Thread::startVirtualThread);
    intercepted.setScanInterceptor(
        request -> {
          List<Row> rows = request.get();
          if (!rows.isEmpty()) {
            scanStart.complete(true);
            var _ = lastOffset.join();
          }
          return rows;
        });
    record SourceState(long offset, long version, String checksum) {}
    Document<SourceState> storedState =
        metadata.openDocument("source-state", SourceState.class, new SourceState(0, 0, ""));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(
            () -> {
              feed.resumeComparisons();
              return storedState.readValue().offset() == lastOffset.getNow(-1L);
            });
    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue("unchecked", "");
    putValue("balance", "diverged");
    putValue("heartbeat", "");
    raiseRaftIndex();

    assertThatThrownBy(() -> readUntilNow(lastOffset.join()))
        .isInstanceOf(HistoryUnavailableException.class)
        .hasMessageContaining("restored from a snapshot");
  }

  /** The stall hides the restore at first. */
  @Test
  void sidecarFailsTheTaskAfterItsScanOfARestoredEtcdHasStalled() throws IOException {
    restoreDivergedHistory(restoreEmptySnapshot());
    feed.close();
    var intercepted = new InterceptedSource(etcd.getUrl());
    var hasStalled = new AtomicBoolean();
    intercepted.setScanInterceptor(
        request -> hasStalled.getAndSet(true) ? request.get() : delayPage(request));
    ServerContext context =
        ServerContext.open(
            ServerSettings.onLoopback("sidecar", config, directory.resolve("sidecar")));
    resources.register(context::close);
    resources.register(new Sidecar(context, intercepted));

    await().atMost(Duration.ofMinutes(1)).until(() -> readTask().hasFailed());

    assertThat(hasStalled).isTrue();
  }

  /** Expected to fail: the sidecar continues without the comparison after a scan of 5 s. */
  @Test
  void knownIssueDetectsASecondRestoreOfAnEtcdThatIsSlowToScan() throws IOException {
    long offset = restoreDivergedHistory(restoreEmptySnapshot());
    restartFeed(etcd.getUrl()).setScanInterceptor(SidecarRecoveryTest::delayPage);

    Throwable refusal = catchThrowable(() -> readUntilNow(offset));

    assertThatThrownBy(() -> assertThat(refusal).as("the refusal of the read").isNotNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the refusal of the read");
  }

  /** Expected to fail: the proxy keeps the connection, so nothing makes the sidecar scan. */
  @Test
  void knownIssueDetectsASecondRestoreBehindAGrpcProxy() throws IOException {
    Path snapshot = restoreEmptySnapshot();
    restartFeed(etcd.startGrpcProxy());
    long offset = restoreDivergedHistory(snapshot);

    Throwable refusal =
        catchThrowable(() -> awaitAvailable(() -> feed.closeTimestamp(GROUP, offset)));

    assertThatThrownBy(() -> assertThat(refusal).as("the refusal of the watermark").isNotNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the refusal of the watermark");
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
        .until(() -> timeline.readInterval(Long.MAX_VALUE).end().version() == revision);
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

  /** Both restores count their Raft index alike, and repeat the last revision. */
  @ParameterizedTest
  @CsvSource({"false,false,false", "true,false,true", "false,true,true"})
  void failsTheTaskAfterASecondRestoreOfOneSnapshot(
      boolean isCompacted, boolean restartsSidecar, boolean hasSameKeys) throws IOException {
    Path snapshot = restoreEmptySnapshot();
    putValue("balance", "undone");
    putValue("heartbeat", "");
    readUntilNow(startPage.originTs());

    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue(hasSameKeys ? "balance" : "other", "diverged");
    putValue("heartbeat", "");
    raiseRaftIndex();
    if (isCompacted) {
      etcd.compactHistory(etcd.readRevision());
    }
    if (restartsSidecar) {
      restartFeed(etcd.getUrl());
    }
    assertThat(awaitAvailable(timeline::advanceTimeline).originTs())
        .as("the watermarks show no restore")
        .isEqualTo(startPage.originTs());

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

  /**
   * Reads two revisions, restores {@code snapshot}, and repeats only the second. Returns its
   * offset.
   */
  @CanIgnoreReturnValue
  private long restoreDivergedHistory(Path snapshot) throws IOException {
    putValue("balance", "undone");
    putValue("heartbeat", "");
    long offset = readUntilNow(startPage.originTs());
    etcd.restoreSnapshot(snapshot);
    etcd.readRevision();
    putValue("balance", "diverged");
    putValue("heartbeat", "");
    raiseRaftIndex();
    return offset;
  }

  /** Delays {@code request} beyond the time limit of a scan. */
  private static List<Row> delayPage(Supplier<List<Row>> request) {
    try {
      Thread.sleep(Duration.ofSeconds(10));
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
    return request.get();
  }

  /** Adds entries without a revision, so that an additional election cannot reveal a restore. */
  private void raiseRaftIndex() {
    for (int index = 0; index < 20; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("absent"), Optional.empty()));
    }
  }

  @CanIgnoreReturnValue
  private InterceptedSource restartFeed(String url) {
    var newSource = new InterceptedSource(url);
    resources.register(newSource::close);
    feed.close();
    feed = new SourceFeed(metadata, newSource, "restarted");
    resources.register(feed::close);
    return newSource;
  }

  private void putValue(String key, String value) {
    etcd.commitWrites(Map.of(Key.ofUtf8(key), Optional.of(ByteString.copyFromUtf8(value))));
  }

  /** Reads the revisions after {@code offset}, and returns the offset of the last. */
  @CanIgnoreReturnValue
  private long readUntilNow(long offset) {
    return awaitAvailable(
        () -> {
          var offsets = new OffsetRange(offset, feed.closeTimestamp(GROUP, offset).offset());
          return feed.readChanges(GROUP, offsets, 1 << 20).nextOffset();
        });
  }

  private static <T> T awaitAvailable(Callable<T> call) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(call, _ -> true);
  }

  private void startTask() throws IOException {
    String storageUrl = Files.createDirectory(directory.resolve("storage")).toUri().toString();
    store = ObjectStores.open(storageUrl);
    resources.register(store::close);
    new CheckpointStore(store, LAYOUT)
        .createCheckpoint(
            new TaskDescriptor(
                TASK,
                INCARNATION,
                "test",
                startPage.originTs(),
                Optional.empty(),
                /* encrypted= */ false));
    var _ =
        TaskRegistry.of(metadata)
            .registerTask(
                new TaskSpec(
                    TASK,
                    INCARNATION,
                    storageUrl,
                    startPage.originTs(),
                    KeyRanges.ALL,
                    TaskSpec.DEFAULT_FLUSH_INTERVAL));
    feed = new SourceFeed(metadata, source, "sidecar");
    resources.register(feed::close);
    assertThat(openStream().last()).isEqualTo(startPage.originTs());
  }

  private OffsetRange openStream() {
    return feed.openStream(GROUP, INCARNATION, readTask().registryVersion(), startPage.originTs());
  }

  private TaskRecord readTask() {
    return TaskRegistry.of(metadata).readState().findTask(INCARNATION).orElseThrow();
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
