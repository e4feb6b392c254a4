package io.tidemark.node.kv;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.client.LockResolver;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;

/**
 * Does for a client before release 0.6.0 what a later one does itself: it makes the primary's group
 * depend on the entries that lock and commit the other keys. The client gets its answer afterward,
 * so the dependency precedes its commit or its forget_transaction. Thread-safe.
 */
final class PositionForwarder {
  private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(2);

  private final LockResolver resolver;

  PositionForwarder(LockResolver resolver) {
    this.resolver = resolver;
  }

  /** Adds the {@code result} of a write in {@code group} to {@code session}. Never blocks. */
  void answerWrite(HostedGroup group, KvOperation operation, KvResult result, KvSession session) {
    if (operation.getNamesPosition()
        || !result.hasPosition()
        || !hasRemotePrimary(group, operation)) {
      session.addResult(result);
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            forwardPosition(operation, result.getPosition());
            session.addResult(result);
          } catch (RuntimeException e) {
            session.addResults(KvErrors.createResults(List.of(operation), e));
          }
          session.flushResults();
        });
  }

  private static boolean hasRemotePrimary(HostedGroup group, KvOperation operation) {
    if (operation.hasPrewrite()) {
      return !group
          .getAppliedRegions()
          .containsKey(Key.of(operation.getPrewrite().getPrimaryKey()));
    }
    // Only the transaction's own client names keys, and only it forgets the transaction.
    ResolveLocksRequest resolution = operation.getResolveLocks();
    TransactionStatus status = resolution.getStatus();
    return resolution.getKeysCount() > 0
        && status.getState() == TransactionStatus.State.COMMITTED
        && status.hasPosition()
        && status.getPosition().getGroup() != operation.getGroup();
  }

  private void forwardPosition(KvOperation operation, LogPosition position) {
    var deadline = Deadlines.createDeadline(FORWARD_TIMEOUT);
    if (operation.hasPrewrite()) {
      resolver.recordDependency(
          Key.of(operation.getPrewrite().getPrimaryKey()), position, deadline);
    } else {
      var primaryGroup =
          new GroupId(operation.getResolveLocks().getStatus().getPosition().getGroup());
      resolver.recordDependency(primaryGroup, position, deadline);
    }
  }
}
