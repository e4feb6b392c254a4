package io.tidemark.store.move;

import io.tidemark.api.Key;
import io.tidemark.store.proto.MovePosition;
import io.tidemark.store.proto.MoveStage;

/** The position of a row in the data of a move. */
record Position(MoveStage stage, Key key) {
  static Position fromMessage(MovePosition message) {
    return new Position(message.getStage(), Key.of(message.getKey()));
  }

  MovePosition toMessage() {
    return MovePosition.newBuilder().setStage(stage).setKey(key.toByteString()).build();
  }

  boolean isBefore(Position other) {
    return stage == other.stage
        ? key.compareTo(other.key) < 0
        : stage.getNumber() < other.stage.getNumber();
  }
}
