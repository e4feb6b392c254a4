package io.tidemark.agent.upload;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.tidemark.agent.metrics.AgentCounters;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.LeaveUploaderRequest;
import io.tidemark.api.proto.RelaySegmentRequest;
import io.tidemark.api.proto.RelaySegmentResponse;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.storage.RequestHedger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets one node's segments into storage. It tries its upload group's uploader, then a second
 * uploader, then a direct upload, and starts the next route when the previous one fails or is slow.
 * Every route carries the identical bytes, so it does not matter how many of them store a copy.
 * Thread-safe.
 */
public final class SegmentRouter {
  private static final Logger logger = LoggerFactory.getLogger(SegmentRouter.class);
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration UPLOAD_GROUP_LIFETIME = Duration.ofSeconds(1);
  private static final int MAX_UPLOADER_COUNT = 2;

  /** A larger segment is worth its own PUT, and is relayed only if that fails. */
  private static final int MAX_COMBINED_SEGMENT_BYTES = 4 << 20;

  /**
   * An uploader hedges a slow PUT itself, with one request for the whole upload group, so this
   * waits longer.
   */
  private static final int HEDGE_DELAY_FACTOR = 2;

  /**
   * A sealed segment.
   *
   * @param directName its object name in a direct upload
   * @param closedTs the largest closed timestamp of its run so far
   * @param tick the number of flush intervals from the Unix epoch to the start of its flush
   */
  public record Upload(
      String directName,
      ByteString content,
      long runId,
      long closedTs,
      long tick,
      Uploader.Mode mode) {}

  /** A way into storage: through {@code relay}, or direct if that is null. */
  private record Route(@Nullable Member relay) {}

  private record Attempt(Route route, Future<String> result) {}

  private final String node;
  private final BackupConfig config;
  private final RelayPeers peers;
  private final Uploader uploader;
  private final SegmentCombiner localCombiner;
  private final RequestHedger latencies = new RequestHedger();
  private final UploaderHealth health = new UploaderHealth();
  private List<Member> knownNodes = List.of();
  private List<Member> knownUploadGroup = List.of();

  /** The uploader that waits for this node's next segment. */
  private final AtomicReference<Optional<Member>> currentUploader =
      new AtomicReference<>(Optional.empty());

  /** Listing the nodes takes time in proportion to the cluster, so not every flush does it. */
  private final Supplier<List<Member>> uploadGroup =
      Suppliers.memoizeWithExpiration(this::findUploadGroup, UPLOAD_GROUP_LIFETIME);

  public SegmentRouter(
      String node,
      BackupConfig config,
      RelayPeers peers,
      Uploader uploader,
      SegmentCombiner localCombiner) {
    this.node = node;
    this.config = config;
    this.peers = peers;
    this.uploader = uploader;
    this.localCombiner = localCombiner;
  }

  /** Returns whether this node shares objects with others, whose flushes must then coincide. */
  public boolean isCombining() {
    return !uploadGroup.get().isEmpty();
  }

  /**
   * Blocks until an object in storage holds the segment, and returns its relative name. Throws if
   * its key has been retired; a new run then seals its records again.
   */
  public String storeSegment(Upload upload) {
    return uploader.retryUntilSuccess(() -> raceRoutes(upload));
  }

  /** Tells the uploader that this node has no segment for the current tick. Never blocks. */
  public void leaveUploader() {
    switchUploader(Optional.empty());
  }

  private void switchUploader(Optional<Member> next) {
    Optional<Member> previous = currentUploader.getAndSet(next);
    if (previous.isEmpty() || previous.equals(next)) {
      return;
    }
    if (previous.get().name().equals(node)) {
      localCombiner.removeSender(node);
    } else {
      var _ =
          AgentGrpc.newFutureStub(peers.channels().apply(previous.get()))
              .withDeadlineAfter(RELAY_TIMEOUT)
              .leaveUploader(
                  LeaveUploaderRequest.newBuilder()
                      .setIncarnation(uploader.getLayout().incarnation().value())
                      .setNode(node)
                      .build());
    }
  }

  private String raceRoutes(Upload upload) throws InterruptedException {
    boolean prefersDirect =
        upload.mode() == Uploader.Mode.BULK || upload.content().size() > MAX_COMBINED_SEGMENT_BYTES;
    List<Route> routes = new ArrayList<>(selectRelays());
    routes.add(prefersDirect ? 0 : routes.size(), new Route(null));
    switchUploader(Optional.ofNullable(routes.getFirst().relay()));
    long hedgeDelayMillis =
        config.hedgedUploads() && !prefersDirect
            ? HEDGE_DELAY_FACTOR * latencies.getDelayMillis()
            : Long.MAX_VALUE;
    var stopwatch = Stopwatch.createStarted();
    // A slower attempt is left to finish or time out: interrupting a PUT discards its connection.
    var results = new ExecutorCompletionService<String>(Thread::startVirtualThread);
    List<Attempt> attempts = new ArrayList<>();
    for (int failedCount = 0; failedCount < routes.size(); ) {
      if (attempts.size() < routes.size()) {
        Route route = routes.get(attempts.size());
        attempts.add(new Attempt(route, results.submit(() -> sendSegment(route, upload))));
      }
      Future<String> result =
          attempts.size() < routes.size()
              ? results.poll(hedgeDelayMillis, TimeUnit.MILLISECONDS)
              : results.take();
      if (result == null) {
        AgentCounters.HEDGED_RELAYS.inc();
      } else if (result.state() == Future.State.SUCCESS) {
        if (!prefersDirect) {
          latencies.recordLatency(stopwatch.elapsed());
        }
        recordWinner(attempts);
        return result.resultNow();
      } else if (result.exceptionNow() instanceof RetiredKeyException retired) {
        throw retired;
      } else {
        failedCount++;
      }
    }
    // Throws the error of the direct upload, which describes this node's own access to storage.
    return Futures.awaitResult((prefersDirect ? attempts.getFirst() : attempts.getLast()).result());
  }

  private String sendSegment(Route route, Upload upload) {
    Member relay = route.relay();
    if (relay == null || relay.name().equals(node)) {
      uploader.checkObjectKey(upload.directName(), upload.content());
    }
    if (relay == null) {
      uploader.attemptUpload(upload.directName(), upload.content().toByteArray(), upload.mode());
      return uploader.getLayout().toRelativeName(upload.directName());
    }
    var request =
        RelaySegmentRequest.newBuilder()
            .setIncarnation(uploader.getLayout().incarnation().value())
            .setNode(node)
            .setRunId(upload.runId())
            .setClosedTs(upload.closedTs())
            .setTick(upload.tick())
            .setAcceptsRefusal(true)
            .setContent(upload.content())
            .setChecksum(SegmentCombiner.computeChecksum(upload.content()))
            .build();
    AgentCounters.RELAYED_BYTES.inc(upload.content().size());
    if (relay.name().equals(node)) {
      return localCombiner.storeSegment(request);
    }
    RelaySegmentResponse response =
        RpcErrors.call(
            () ->
                AgentGrpc.newBlockingStub(peers.channels().apply(relay))
                    .withDeadlineAfter(RELAY_TIMEOUT)
                    .relaySegment(request));
    if (response.getRetiredKeyIdsCount() > 0) {
      uploader.recordRetiredKeys(response.getRetiredKeyIdsList());
    }
    if (response.getObjectName().isEmpty()) {
      throw new RetiredKeyException(upload.directName());
    }
    return response.getObjectName();
  }

  /**
   * Only a later route's success counts against an uploader, so a storage outage changes nothing.
   */
  private synchronized void recordWinner(List<Attempt> attempts) {
    long nowNanos = System.nanoTime();
    for (Attempt attempt : attempts) {
      Member relay = attempt.route().relay();
      if (attempt.result().state() == Future.State.SUCCESS) {
        if (relay != null) {
          health.recordSuccess(relay.name());
        }
        return;
      }
      if (relay != null) {
        boolean hasFailed = attempt.result().state() == Future.State.FAILED;
        health.recordLoss(relay.name(), hasFailed, nowNanos);
        if (health.isAvoided(relay.name(), nowNanos)) {
          logger.info(
              "Avoiding uploader {} for task {}: {}",
              relay.name(),
              uploader.getLayout().task(),
              hasFailed ? attempt.result().exceptionNow().getMessage() : "it is slow");
        }
      }
    }
  }

  private synchronized List<Route> selectRelays() {
    long nowNanos = System.nanoTime();
    return uploadGroup.get().stream()
        .filter(member -> !health.isAvoided(member.name(), nowNanos))
        .limit(MAX_UPLOADER_COUNT)
        .map(Route::new)
        .toList();
  }

  /** Returns this node's upload group, or an empty list if it uploads alone. */
  private List<Member> findUploadGroup() {
    if (!config.combinedUploads()) {
      return List.of();
    }
    List<Member> nodes = peers.nodes().get();
    if (!nodes.equals(knownNodes)) {
      knownNodes = nodes;
      knownUploadGroup = UploadGroups.findUploadGroup(node, nodes);
    }
    return knownUploadGroup.size() > 1 ? knownUploadGroup : List.of();
  }
}
