package io.tidemark.restore.driver;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.proto.FinishSortRequest;
import io.tidemark.restore.proto.FinishSortResponse;
import io.tidemark.restore.proto.GetCpuTimeRequest;
import io.tidemark.restore.proto.GetCpuTimeResponse;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.OpenSessionRequest;
import io.tidemark.restore.proto.OpenSessionResponse;
import io.tidemark.restore.proto.RestoreWorkerGrpc;
import io.tidemark.restore.proto.ScanFilesRequest;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.rpc.RpcServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Workers that keep file names in place of records, and die at chosen calls. */
@Timeout(180)
class WorkerPoolTest {
  private static final int FILE_COUNT = 12;
  private static final List<Slice> SLICES =
      IntStream.range(0, 12)
          .mapToObj(
              index -> new Route(KeyRange.ofUtf8("k" + index, "l"), new GroupId(1 + index % 4)))
          .map(route -> new Slice(List.of(route), route.group(), 1))
          .toList();

  private final Map<String, FakeWorker> workers = new HashMap<>();
  private final List<NodeAddress> addresses = new ArrayList<>();
  private final List<RpcServer> servers = new ArrayList<>();
  private final ChannelPool channels =
      new ChannelPool(ClusterConfig.create("test", List.of(), List.of(), List.of()));

  /** By the number of the call, over all workers, at which it dies. */
  private final Map<Integer, String> victimsByCall = new HashMap<>();

  private final Multiset<String> fileReads = HashMultiset.create();
  private int callCount;
  private boolean isRepeatedReadDamaged;
  private int remainingLoadFailures;

  @BeforeEach
  void startWorkers() {
    for (int number = 1; number <= 4; number++) {
      String name = "node-" + number;
      RpcServer server = RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", name));
      var worker = new FakeWorker();
      server.addService(worker, Role.ADMIN);
      servers.add(server);
      workers.put(name, worker);
      addresses.add(
          NodeAddress.newBuilder()
              .setName(name)
              .setAddress("127.0.0.1:" + server.getPort())
              .build());
    }
  }

  @AfterEach
  void stopWorkers() {
    channels.close();
    servers.forEach(RpcServer::close);
  }

  @Test
  void everySliceSeesEveryFileWheneverTwoWorkersDie() {
    for (int seed = 0; seed < 150; seed++) {
      var random = new Random(seed);
      int firstCall = random.nextInt(28);
      // The second loss often interrupts the recovery from the first.
      planLosses(
          Map.of(
              firstCall,
              "node-" + (1 + random.nextInt(4)),
              firstCall + 1 + random.nextInt(12),
              "node-" + (1 + random.nextInt(4))));

      assertThat(runRestore()).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(SLICES);
    }
  }

  @Test
  void readsOnlyTheFilesOfTheLostWorkerAgain() {
    planLosses(Map.of(FILE_COUNT + workers.size() + 1, "node-2"));

    assertThat(runRestore()).hasSameSizeAs(SLICES);

    synchronized (this) {
      Set<String> lostFiles = Set.copyOf(getWorker("node-2").filesByInput.values());
      assertThat(fileReads.entrySet())
          .hasSize(FILE_COUNT)
          .allMatch(read -> read.getCount() == (lostFiles.contains(read.getElement()) ? 2 : 1));
    }
  }

  @Test
  void repeatsOnlyTheFailedLoadsIfNoWorkerIsLost() {
    remainingLoadFailures = 4;

    assertThat(runRestore()).containsExactlyInAnyOrderElementsOf(SLICES);

    synchronized (this) {
      assertThat(fileReads).hasSize(FILE_COUNT);
      assertThat(-remainingLoadFailures).as("successful loads").isEqualTo(SLICES.size());
    }
  }

  @Test
  void failsIfALoadKeepsFailing() {
    remainingLoadFailures = Integer.MAX_VALUE;

    assertThatThrownBy(this::runRestore)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("a replica is slow");
  }

  @Test
  void failsIfAFileOfTheLostWorkerIsNoLongerIntact() {
    planLosses(Map.of(FILE_COUNT + workers.size() + 1, "node-2"));
    isRepeatedReadDamaged = true;

    assertThatThrownBy(this::runRestore)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("is missing");
  }

  private synchronized void planLosses(Map<Integer, String> losses) {
    callCount = 0;
    fileReads.clear();
    victimsByCall.clear();
    victimsByCall.putAll(losses);
    workers.values().forEach(worker -> worker.isDead = false);
  }

  /** Returns the loaded slices, after checking that each was merged from all files. */
  private Queue<Slice> runRestore() {
    var layout = new BackupLayout(new TaskName("task"), new IncarnationId("incarnation"));
    Queue<Slice> loadedSlices = new ConcurrentLinkedQueue<>();
    try (var pool =
        WorkerPool.open(addresses, channels, new BackupLocation("file:///unused", layout, null))) {
      for (int index = 0; index < FILE_COUNT; index++) {
        var scan = ScanRequest.newBuilder().addRanges(KeyRange.ALL.toMessage());
        scan.addFilesBuilder().setName("file-" + index);
        var _ = pool.scanFiles(scan.build(), index % workers.size(), () -> false);
      }
      var _ = pool.finishSort();
      pool.loadSlices(
          SLICES,
          group -> "node-" + group,
          (_, sender) -> sender.apply(LoadSliceRequest.newBuilder()),
          (slice, response) -> {
            assertThat(response.getStoredBytes()).as("merged files").isEqualTo(FILE_COUNT);
            loadedSlices.add(slice);
          });
    }
    return loadedSlices;
  }

  private FakeWorker getWorker(String name) {
    return requireNonNull(workers.get(name));
  }

  private final class FakeWorker extends RestoreWorkerGrpc.RestoreWorkerImplBase {
    final SetMultimap<Integer, String> filesByInput = HashMultimap.create();
    String sessionId = "";
    int finishedCount;
    boolean isDead;

    @Override
    public void openSession(
        OpenSessionRequest request, StreamObserver<OpenSessionResponse> observer) {
      synchronized (WorkerPoolTest.this) {
        sessionId = request.getSessionId();
        filesByInput.clear();
        finishedCount = 0;
      }
      observer.onNext(
          OpenSessionResponse.newBuilder().setConcurrency(1).setHasNumberedInputs(true).build());
    }

    @Override
    public void scanFiles(ScanFilesRequest request, StreamObserver<ScanResponse> observer) {
      handleCall(
          request.getSessionId(),
          observer,
          () -> {
            if (request.getInputIndex() < finishedCount) {
              throw new TidemarkException("the input of the sort has ended");
            }
            var response = ScanResponse.newBuilder();
            for (ScanInput file : request.getScan().getFilesList()) {
              var result = response.addFilesBuilder().setName(file.getName());
              if (isRepeatedReadDamaged && fileReads.contains(file.getName())) {
                result.setDamage(file.getName() + " is missing");
              } else {
                filesByInput.put(request.getInputIndex(), file.getName());
                fileReads.add(file.getName());
              }
            }
            return response.build();
          });
    }

    @Override
    public void finishSort(FinishSortRequest request, StreamObserver<FinishSortResponse> observer) {
      handleCall(
          request.getSessionId(),
          observer,
          () -> {
            finishedCount = Math.max(finishedCount, request.getInputIndex() + 1);
            return FinishSortResponse.newBuilder().setIsSorted(true).build();
          });
    }

    @Override
    public void loadSlice(LoadSliceRequest request, StreamObserver<LoadSliceResponse> observer) {
      handleCall(
          request.getSessionId(),
          observer,
          () -> {
            if (remainingLoadFailures-- > 0) {
              throw new UnavailableException("a replica is slow");
            }
            Set<String> files = new HashSet<>();
            for (NodeAddress address : request.getWorkersList()) {
              FakeWorker peer = getWorker(address.getName());
              peer.checkAlive();
              IntStream.range(0, peer.finishedCount)
                  .forEach(index -> files.addAll(peer.filesByInput.get(index)));
            }
            return LoadSliceResponse.newBuilder().setStoredBytes(files.size()).build();
          });
    }

    @Override
    public void getCpuTime(GetCpuTimeRequest request, StreamObserver<GetCpuTimeResponse> observer) {
      RpcErrors.sendResponse(
          observer,
          () -> {
            synchronized (WorkerPoolTest.this) {
              checkAlive();
            }
            return GetCpuTimeResponse.getDefaultInstance();
          });
    }

    private <T> void handleCall(
        String callSessionId, StreamObserver<T> observer, Supplier<T> call) {
      RpcErrors.sendResponse(
          observer,
          () -> {
            synchronized (WorkerPoolTest.this) {
              if (!callSessionId.equals(sessionId)) {
                throw new UnavailableException("a canceled call of an earlier session");
              }
              String victim = victimsByCall.get(callCount++);
              if (victim != null) {
                getWorker(victim).isDead = true;
              }
              checkAlive();
              return call.get();
            }
          });
    }

    private void checkAlive() {
      if (isDead) {
        throw new UnavailableException("injected failure");
      }
    }
  }
}
