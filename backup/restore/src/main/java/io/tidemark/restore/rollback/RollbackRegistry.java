package io.tidemark.restore.rollback;

import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The unfinished rollbacks of a cluster, in a document that no server watches. Thread-safe. */
final class RollbackRegistry {
  record Rollbacks(List<PendingRollback> rollbacks) {
    Optional<PendingRollback> findRollback(String id) {
      return rollbacks.stream().filter(rollback -> rollback.id().equals(id)).findFirst();
    }

    Rollbacks withoutRollback(String id) {
      return new Rollbacks(rollbacks.stream().filter(other -> !other.id().equals(id)).toList());
    }

    Rollbacks withRollback(PendingRollback rollback) {
      List<PendingRollback> others = withoutRollback(rollback.id()).rollbacks();
      for (PendingRollback other : others) {
        if (other.ranges().overlaps(rollback.ranges())) {
          throw other.createConflict();
        }
      }
      return new Rollbacks(Stream.concat(others.stream(), Stream.of(rollback)).toList());
    }
  }

  private final Document<Rollbacks> document;

  RollbackRegistry(MetadataClient metadata) {
    document = metadata.openDocument("rollbacks", Rollbacks.class, new Rollbacks(List.of()));
  }

  List<PendingRollback> listRollbacks() {
    return document.readValue().rollbacks();
  }

  Optional<PendingRollback> findRollback(String id) {
    return document.readValue().findRollback(id);
  }

  void addRollback(PendingRollback rollback) {
    document.updateValue(value -> value.withRollback(rollback));
  }

  /** Returns the new record, or empty if another process has removed it. */
  Optional<PendingRollback> updateRollback(String id, UnaryOperator<PendingRollback> transition) {
    return document
        .updateValue(
            value -> value.findRollback(id).map(transition).map(value::withRollback).orElse(value))
        .findRollback(id);
  }

  void removeRollback(String id) {
    document.updateValue(value -> value.withoutRollback(id));
  }
}
