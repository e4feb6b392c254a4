package io.tidemark.store.move;

import com.google.common.collect.AbstractIterator;
import io.tidemark.store.proto.Command;
import io.tidemark.store.proto.MovePage;
import io.tidemark.store.proto.MovePosition;
import io.tidemark.store.proto.MoveStage;
import io.tidemark.store.proto.OutgoingMove;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads, one page at a time, the commands that the target needs in one phase of a move. */
public final class MoveCommandIterator extends AbstractIterator<Command> {
  private final Function<MovePosition, MovePage> pageReader;
  private final MoveStage endStage;
  private MovePosition position;

  /** Covers the pre-copy if {@code move} is not released, and otherwise everything after it. */
  public MoveCommandIterator(OutgoingMove move, Function<MovePosition, MovePage> pageReader) {
    this.pageReader = pageReader;
    boolean isPrecopied = move.hasHandoff() && move.hasPrecopyOffset();
    MoveStage startStage = isPrecopied ? MoveStage.RECENT_CHANGES : MoveStage.LATEST_VERSIONS;
    position = MovePosition.newBuilder().setStage(startStage).build();
    endStage = move.hasHandoff() ? MoveStage.COMPLETE : MoveStage.RECENT_CHANGES;
  }

  @Override
  protected @Nullable Command computeNext() {
    if (position.getStage() == endStage) {
      return endOfData();
    }
    MovePage page = pageReader.apply(position);
    position = page.getEnd();
    return Command.newBuilder().setImportMovePage(page).build();
  }
}
