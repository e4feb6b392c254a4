package io.tidemark.backupadapter.standby;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.restore.standby.SuccessorWatch;
import java.util.Optional;

/** Refuses a node's new locks until it has looked for a successor, and where it has found one. */
public record SuccessorGate(SuccessorWatch watch) {
  /** Does no I/O. */
  public Optional<KvError> checkPrewrite(PrewriteRequest prewrite) {
    if (!watch.hasFinishedFirstCheck()) {
      return createError(KvError.Code.OVERLOADED, "the node is looking for a successor");
    }
    for (StandbyStore.Fence fence : watch.getFences()) {
      for (Mutation mutation : prewrite.getMutationsList()) {
        Key key = Key.of(mutation.getKey());
        if (fence.ranges().contains(key)) {
          return createError(
              KvError.Code.RESTORING, "key '%s' is read-only: %s".formatted(key, fence.reason()));
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<KvError> createError(KvError.Code code, String message) {
    return Optional.of(KvError.newBuilder().setCode(code).setMessage(message).build());
  }
}
