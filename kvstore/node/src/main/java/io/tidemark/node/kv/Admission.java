package io.tidemark.node.kv;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.transaction.LockUsage;
import io.tidemark.node.batch.ConcurrencyLimit;
import java.util.List;
import java.util.Optional;

/**
 * Refuses operations before they cost a Raft entry on three replicas. A refusal has no effect and
 * the client retries it, so it may rest on stale state; the state machine decides everything else.
 */
final class Admission {
  /** A read usually begins a transaction, so refusing it wastes no work and prolongs no lock. */
  private static final double READ_LIMIT_FACTOR = 1;

  /** The transaction of a prewrite may already hold locks in other groups. */
  private static final double PREWRITE_LIMIT_FACTOR = 2;

  /** A hot key's whole queue waits for an urgent operation, but any client can set that flag. */
  private static final double URGENT_LIMIT_FACTOR = 3;

  private static final KvError OVERLOADED =
      KvError.newBuilder()
          .setCode(KvError.Code.OVERLOADED)
          .setMessage("the group is at its limit of operations in progress")
          .build();

  private Admission() {}

  /**
   * Counts {@code operation} toward the group's concurrency limit, or returns why it cannot run.
   *
   * @param lockBudgetBytes how much heap the group's locks may take
   */
  static Optional<KvError> admitOperation(
      KvOperation operation,
      RegionSet regions,
      LockUsage locks,
      long lockBudgetBytes,
      ConcurrencyLimit limit) {
    return checkRoute(operation, regions)
        .or(() -> checkCapacity(operation, locks, lockBudgetBytes, limit));
  }

  /** Returns the error for an operation whose key is in another group. */
  static Optional<KvError> checkRoute(KvOperation operation, RegionSet regions) {
    for (ByteString bytes : listRoutedKeys(operation)) {
      Key key = Key.of(bytes);
      if (key.size() <= Limits.MAX_KEY_BYTES && !regions.containsKey(key)) {
        return Optional.of(
            KvError.newBuilder()
                .setCode(KvError.Code.WRONG_GROUP)
                .setKey(bytes)
                .setMessage("key '" + key + "' is not in this group")
                .build());
      }
    }
    return Optional.empty();
  }

  private static Optional<KvError> checkCapacity(
      KvOperation operation, LockUsage locks, long lockBudgetBytes, ConcurrencyLimit limit) {
    if (operation.hasPrewrite() && locks.heapBytes() >= lockBudgetBytes) {
      return Optional.of(
          KvError.newBuilder()
              .setCode(locks.chooseRefusalCode(operation.getPrewrite().getStartTs()))
              .setMessage("the group's locks fill their share of the node's heap (-Xmx)")
              .build());
    }
    return limit.tryStartOperation(getLimitFactor(operation))
        ? Optional.empty()
        : Optional.of(OVERLOADED);
  }

  private static double getLimitFactor(KvOperation operation) {
    if (!GroupStateMachine.isRead(operation) && !operation.hasPrewrite()) {
      // It ends a transaction or pushes its locks, which the checkpoint waits for.
      return Double.POSITIVE_INFINITY;
    }
    if (operation.getIsUrgent()) {
      return URGENT_LIMIT_FACTOR;
    }
    return operation.hasPrewrite() ? PREWRITE_LIMIT_FACTOR : READ_LIMIT_FACTOR;
  }

  /** Returns keys that the group must hold, for the operations that make up most of the load. */
  private static List<ByteString> listRoutedKeys(KvOperation operation) {
    return switch (operation.getRequestCase()) {
      case GET -> List.of(operation.getGet().getKey());
      case PREWRITE ->
          Lists.transform(operation.getPrewrite().getMutationsList(), Mutation::getKey);
      case COMMIT -> List.of(operation.getCommit().getPrimaryKey());
      case RESOLVE_LOCKS -> operation.getResolveLocks().getKeysList();
      case RECORD_DEPENDENCY ->
          operation.getRecordDependency().getPrimaryKey().isEmpty()
              ? List.of()
              : List.of(operation.getRecordDependency().getPrimaryKey());
      case RESERVE_KEY ->
          operation.getReserveKey().hasKey()
              ? List.of(operation.getReserveKey().getKey())
              : List.of();
      default -> List.of();
    };
  }
}
