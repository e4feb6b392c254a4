package io.tidemark.node.move;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.BeginMove;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.ingest.FileStager;
import io.tidemark.runtime.concurrent.Futures;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and resumes the moves out of the groups that this node leads. Each move runs on its own
 * thread, so it does not end with the request that began it. Thread-safe.
 */
public final class RegionMover implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RegionMover.class);

  /** A smaller region is released without a pre-copy, because it fits into the installing page. */
  private static final long PRECOPY_THRESHOLD_BYTES = MoveDriver.PAGE_BYTES / 2;

  /** Each running move holds one page in memory. */
  private static final int MAX_RUNNING_MOVES = 32;

  /** Bounds the CPU that builds files. Other large moves wait, and their regions still serve. */
  private static final int MAX_FILE_MOVES_PER_GROUP = 3;

  private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(10);

  private record MoveId(GroupId source, long sequence) {}

  private final MoveTargetClient targetClient;
  private final FileStager stager;
  private final LongSupplier timestampSource;
  private final long fileMoveBytes;
  private final Map<GroupId, Semaphore> fileMovePermits = new ConcurrentHashMap<>();
  private final Map<MoveId, CompletableFuture<Void>> runningMoves = new ConcurrentHashMap<>();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("move-", 0).factory());

  public RegionMover(
      MoveTargetClient targetClient,
      FileStager stager,
      LongSupplier timestampSource,
      long fileMoveBytes) {
    this.fileMoveBytes = fileMoveBytes;
    this.targetClient = targetClient;
    this.stager = stager;
    this.timestampSource = timestampSource;
  }

  /**
   * Moves the region that contains {@code key} to {@code target}, and returns its range.
   *
   * @throws UnavailableException if the move has not completed; it may still do so
   */
  public KeyRange moveRegion(HostedGroup source, Key key, GroupId target) {
    try {
      return beginAndAwaitMove(source, key, target);
    } catch (RuntimeException e) {
      // The RPC server outlives this object and timestampSource. Callers retry elsewhere.
      throw executor.isShutdown() ? new UnavailableException("the node is stopping", e) : e;
    }
  }

  private KeyRange beginAndAwaitMove(HostedGroup source, Key key, GroupId target) {
    KeyRange range = source.getRegionRange(key);
    if (runningMoves.size() >= MAX_RUNNING_MOVES) {
      throw new UnavailableException(
          "the node is at its limit of %d running moves".formatted(MAX_RUNNING_MOVES));
    }
    // A region that is released toward an unavailable group stays unavailable until that recovers.
    targetClient.checkReachable(target);
    var begin = BeginMove.newBuilder().setKey(key.toByteString()).setTargetGroup(target.value());
    if (source.getStore().estimateBytes(range) < Math.min(PRECOPY_THRESHOLD_BYTES, fileMoveBytes)) {
      begin.setReleaseTs(timestampSource.getAsLong());
    }
    begin.setMinSequence(begin.hasReleaseTs() ? begin.getReleaseTs() : timestampSource.getAsLong());
    OutgoingMove move =
        source
            .executeCommand(Command.newBuilder().setBeginMove(begin), ProposalPriority.PACED)
            .getMove();
    try {
      Futures.awaitResult(startDriver(source, move), MOVE_TIMEOUT, "the move of region " + range);
    } catch (TidemarkException e) {
      // The subclasses of the failure would tell the caller that nothing has happened.
      throw new UnavailableException(
          "the move of region %s to group %s has not completed: %s"
              .formatted(range, target, e.getMessage()),
          e);
    }
    return KeyRange.fromMessage(move.getRegion().getRange());
  }

  /** Continues the moves that an earlier leader or a failed attempt left. Never blocks. */
  public void resumeMoves(HostedGroup source) {
    source.getStore().listOutgoingMoves().forEach(move -> startDriver(source, move));
  }

  /** Interrupts the running moves. The next leader of each source group resumes them. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  /** Returns a future that completes when the target serves the region. */
  private CompletableFuture<Void> startDriver(HostedGroup source, OutgoingMove move) {
    return runningMoves.computeIfAbsent(
        new MoveId(source.getId(), move.getSequence()),
        id -> {
          var installation = new CompletableFuture<Void>();
          executor.execute(() -> runDriver(id, source, move, installation));
          return installation;
        });
  }

  private void runDriver(
      MoveId id, HostedGroup source, OutgoingMove move, CompletableFuture<Void> installation) {
    Semaphore permits =
        fileMovePermits.computeIfAbsent(
            source.getId(), _ -> new Semaphore(MAX_FILE_MOVES_PER_GROUP, /* fair= */ true));
    try {
      new MoveDriver(source, targetClient, stager, timestampSource, permits, fileMoveBytes)
          .completeMove(move, () -> installation.complete(null));
    } catch (RuntimeException e) {
      if (source.isLeader()) {
        logger
            .atWarn()
            .setCause(e instanceof TidemarkException ? null : e)
            .log("{} to group {} failed: {}", id, move.getTargetGroup(), e.getMessage());
      }
      installation.completeExceptionally(e);
    } finally {
      runningMoves.remove(id);
    }
  }
}
