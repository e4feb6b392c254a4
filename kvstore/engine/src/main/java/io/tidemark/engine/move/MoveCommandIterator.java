package io.tidemark.engine.move;

import com.google.common.collect.AbstractIterator;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.MoveStage;
import io.tidemark.engine.proto.OutgoingMove;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads, one page at a time, the commands that the target needs in one phase of a move. The
 * pre-copy goes on through the changelog until it has caught up, which leaves little to copy while
 * the region is unavailable.
 */
public final class MoveCommandIterator extends AbstractIterator<Command> {
  private static final int MIN_CATCH_UP_PAGES = 16;

  private final Function<MovePosition, MovePage> pageReader;
  private final boolean isReleased;
  private MovePosition position;
  private boolean isFinished;

  /** Grows with the size of the region, and ends a pre-copy that the writers outpace. */
  private int remainingCatchUpPages = MIN_CATCH_UP_PAGES;

  /** Covers the pre-copy if {@code move} is not released, and otherwise everything after it. */
  public MoveCommandIterator(
      OutgoingMove move, MovePosition start, Function<MovePosition, MovePage> pageReader) {
    this.pageReader = pageReader;
    isReleased = move.hasHandoff();
    position = start;
  }

  /** Returns where the current phase of {@code move} starts if the target's progress is unknown. */
  public static MovePosition getPhaseStart(OutgoingMove move) {
    boolean isPrecopied = move.hasHandoff() && move.hasPrecopyOffset();
    return MovePosition.newBuilder()
        .setStage(isPrecopied ? MoveStage.RECENT_CHANGES : MoveStage.LATEST_VERSIONS)
        .build();
  }

  @Override
  protected @Nullable Command computeNext() {
    if (isFinished) {
      return endOfData();
    }
    MovePage page = pageReader.apply(position);
    position = page.getEnd();
    remainingCatchUpPages += position.getStage() == MoveStage.RECENT_CHANGES ? -1 : 1;
    isFinished =
        isReleased
            ? position.getStage() == MoveStage.COMPLETE
            : remainingCatchUpPages == 0
                || position.equals(Position.ofChange(page.getReadOffset()).toMessage());
    return Command.newBuilder().setImportMovePage(page).build();
  }
}
