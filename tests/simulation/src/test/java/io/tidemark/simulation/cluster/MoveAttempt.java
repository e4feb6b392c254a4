package io.tidemark.simulation.cluster;

import io.tidemark.api.UnavailableException;
import io.tidemark.engine.move.MoveCommandIterator;
import io.tidemark.engine.move.PageLimits;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.ReleaseRegion;
import io.tidemark.simulation.environment.Environment;
import java.util.Iterator;

/**
 * One attempt of an acting leader to complete a move. It ends at its first failure. Attempts
 * overlap freely, and each cuts the data into pages of its own size.
 */
final class MoveAttempt {
  private final Environment environment;
  private final Cluster cluster;
  private final Replica source;

  MoveAttempt(Environment environment, Cluster cluster, Replica source) {
    this.environment = environment;
    this.cluster = cluster;
    this.source = source;
  }

  void copyPhase(OutgoingMove move) {
    copyPhase(move, MoveCommandIterator.getPhaseStart(move));
  }

  private void copyPhase(OutgoingMove move, MovePosition start) {
    int pageBytes = 32 << environment.drawInt(8);
    var limits =
        pageBytes <= 128
            ? new PageLimits(pageBytes / 4, 2 * pageBytes)
            : PageLimits.ofRows(pageBytes);
    sendPages(move, start, source.getMachine().readMoveCommands(move, start, limits));
  }

  private void sendPages(OutgoingMove move, MovePosition position, Iterator<Command> pages) {
    try {
      if (!pages.hasNext()) {
        endPhase(move, position);
        return;
      }
    } catch (UnavailableException _) {
      return;
    }
    Command page = pages.next();
    if (!page.getImportMovePage().getFile().isEmpty()) {
      environment.incrementCounter("move files");
    }
    cluster.sendCommand(
        cluster.listGroups().get(move.getTargetGroup()),
        page.toBuilder(),
        reply -> {
          if (reply.isPresent()) {
            sendPages(move, page.getImportMovePage().getEnd(), pages);
          } else if (!move.hasHandoff() && environment.drawChance(0.5)) {
            environment.incrementCounter("move aborts");
            cluster.sendCommand(
                source.getGroup(), Command.newBuilder().setAbortMove(move.getSequence()));
          }
        });
  }

  private void endPhase(OutgoingMove move, MovePosition position) {
    if (move.hasHandoff()) {
      environment.incrementCounter("move finishes");
      cluster.sendCommand(
          source.getGroup(), Command.newBuilder().setFinishMove(move.getSequence()));
      return;
    }
    var release =
        ReleaseRegion.newBuilder()
            .setSequence(move.getSequence())
            .setReleaseTs(environment.issueTimestamp());
    cluster.sendCommand(
        source.getGroup(),
        Command.newBuilder().setReleaseRegion(release),
        reply ->
            reply.map(CommandResult::getMove).ifPresent(released -> copyPhase(released, position)));
  }
}
