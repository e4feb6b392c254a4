package io.tidemark.node.move;

import com.google.protobuf.ByteString;
import io.prometheus.metrics.core.datapoints.Timer;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.move.MoveCommandIterator;
import io.tidemark.engine.move.PageLimits;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.ReleaseRegion;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.ingest.FileStager;
import io.tidemark.runtime.LatencyHistograms;
import io.tidemark.runtime.concurrent.Deadlines;
import java.util.Iterator;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Takes one move from its recorded state to its end: pre-copy, release, install, cleanup.
 *
 * <p>Every step is idempotent, so a new leader starts again from the state in the source group, and
 * a deposed leader's driver does no harm. A move can be aborted until the release. After it, no
 * group serves the region, and the move can only be completed.
 */
final class MoveDriver {
  static final int PAGE_BYTES = 512 << 10;

  /** Commits wait behind a file in the Raft log. Compressed, it is about half as large. */
  private static final int INLINE_FILE_BYTES = 4 << 20;

  /**
   * The rows of a file and the file itself are on the heap, for up to three moves of each group.
   */
  private static final int STAGED_FILE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, INLINE_FILE_BYTES, 64 << 20);

  private static final Counter MOVES =
      Counter.builder()
          .name("tidemark_node_moves_total")
          .help("Outgoing region moves that this node has ended.")
          .labelNames("outcome")
          .register();
  private static final Histogram HANDOFF_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_move_handoff_seconds")
          .help("Time to install a released region in its target group.")
          .register();

  private final HostedGroup source;
  private final MoveTargetClient targetClient;
  private final FileStager stager;
  private final LongSupplier timestampSource;
  private final Semaphore fileMovePermits;
  private final long fileMoveBytes;

  /**
   * A move holds one of {@code fileMovePermits} while it sends files. A region below {@code
   * fileMoveBytes} travels as rows, which share the syncs and the table files of commits.
   */
  MoveDriver(
      HostedGroup source,
      MoveTargetClient targetClient,
      FileStager stager,
      LongSupplier timestampSource,
      Semaphore fileMovePermits,
      long fileMoveBytes) {
    this.fileMoveBytes = fileMoveBytes;
    this.fileMovePermits = fileMovePermits;
    this.source = source;
    this.stager = stager;
    this.targetClient = targetClient;
    this.timestampSource = timestampSource;
  }

  /**
   * Runs {@code installListener} once the target serves the region, and returns once the source has
   * erased its copy.
   */
  void completeMove(OutgoingMove move, Runnable installListener) {
    if (move.hasHandoff()) {
      resumeInstall(move);
    } else {
      precopyAndInstall(move);
    }
    installListener.run();
    source.executeCommand(
        Command.newBuilder().setFinishMove(move.getSequence()), ProposalPriority.DEFERRED);
    MOVES.labelValues("completed").inc();
  }

  /** A target that is reachable and still fails may have lost the pre-copy in an override. */
  private void resumeInstall(OutgoingMove move) {
    try {
      installRegion(move, MoveCommandIterator.getPhaseStart(move));
    } catch (UnavailableException e) {
      if (!move.hasPrecopyOffset()) {
        throw e;
      }
      targetClient.checkReachable(new GroupId(move.getTargetGroup()));
      installRegion(move, MovePosition.getDefaultInstance());
    }
  }

  private void installRegion(OutgoingMove move, MovePosition start) {
    Timer handoffTimer = HANDOFF_SECONDS.startTimer();
    sendPages(move, start, PageLimits.ofRows(PAGE_BYTES));
    handoffTimer.observeDuration();
  }

  private void precopyAndInstall(OutgoingMove move) {
    ReleaseRegion.Builder release = ReleaseRegion.newBuilder().setSequence(move.getSequence());
    MovePosition copiedPosition;
    try {
      copiedPosition = precopyRegion(move);
      release.setReleaseTs(timestampSource.getAsLong());
    } catch (TidemarkException e) {
      source.executeCommand(
          Command.newBuilder().setAbortMove(move.getSequence()), ProposalPriority.PACED);
      MOVES.labelValues("aborted").inc();
      throw e;
    }
    OutgoingMove released =
        source
            .executeCommand(
                Command.newBuilder().setReleaseRegion(release), ProposalPriority.IMMEDIATE)
            .getMove();
    installRegion(released, copiedPosition);
  }

  private MovePosition precopyRegion(OutgoingMove move) {
    MovePosition start = MoveCommandIterator.getPhaseStart(move);
    KeyRange range = KeyRange.fromMessage(move.getRegion().getRange());
    if (source.getStore().estimateBytes(range) < fileMoveBytes) {
      return sendPages(move, start, PageLimits.ofRows(PAGE_BYTES));
    }
    try {
      fileMovePermits.acquire();
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
    try {
      int rowBytes = (int) Math.min(PAGE_BYTES, fileMoveBytes / 4);
      // A threshold of a few KiB, as in fault tests, also gives a small region several files.
      int fileBytes =
          rowBytes < PAGE_BYTES
              ? Math.min(INLINE_FILE_BYTES, rowBytes * 32)
              : (stager.isEnabled() ? STAGED_FILE_BYTES : INLINE_FILE_BYTES);
      return sendPages(move, start, new PageLimits(rowBytes, fileBytes));
    } finally {
      fileMovePermits.release();
    }
  }

  /** Returns the position that the target has reached. */
  private MovePosition sendPages(OutgoingMove move, MovePosition start, PageLimits limits) {
    var target = new GroupId(move.getTargetGroup());
    MovePosition position = start;
    Iterator<Command> commands = source.getStore().readMoveCommands(move, start, limits);
    while (commands.hasNext()) {
      MovePage page = commands.next().getImportMovePage();
      ByteString file = page.getFile();
      if (!file.isEmpty() && stager.isEnabled()) {
        stager.stageFile(
            target,
            file.newInput(),
            file.size(),
            location -> targetClient.importStagedPage(target, page, location));
      } else {
        targetClient.importPage(target, page);
      }
      position = page.getEnd();
    }
    return position;
  }
}
