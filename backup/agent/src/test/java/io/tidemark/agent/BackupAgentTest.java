package io.tidemark.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.tidemark.agent.upload.RelayPeers;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.FlushNowRequest;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.api.proto.ProbeStorageRequest;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs an agent against an in-memory feed, a directory and a real gRPC connection. */
class BackupAgentTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHORT_INTERVAL = Duration.ofMillis(50);
  private static final Duration LONG_INTERVAL = Duration.ofHours(1);
  private static final GroupId GROUP = new GroupId(1);
  private static final GroupId OTHER_GROUP = new GroupId(2);
  private static final int MAX_OBJECT_BYTES = 1000;
  private static final int TOTAL_OBJECT_BYTES = 2 * MAX_OBJECT_BYTES;

  private final InMemoryFeed feed = new InMemoryFeed();
  private final List<String> failureReasons = new CopyOnWriteArrayList<>();
  private final AtomicReference<RegistryState> registry =
      new AtomicReference<>(RegistryState.EMPTY);

  /** Receives the name and the action of every upload. */
  private volatile BiConsumer<String, Runnable> uploadInterceptor = (_, upload) -> upload.run();

  private volatile SnapshotSource snapshotSource;
  private String storageUrl;
  private ObjectStore store;
  private BackupAgent agent;
  private Server server;
  private ManagedChannel channel;
  private AgentGrpc.AgentBlockingStub stub;

  @BeforeEach
  void startAgent(@TempDir Path directory) throws IOException {
    storageUrl = "file://" + directory;
    store = ObjectStores.open(storageUrl);
    var environment =
        new AgentEnvironment(
            "node-1",
            new BackupConfig(true, true, false, true, true, Long.MAX_VALUE),
            feed,
            (group, ranges, snapshotTs, maxBytes) ->
                snapshotSource.scanSnapshot(group, ranges, snapshotTs, maxBytes),
            _ -> createInterceptedStore(),
            MAX_OBJECT_BYTES,
            TOTAL_OBJECT_BYTES,
            (_, reason) -> failureReasons.add(reason),
            new RelayPeers(List::of, _ -> channel));
    agent = new BackupAgent(environment, registry::get);
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(agent.createService())
            .build()
            .start();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .build();
    stub = AgentGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT);
    feed.startLeading(GROUP);
  }

  @AfterEach
  void stopAgent() {
    // Waits for a write in progress, which would race with the deletion of the directory.
    synchronized (this) {
      store = null;
    }
    agent.close();
    channel.shutdownNow();
    server.shutdownNow();
  }

  @Test
  void flushesDuringASlowUploadAndReportsNeitherSegmentBeforeIt() throws InterruptedException {
    var release = new Semaphore(0);
    var secondStored = new CountDownLatch(1);
    uploadInterceptor =
        (name, upload) -> {
          if (name.endsWith("-000000000000.segment")) {
            release.acquireUninterruptibly();
            release.release();
          }
          upload.run();
          if (name.endsWith("-000000000001.segment")) {
            secondStored.countDown();
          }
        };
    TaskSpec spec = startTask("ledger", SHORT_INTERVAL);
    assertThat(secondStored.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    assertThat(List.of(updates.next(), updates.next())).noneMatch(AgentUpdate::hasReport);

    release.release();
    assertThat(Iterators.find(updates, AgentUpdate::hasReport).getSegments().getFirstSequence())
        .isZero();
  }

  @Test
  void everyReportIsBackedByStorageThroughFailuresAndLostReplies() {
    var random = new Random(1);
    uploadInterceptor =
        (_, upload) -> {
          int outcome = random.nextInt(4);
          if (outcome > 0) {
            upload.run();
          }
          if (outcome < 2) {
            throw new UnavailableException("503");
          }
        };
    TaskSpec spec = startTask("ledger", SHORT_INTERVAL);
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    List<Change> committed = new ArrayList<>();
    FlushReport report = null;
    for (int round = 0; round < 20; round++) {
      IntStream.range(0, 2 * round)
          .forEach(index -> committed.add(feed.commitWrite(GROUP, "key" + index)));
      report =
          ReportCodec.decodeReport(
              Iterators.find(updates, AgentUpdate::hasReport).getReport(), report);
      long claimedOffset =
          Math.max(
              report.streams().getFirst().getOffsets().last(),
              feed.getCursor(GROUP, spec.incarnation()));
      assertThat(readLog(spec).containsAll(committed.subList(0, (int) claimedOffset)))
          .as("offset %d is stored", claimedOffset)
          .isTrue();
    }
    awaitOffset(updates, GROUP, committed.size());
    assertThat(feed.getCursor(GROUP, spec.incarnation())).as("without feedback").isZero();
    sendFeedback(createFeedback(spec, committed.size()));
    await()
        .atMost(TIMEOUT)
        .until(() -> feed.getCursor(GROUP, spec.incarnation()) == committed.size());
  }

  @Test
  void probeOfATaskFailsOnlyIfEveryDestinationDoes() {
    TaskSpec first = startTask("ledger", LONG_INTERVAL);
    TaskSpec second =
        first.createDestination(IncarnationId.generate(), storageUrl + "/second", first.startTs());
    updateRegistry(state -> state.registerTask(second));
    Set<IncarnationId> failing = ConcurrentHashMap.newKeySet();
    uploadInterceptor =
        (name, upload) -> {
          if (failing.stream().anyMatch(incarnation -> name.contains(incarnation.value()))) {
            throw new UnavailableException("the storage is down");
          }
          upload.run();
        };
    var request = ProbeStorageRequest.getDefaultInstance();

    failing.add(first.incarnation());
    await().atMost(TIMEOUT).until(() -> stub.probeStorage(request).getErrorsCount() == 0);
    failing.add(second.incarnation());
    assertThat(stub.probeStorage(request).getErrorsMap()).containsOnlyKeys("ledger");
  }

  @Test
  void rejectedRunIsUploadedAgainOnceTheLocationHasTheCheckpointOfTheOwner() {
    feed.commitWrite(GROUP, "recorded");
    Change missing = feed.commitWrite(GROUP, "missing");
    TaskSpec spec = startTask("ledger", LONG_INTERVAL);
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    long runId = awaitOffset(updates, GROUP, 2).getRunId();
    store.deleteObjects(store.listObjects("").map(ObjectSummary::name).toList());
    feed.commitCursor(GROUP, spec.incarnation(), 2);

    sendFeedback(createFeedback(spec, 1).setRejectedRunId(runId).setOwnerEpoch(1));
    awaitUploadError(updates, "has no ledger/");
    var checkpoints = new CheckpointStore(store, createLayout(spec));
    checkpoints.createCheckpoint(
        new TaskDescriptor(spec.name(), spec.incarnation(), "test", 1, Optional.empty(), false));
    awaitUploadError(updates, "outdated copy");
    assertThat(stub.probeStorage(ProbeStorageRequest.getDefaultInstance()).getErrorsMap())
        .containsOnlyKeys("ledger");
    assertThat(readLog(spec)).isEmpty();

    var _ =
        checkpoints.applyTransition(
            new Transition.Claim(spec.incarnation(), new Owner("coordinator-1", 1), "test"));
    assertThat(awaitOffset(updates, GROUP, 2).getRunId()).isNotEqualTo(runId);
    assertThat(readLog(spec)).containsExactly(missing);
  }

  @Test
  void outageOfOneTaskHoldsFewSegmentsShowsInStatusAndDoesNotDelayAnother() {
    Set<String> rejectedNames = ConcurrentHashMap.newKeySet();
    uploadInterceptor =
        (name, upload) -> {
          if (name.startsWith("blocked/")) {
            rejectedNames.add(name);
            throw new StorageAccessException("access denied", null);
          }
          upload.run();
        };
    IntStream.range(0, 200).forEach(index -> feed.commitWrite(GROUP, "key" + index));
    TaskSpec blocked = startTask("blocked", SHORT_INTERVAL);
    awaitOffset(subscribeTo(startTask("healthy", SHORT_INTERVAL)), GROUP, 200);

    Iterator<AgentUpdate> updates = subscribeTo(blocked);
    AgentUpdate update =
        Iterators.find(
            updates, candidate -> candidate.hasReport() || candidate.getStatus().hasUploadError());
    assertThat(update.hasReport()).isFalse();
    assertThat(update.getStatus().getUploadError()).isEqualTo("access denied");
    assertThat(update.getStatus().getStreams(0).getBacklogBytes()).isEqualTo(200);
    assertThat(rejectedNames).hasSizeLessThanOrEqualTo(4);

    uploadInterceptor = (_, upload) -> upload.run();
    awaitOffset(updates, GROUP, 200);
    assertThat(readLog(blocked)).hasSize(200);
  }

  @Test
  void backlogSegmentsOfAllTasksShareOneLimit() {
    feed.ledGroups.clear();
    IntStream.range(0, 20).forEach(index -> feed.commitWrite(GROUP, "key" + index));
    List<TaskSpec> specs = startTasks(8);
    feed.startLeading(GROUP);

    for (TaskSpec spec : specs) {
      awaitOffset(subscribeTo(spec), GROUP, 20);
      // A record counts as over 100 bytes, and a segment ends with the one that reaches its size.
      assertThat(store.listObjects(createLayout(spec).getLogDirectory()))
          .allSatisfy(
              segment ->
                  assertThat(readObject(segment.name()))
                      .hasSizeLessThanOrEqualTo(TOTAL_OBJECT_BYTES / specs.size() / 100 + 1));
    }
  }

  @Test
  void snapshotFilesOfAllTasksShareOneLimit() {
    List<TaskSpec> specs = startTasks(8);
    List<Change> rows =
        IntStream.range(10, 20)
            .mapToObj(
                index -> new Change(Key.ofUtf8(index + "a"), 1, ByteString.copyFrom(new byte[300])))
            .toList();
    snapshotSource = createSnapshotSource(rows);
    var request =
        SnapshotRangesRequest.newBuilder()
            .setIncarnation(specs.getFirst().incarnation().value())
            .setGroup(GROUP.value())
            .addAllRanges(KeyRanges.ALL.toMessages())
            .build();

    // One row exceeds the share of a task.
    assertThat(ImmutableList.copyOf(stub.snapshotRanges(request))).hasSameSizeAs(rows);
  }

  @Test
  void newLeaderResumesFromTheCommittedCursorWithoutWaitingForATick() {
    TaskSpec spec = startTask("ledger", LONG_INTERVAL);
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    awaitOffset(updates, GROUP, 0);
    feed.commitWrite(OTHER_GROUP, "stored-by-the-previous-leader");
    feed.commitCursor(OTHER_GROUP, spec.incarnation(), 1);
    Change expected = feed.commitWrite(OTHER_GROUP, "key");

    feed.unavailableGroups.add(OTHER_GROUP);
    feed.startLeading(OTHER_GROUP);
    assertThat(
            Iterators.any(
                updates,
                update ->
                    update.getStatus().getStreamsList().stream()
                        .anyMatch(stream -> stream.getFeedError().equals("group 2 has no quorum"))))
        .isTrue();
    feed.unavailableGroups.clear();

    assertThat(awaitOffset(updates, OTHER_GROUP, 2).getStreamsCount()).isEqualTo(2);
    assertThat(readLog(spec)).containsExactly(expected);
  }

  @Test
  void flushNowDoesNotWaitForATickAndLateSubscriberGetsFullState() {
    TaskSpec spec = startTask("ledger", LONG_INTERVAL);
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    awaitOffset(updates, GROUP, 0);
    feed.commitWrite(GROUP, "key");
    var _ =
        stub.flushNow(
            FlushNowRequest.newBuilder().setIncarnation(spec.incarnation().value()).build());

    assertThat(awaitOffset(updates, GROUP, 1).hasParentSequence()).isTrue();
    assertThat(awaitOffset(subscribeTo(spec), GROUP, 1).hasParentSequence()).isFalse();
  }

  @Test
  void pausedTaskSendsOnlyHeartbeatsAndCatchesUpOnResume() {
    feed.ledGroups.clear();
    TaskSpec spec = startTask("ledger", SHORT_INTERVAL);
    updateRegistry(state -> state.setIntent(spec.incarnation(), TaskIntent.PAUSE));
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    assertThat(updates.next().hasReport()).isFalse();
    Change expected = feed.commitWrite(GROUP, "key");
    feed.startLeading(GROUP);
    assertThat(updates.next().hasReport()).isFalse();
    assertThat(readLog(spec)).isEmpty();

    updateRegistry(state -> state.setIntent(spec.incarnation(), TaskIntent.RUN));
    awaitOffset(updates, GROUP, 1);
    assertThat(readLog(spec)).containsExactly(expected);
  }

  @Test
  void removalEndsSubscriptionsAndSuccessorStartsFromItsOwnCursor() {
    Change expected = feed.commitWrite(GROUP, "key");
    TaskSpec removed = startTask("ledger", SHORT_INTERVAL);
    Iterator<AgentUpdate> updates = subscribeTo(removed);
    awaitOffset(updates, GROUP, 1);
    updateRegistry(state -> state.setIntent(removed.incarnation(), TaskIntent.REMOVE));
    TaskSpec successor = startTask("ledger", SHORT_INTERVAL);

    assertThatThrownBy(() -> Iterators.size(updates)).hasMessageContaining("CANCELLED");
    assertThatThrownBy(() -> subscribeTo(removed).next())
        .hasMessageContaining("does not run incarnation");
    assertThat(awaitOffset(subscribeTo(successor), GROUP, 1).getIncarnation())
        .isEqualTo(successor.incarnation().value());
    assertThat(readLog(successor)).containsExactly(expected);
  }

  @Test
  void snapshotFilesCoverExactlyTheScannableRegions() {
    List<Change> rows =
        IntStream.range(10, 40)
            .mapToObj(
                index -> new Change(Key.ofUtf8(index + "a"), 1, ByteString.copyFrom(new byte[200])))
            .toList();
    snapshotSource = createSnapshotSource(rows);
    TaskSpec spec = startTask("ledger", LONG_INTERVAL);
    var request =
        SnapshotRangesRequest.newBuilder()
            .setIncarnation(spec.incarnation().value())
            .setGroup(GROUP.value())
            .addAllRanges(KeyRanges.ALL.toMessages())
            .build();
    List<SnapshotRangesResponse> files = ImmutableList.copyOf(stub.snapshotRanges(request));

    assertThat(files).hasSizeGreaterThan(1);
    assertThat(files)
        .flatMap(SnapshotRangesResponse::getCoveredRangesList)
        .isEqualTo(rows.stream().map(row -> KeyRange.ofPrefix(row.key()).toMessage()).toList());
    assertThat(files)
        .flatMap(file -> readObject(createLayout(spec).getRootDirectory() + file.getObjectName()))
        .isEqualTo(rows);
  }

  @Test
  void adjacentRegionsAreScannedInParallel() {
    List<KeyRange> regions = List.of(KeyRange.ofUtf8("", "m"), KeyRange.ofUtf8("m", ""));
    var startedScans = new CountDownLatch(regions.size());
    snapshotSource =
        (_, ranges, _, _) -> {
          startedScans.countDown();
          assertThat(Uninterruptibles.awaitUninterruptibly(startedScans, Duration.ofSeconds(30)))
              .isTrue();
          return new SnapshotPage(ranges, List.of());
        };
    var request =
        SnapshotRangesRequest.newBuilder()
            .setIncarnation(startTask("ledger", LONG_INTERVAL).incarnation().value())
            .setGroup(GROUP.value())
            .addAllRanges(regions.stream().map(KeyRange::toMessage).toList())
            .build();

    assertThat(ImmutableList.copyOf(stub.snapshotRanges(request)))
        .flatMap(SnapshotRangesResponse::getCoveredRangesList)
        .containsExactlyInAnyOrderElementsOf(request.getRangesList());
  }

  @Test
  void failedReadStartsANewRunAtTheCommittedCursor() {
    TaskSpec spec = startTask("ledger", SHORT_INTERVAL);
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    long firstRunId = awaitOffset(updates, GROUP, 0).getRunId();
    feed.failsNextRead.set(true);
    Change expected = feed.commitWrite(GROUP, "key");

    FlushReportMessage report = awaitOffset(updates, GROUP, 1);
    assertThat(report.getRunId()).isNotEqualTo(firstRunId);
    assertThat(report.hasParentSequence()).isFalse();
    assertThat(readLog(spec)).containsExactly(expected);
  }

  @Test
  void recordBelowAReportedWatermarkFailsTheTaskAndIsNeverStored() {
    TaskSpec spec = startTask("ledger", SHORT_INTERVAL);
    Change first = feed.commitWrite(GROUP, "key");
    awaitOffset(subscribeTo(spec), GROUP, 1);

    feed.appendChange(GROUP, new Change(Key.ofUtf8("late"), first.commitTs(), null));

    // The registry of this test ignores the failure, so the agent must keep reporting it.
    await().atMost(TIMEOUT).until(() -> failureReasons.size() >= 3);
    assertThat(failureReasons).allMatch(reason -> reason.contains("below a reported watermark"));
    assertThat(readLog(spec)).containsOnly(first);
  }

  @Test
  void keysetThatIsReplacedOrDeletedIsAnUploadError(@TempDir Path keysetDirectory)
      throws IOException {
    Path keysetFile = keysetDirectory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Keyset original = Encryption.load(keysetFile).findKeyset().orElseThrow();
    TaskSpec spec = createEncryptedSpec(keysetFile);
    var records = new KeyRecordStore(store, createLayout(spec));
    records.createRecord(original);
    updateRegistry(state -> state.registerTask(spec));
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    awaitOffset(updates, GROUP, 0);

    Keysets.rotateKeyset(keysetFile);
    awaitUploadError(updates, "is not among the keys");
    assertThat(records.countObjectsByKey().objectCounts())
        .containsOnlyKeys(original.getPrimaryKeyId());

    records.addKey(Encryption.load(keysetFile).findKeyset().orElseThrow());
    feed.commitWrite(GROUP, "key");
    awaitOffset(updates, GROUP, 1);

    Files.delete(keysetFile);
    awaitUploadError(updates, "cannot read encryption keyset");
  }

  @Test
  void missingKeysetStallsTheTaskUntilItAppears(@TempDir Path keysetDirectory) {
    Path keysetFile = keysetDirectory.resolve("keyset.json");
    TaskSpec spec = createEncryptedSpec(keysetFile);
    updateRegistry(state -> state.registerTask(spec));
    Iterator<AgentUpdate> updates = subscribeTo(spec);
    assertThat(
            Iterators.find(updates, update -> update.getStatus().hasUploadError())
                .getStatus()
                .getUploadError())
        .contains(keysetFile.toString());
    assertThat(store.listObjects("")).isEmpty();

    Keysets.createKeyset(keysetFile);
    new KeyRecordStore(store, createLayout(spec))
        .createRecord(Encryption.load(keysetFile).findKeyset().orElseThrow());
    awaitOffset(updates, GROUP, 0);
    assertThatThrownBy(() -> readLog(spec)).hasMessageContaining("is encrypted");
  }

  /** Returns one row in each page. */
  private static SnapshotSource createSnapshotSource(List<Change> rows) {
    return (_, ranges, _, _) ->
        rows.stream()
            .filter(row -> ranges.contains(row.key()))
            .findFirst()
            .map(row -> new SnapshotPage(KeyRanges.of(KeyRange.ofPrefix(row.key())), List.of(row)))
            .orElse(new SnapshotPage(KeyRanges.of(), List.of()));
  }

  private List<TaskSpec> startTasks(int taskCount) {
    return IntStream.range(0, taskCount)
        .mapToObj(index -> startTask("task-" + index, LONG_INTERVAL))
        .toList();
  }

  private TaskSpec createEncryptedSpec(Path keysetFile) {
    return new TaskSpec(
        new TaskName("ledger"),
        IncarnationId.generate(),
        storageUrl,
        1,
        KeyRanges.ALL,
        SHORT_INTERVAL,
        null,
        keysetFile.toString());
  }

  private ObjectStore createInterceptedStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals("putImmutable")) {
            uploadInterceptor.accept(
                (String) arguments[0],
                () -> putObject((String) arguments[0], (byte[]) arguments[1]));
          }
          return method.getReturnType() == void.class ? null : method.invoke(store, arguments);
        });
  }

  private synchronized void putObject(String name, byte[] content) {
    requireNonNull(store, "the test has ended").putImmutable(name, content);
  }

  private TaskSpec startTask(String name, Duration flushInterval) {
    var spec =
        new TaskSpec(
            new TaskName(name),
            IncarnationId.generate(),
            storageUrl,
            1,
            KeyRanges.ALL,
            flushInterval);
    updateRegistry(state -> state.registerTask(spec));
    return spec;
  }

  private void updateRegistry(UnaryOperator<RegistryState> update) {
    registry.updateAndGet(update);
    agent.reconcileTasks();
  }

  private Iterator<AgentUpdate> subscribeTo(TaskSpec spec) {
    return stub.subscribe(
        SubscribeRequest.newBuilder().setIncarnation(spec.incarnation().value()).build());
  }

  private static UploadFeedback.Builder createFeedback(TaskSpec spec, long recordedOffset) {
    return UploadFeedback.newBuilder()
        .setIncarnation(spec.incarnation().value())
        .putRecordedOffsets(GROUP.value(), recordedOffset);
  }

  private void sendFeedback(UploadFeedback.Builder feedback) {
    var _ = stub.acknowledgeUploads(feedback.build());
  }

  private static void awaitUploadError(Iterator<AgentUpdate> updates, String expectedText) {
    assertThat(
            Iterators.any(
                updates, update -> update.getStatus().getUploadError().contains(expectedText)))
        .isTrue();
  }

  private static FlushReportMessage awaitOffset(
      Iterator<AgentUpdate> updates, GroupId group, long offset) {
    return Iterators.find(
            updates,
            update ->
                update.getReport().getStreamsList().stream()
                    .anyMatch(
                        stream ->
                            stream.getGroup() == group.value() && stream.getOffset() == offset))
        .getReport();
  }

  private List<Change> readLog(TaskSpec spec) {
    return store
        .listObjects(createLayout(spec).getLogDirectory())
        .flatMap(object -> readObject(object.name()).stream())
        .toList();
  }

  private List<Change> readObject(String name) {
    return BlockFileReader.download(store, name, Encryption.NONE).readChanges();
  }

  private static BackupLayout createLayout(TaskSpec spec) {
    return new BackupLayout(spec.name(), spec.incarnation());
  }
}
