package io.tidemark.engine.move;

import com.google.common.primitives.Longs;
import io.tidemark.api.Key;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.MoveStage;

/** The position of a row in the data of a move. */
record Position(MoveStage stage, Key key) {
  /** Returns the position of the changelog record at {@code offset}. */
  static Position ofChange(long offset) {
    return new Position(MoveStage.RECENT_CHANGES, Key.wrap(Longs.toByteArray(offset)));
  }

  static Position fromMessage(MovePosition message) {
    return new Position(message.getStage(), Key.of(message.getKey()));
  }

  MovePosition toMessage() {
    return MovePosition.newBuilder().setStage(stage).setKey(key.toByteString()).build();
  }

  /** Returns whether the stage copies a table of versions, which a file can hold. */
  boolean isInVersions() {
    return stage == MoveStage.LATEST_VERSIONS || stage == MoveStage.OLD_VERSIONS;
  }

  boolean isBefore(Position other) {
    return stage == other.stage
        ? key.compareTo(other.key) < 0
        : stage.getNumber() < other.stage.getNumber();
  }
}
