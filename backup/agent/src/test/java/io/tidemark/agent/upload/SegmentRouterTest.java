package io.tidemark.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tidemark.agent.metrics.AgentCounters;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.LeaveUploaderRequest;
import io.tidemark.api.proto.LeaveUploaderResponse;
import io.tidemark.api.proto.RelaySegmentRequest;
import io.tidemark.api.proto.RelaySegmentResponse;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four nodes relay over real gRPC connections to one directory. */
@Timeout(120)
class SegmentRouterTest {
  private static final int NODE_COUNT = 4;

  /** The router and the combiner of one node. */
  private final class Node extends AgentGrpc.AgentImplBase {
    final String name;
    final Uploader uploader;
    final SegmentCombiner combiner;
    final SegmentRouter router;
    final Server server;
    final ManagedChannel channel;
    volatile Runnable beforePut = () -> {};
    volatile Consumer<String> putListener = _ -> {};
    volatile boolean isCutOff;
    volatile boolean isOverloaded;
    final Set<String> departedSenders = ConcurrentHashMap.newKeySet();

    Node(String name) throws IOException {
      this.name = name;
      var config = new BackupConfig(true, true, false, true, true, 1);
      uploader = new Uploader(spec, config, _ -> createInterceptedStore(), ticker);
      combiner =
          new SegmentCombiner(
              name, spec.flushInterval(), uploader, () -> 64 << 20, () -> isOverloaded);
      var peers =
          new RelayPeers(
              SegmentRouterTest.this::listMembers, member -> nodes.get(member.name()).channel);
      router = new SegmentRouter(name, config, peers, uploader, combiner);
      server =
          NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
              .addService(this)
              .build()
              .start();
      channel =
          Grpc.newChannelBuilderForAddress(
                  "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
              .build();
    }

    @Override
    public void relaySegment(
        RelaySegmentRequest request, StreamObserver<RelaySegmentResponse> observer) {
      RpcErrors.sendResponse(observer, () -> combiner.answerRelay(request));
    }

    @Override
    public void leaveUploader(
        LeaveUploaderRequest request, StreamObserver<LeaveUploaderResponse> observer) {
      departedSenders.add(request.getNode());
      RpcErrors.sendResponse(observer, LeaveUploaderResponse::getDefaultInstance);
    }

    private ObjectStore createInterceptedStore() {
      return Reflection.newProxy(
          ObjectStore.class,
          (_, method, arguments) -> {
            if (isCutOff && method.getName().matches("putImmutable|getObject")) {
              throw new UnavailableException("storage is unreachable in " + method.getName());
            }
            if (method.getName().equals("putImmutable")) {
              beforePut.run();
              putListener.accept((String) arguments[0]);
            }
            try {
              return method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          });
    }
  }

  private final NavigableMap<String, Node> nodes = new TreeMap<>();
  private TaskSpec spec;
  private BackupLayout layout;
  private ObjectStore store;
  private long tick;
  private final AtomicLong offsetNanos = new AtomicLong();
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return System.nanoTime() + offsetNanos.get();
        }
      };

  @BeforeEach
  void startNodes(@TempDir Path directory) throws IOException {
    spec =
        new TaskSpec(
            new TaskName("ledger"),
            IncarnationId.generate(),
            "file://" + directory,
            1,
            KeyRanges.ALL,
            Duration.ofMinutes(1));
    layout = new BackupLayout(spec.name(), spec.incarnation());
    store = ObjectStores.open(spec.storageUrl());
    for (int number = 1; number <= NODE_COUNT; number++) {
      nodes.put("node-" + number, new Node("node-" + number));
    }
  }

  @AfterEach
  void stopNodes() {
    for (Node node : nodes.values()) {
      node.combiner.close();
      node.channel.shutdownNow();
      node.server.shutdownNow();
    }
    store.close();
  }

  @Test
  void uploadGroupSharesOneObjectOfItsFirstUploader() {
    waitForOneObjectOf("node-1");
  }

  @Test
  void uploadGroupMovesToASecondUploaderWhenTheFirstIsDead() {
    nodes.get("node-1").server.shutdownNow();
    nodes.get("node-1").combiner.close();
    waitForOneObjectOf("node-2");
  }

  @Test
  void uploadGroupLeavesAnOverloadedUploader() {
    waitForOneObjectOf("node-1");
    nodes.get("node-1").isOverloaded = true;
    waitForOneObjectOf("node-2");
  }

  @Test
  void hungUploaderCostsAHedge() {
    nodes.get("node-1").beforePut = new Semaphore(0)::acquireUninterruptibly;
    waitForOneObjectOf("node-2");
  }

  @Test
  void nodesThatCannotReachStorageRelay() {
    Stream.of("node-1", "node-3", "node-4").map(nodes::get).forEach(SegmentRouterTest::refusePuts);
    waitForOneObjectOf("node-2");
  }

  @Test
  void nodeThatCannotReachStorageLearnsOfARetiredKeyFromItsUploader(@TempDir Path keyDirectory)
      throws IOException {
    Keyset original = restartEncrypted(keyDirectory);
    Node sender = nodes.get("node-4");
    sender.isCutOff = true;
    retireKey(original);

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              var _ = flushNodes();
              assertThatThrownBy(sender.uploader::createWriter)
                  .hasMessageContaining("storage is unreachable");
            });
  }

  /**
   * The outage ends for the sender itself, for an uploader, or for an uploader that is the sender.
   */
  @ParameterizedTest
  @CsvSource({"node-4, node-4", "node-4, node-1", "node-1, node-1"})
  void segmentOfAnOutageIsDiscardedIfItsKeyWasRetiredMeanwhile(
      String senderName, String recoveredName, @TempDir Path keyDirectory) throws IOException {
    Keyset original = restartEncrypted(keyDirectory);
    var _ = flushNodes();
    long objectCount = store.listObjects(layout.getLogDirectory()).count();
    Node sender = nodes.get(senderName);
    byte[] content =
        sender.uploader.createWriter().sealSegment(SegmentFooter.getDefaultInstance()).content();
    var upload =
        new SegmentRouter.Upload(
            layout.getSegmentName(Instant.EPOCH, senderName, 2, 0),
            ByteString.copyFrom(content),
            2,
            tick,
            tick,
            Uploader.Mode.BULK);
    nodes.values().forEach(node -> node.isCutOff = true);
    var result = new FutureTask<>(() -> sender.router.storeSegment(upload));
    Thread.startVirtualThread(result);
    await().until(() -> sender.uploader.describeUploads().hasUploadError());

    retireKey(original);
    offsetNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    // The attempt that began before the simulated minute must end, as it does in a real one.
    await().until(() -> sender.uploader.describeUploads().getUploadError().endsWith("getObject"));
    nodes.get(recoveredName).isCutOff = false;

    assertThatThrownBy(result::get).hasMessageContaining("its encryption key has been retired");
    assertThat(store.listObjects(layout.getLogDirectory()).count()).isEqualTo(objectCount);
    assertThatThrownBy(sender.uploader::createWriter).isInstanceOf(TidemarkException.class);
  }

  @Test
  void uploadsDirectlyWhenTwoUploadersFail() {
    nodes.headMap("node-3").values().forEach(SegmentRouterTest::refusePuts);
    assertThat(storeAndCheckSegment(nodes.get("node-4")))
        .contains("node-4")
        .doesNotContain("combined");
  }

  @Test
  void refusesASegmentThatWasDamagedInTransit() {
    var request =
        RelaySegmentRequest.newBuilder()
            .setNode("node-2")
            .setContent(ByteString.copyFromUtf8("damaged"))
            .build();
    assertThatThrownBy(() -> nodes.get("node-1").combiner.storeSegment(request))
        .hasMessageContaining("damaged in transit");
  }

  @Test
  void nodeWithoutASegmentTellsItsUploader() {
    waitForOneObjectOf("node-1");

    nodes.get("node-3").router.leaveUploader();

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> nodes.get("node-1").departedSenders.contains("node-3"));
  }

  @Test
  void uploaderWaitsOnlyForSendersThatHaveNotLeft() {
    SegmentCombiner combiner = nodes.get("node-1").combiner;
    var _ = combiner.storeSegment(createRelay("node-2", 1, 1));
    var _ = combiner.storeSegment(createRelay("node-3", 1, 1));
    long timeoutCount = AgentCounters.INCOMPLETE_BATCHES.getLongValue();

    var _ = combiner.storeSegment(createRelay("node-2", 1, 2));
    assertThat(AgentCounters.INCOMPLETE_BATCHES.getLongValue()).isEqualTo(timeoutCount + 1);

    combiner.removeSender("node-3");
    var _ = combiner.storeSegment(createRelay("node-2", 1, 3));
    assertThat(AgentCounters.INCOMPLETE_BATCHES.getLongValue()).isEqualTo(timeoutCount + 1);
  }

  /** An old PUT is not repeated, so a test that the scheduler delays tries again. */
  @Test
  void nextObjectHoldsTheSegmentsOfASlowPut() throws Exception {
    Node node = nodes.get("node-1");
    while (tick < 20) {
      var _ = node.combiner.storeSegment(createRelay("node-2", 1, ++tick));
    }
    String slowName;
    String nextName;
    do {
      var blockedName = new CompletableFuture<String>();
      var release = new CountDownLatch(1);
      node.putListener =
          name -> {
            blockedName.complete(name);
            if (blockedName.join().equals(name)) {
              Uninterruptibles.awaitUninterruptibly(release);
            }
          };
      RelaySegmentRequest slowRelay = createRelay("node-2", 1, ++tick);
      var slowResult = new FutureTask<>(() -> node.combiner.storeSegment(slowRelay));
      Thread.startVirtualThread(slowResult);
      var _ = blockedName.get();
      Thread.sleep(tick * 100 % 900);
      nextName = node.combiner.storeSegment(createRelay("node-2", 1, ++tick));
      release.countDown();
      slowName = slowResult.get();
    } while (!slowName.equals(nextName));

    assertThat(readChanges(layout.getRootDirectory() + slowName))
        .map(Change::commitTs)
        .containsExactly(tick - 1, tick);
  }

  @Test
  void uploaderChecksItsLocationOnlyAfterASenderStartsANewRun() {
    Node node = nodes.get("node-1");
    var _ = node.combiner.storeSegment(createRelay("node-2", 1, 1));
    // This location lacks the checkpoint that the owner now reports.
    node.uploader.getOwnerLocation().recordFeedback(UploadFeedback.getDefaultInstance());
    var _ = node.combiner.storeSegment(createRelay("node-2", 1, 2));

    for (String sender : List.of("node-2", "node-3")) {
      assertThatThrownBy(() -> node.combiner.storeSegment(createRelay(sender, 2, 3)))
          .hasMessageContaining("leads to another location");
    }
  }

  private RelaySegmentRequest createRelay(String sender, long runId, long relayTick) {
    ByteString content = sealChange(new Change(Key.ofUtf8(sender), relayTick, ByteString.EMPTY));
    return RelaySegmentRequest.newBuilder()
        .setNode(sender)
        .setRunId(runId)
        .setTick(relayTick)
        .setContent(content)
        .setChecksum(SegmentCombiner.computeChecksum(content))
        .build();
  }

  private ByteString sealChange(Change change) {
    var writer = new BlockFileWriter(spec.incarnation(), Encryption.NONE);
    writer.addChange(change);
    return ByteString.copyFrom(writer.sealSegment(SegmentFooter.getDefaultInstance()).content());
  }

  private List<Change> readChanges(String name) {
    int sizeBytes = store.getObject(name).orElseThrow().content().length;
    return LogObjects.openSegments(store, name, sizeBytes, Encryption.NONE).stream()
        .flatMap(segment -> segment.readChanges().stream())
        .toList();
  }

  private Keyset restartEncrypted(Path keyDirectory) throws IOException {
    Path keysetFile = keyDirectory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Keyset original = Encryption.load(keysetFile).findKeyset().orElseThrow();
    stopNodes();
    spec =
        new TaskSpec(
            spec.name(),
            spec.incarnation(),
            spec.storageUrl(),
            spec.startTs(),
            spec.ranges(),
            spec.flushInterval(),
            /* retention= */ null,
            keysetFile.toString());
    store = ObjectStores.open(spec.storageUrl());
    for (String name : List.copyOf(nodes.keySet())) {
      nodes.put(name, new Node(name));
    }
    new KeyRecordStore(store, layout).createRecord(original);
    nodes.values().forEach(node -> node.uploader.awaitDestination());
    return original;
  }

  private void retireKey(Keyset original) throws IOException {
    Path rotatedFile =
        Files.copy(original.getFile(), original.getFile().resolveSibling("rotated.json"));
    Keysets.rotateKeyset(rotatedFile);
    var records = new KeyRecordStore(store, layout);
    records.addKey(Encryption.load(rotatedFile).findKeyset().orElseThrow());
    records.retireKey(original.getPrimaryKeyId());
  }

  private static void refusePuts(Node node) {
    node.beforePut =
        () -> {
          throw new UnavailableException("503");
        };
  }

  /** A node that the scheduler delays gets its own object, so not every tick has only one. */
  private void waitForOneObjectOf(String uploader) {
    Set<String> names;
    do {
      names = flushNodes();
    } while (names.size() > 1
        || !BackupLayout.findSegmentNode(names.iterator().next()).orElseThrow().equals(uploader));
    assertThat(names).allMatch(BackupLayout::isCombinedName);
  }

  private Set<String> flushNodes() {
    tick++;
    return nodes.values().stream()
        .gather(Gatherers.mapConcurrent(NODE_COUNT, this::storeAndCheckSegment))
        .collect(Collectors.toSet());
  }

  /** Returns the name of the object, which must hold the segment as soon as the router returns. */
  private String storeAndCheckSegment(Node node) {
    var change = new Change(Key.ofUtf8(node.name), tick, ByteString.EMPTY);
    ByteString content = sealChange(change);
    String directName = layout.getSegmentName(Instant.EPOCH, node.name, 1, tick);
    String name =
        layout.getRootDirectory()
            + node.router.storeSegment(
                new SegmentRouter.Upload(
                    directName, content, 1, tick, tick, Uploader.Mode.LOW_LATENCY));
    assertThat(store.containsObject(name)).as("%s is in storage", name).isTrue();
    assertThat(readChanges(name)).contains(change);
    return name;
  }

  private List<Member> listMembers() {
    return nodes.keySet().stream()
        .map(name -> new Member(name, MemberRole.NODE, "", Map.of()))
        .toList();
  }
}
