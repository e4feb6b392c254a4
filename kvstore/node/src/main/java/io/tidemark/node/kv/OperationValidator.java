package io.tidemark.node.kv;

import com.google.common.primitives.Longs;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.RollbackRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.placement.metadata.RejoinMarker;
import io.tidemark.protocol.LateCommits;
import io.tidemark.protocol.StatusChecksums;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks what a client states and the state machine cannot verify: that a timestamp is not in the
 * future, and that a status is the primary's. It also checks each {@linkplain LateCommits late
 * commit}. Thread-safe.
 *
 * <p>The operations of a correct client normally pass without a call. Any other operation waits on
 * its own thread for placement or for the primary's group, and is then dispatched or refused.
 */
final class OperationValidator {
  /** Covers the rounding of timestamps to milliseconds, and the lead that placement permits. */
  private static final Duration ESTIMATE_TOLERANCE = Duration.ofMillis(5);

  private static final Duration VALIDATION_TIMEOUT = Duration.ofSeconds(2);

  /** How long a late commit waits for the groups of its prewrites. It covers an election. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private static final int CONCURRENT_CALLS = 64;

  private final HostedGroups groups;
  private final TidemarkClient client;
  private final OperationDispatcher dispatcher;
  private final RejoinMarker rejoinMarker;

  OperationValidator(
      HostedGroups groups,
      TidemarkClient client,
      OperationDispatcher dispatcher,
      RejoinMarker rejoinMarker) {
    this.rejoinMarker = rejoinMarker;
    this.groups = groups;
    this.client = client;
    this.dispatcher = dispatcher;
  }

  /** Starts {@code operations} without blocking. Each one's result goes to {@code session}. */
  void submitOperations(List<KvOperation> operations, KvSession session) {
    long maxTs =
        Timestamps.plus(client.getTimestampClient().estimateCurrentTs(), ESTIMATE_TOLERANCE);
    List<KvOperation> validOperations = new ArrayList<>(operations.size());
    for (KvOperation operation : operations) {
      boolean isTimestampValid = findLargestTimestamp(operation) <= maxTs;
      if (isTimestampValid
          && !needsConfirmation(operation)
          && !omitsPosition(operation)
          && !LateCommits.isLate(operation.getCommit(), maxTs)) {
        validOperations.add(operation);
      } else {
        Thread.startVirtualThread(() -> validateAndDispatch(operation, isTimestampValid, session));
      }
    }
    dispatcher.dispatchOperations(validOperations, session);
  }

  /**
   * If {@code result} is an answer of the transaction's primary, adds the checksum to its status,
   * and moves its position there.
   */
  static KvResult addStatusChecksum(KvOperation operation, KvResult result) {
    if (!result.hasStatus() || operation.hasPrewrite()) {
      return result;
    }
    TransactionStatus status =
        StatusChecksums.addChecksum(getStartTs(operation), result.getStatus());
    if (result.hasPosition()) {
      status = status.toBuilder().setPosition(result.getPosition()).build();
    }
    return result.toBuilder().clearPosition().setStatus(status).build();
  }

  private void validateAndDispatch(
      KvOperation operation, boolean isTimestampValid, KvSession session) {
    try {
      if (omitsPosition(operation)) {
        throw new InvalidInputException(
            "the write does not set names_position, like those of a client before release 0.6.0;"
                + " upgrade the program or its client library to 0.6.0 or later");
      }
      HostedGroup group = groups.getLedGroup(new GroupId(operation.getGroup()));
      if (!isTimestampValid) {
        checkIssued(findLargestTimestamp(operation));
      }
      if (needsConfirmation(operation)) {
        group.awaitReadBarrier();
        KvResult preview = group.getStore().previewResolution(operation);
        if (preview.getError().getLocksCount() == 0) {
          // A proposal could meet a lock that arrives later, for which nothing has been confirmed.
          session.addResult(preview);
          session.flushResults();
          return;
        }
        if (!client
            .getLockResolver()
            .confirmResolution(
                preview.getError().getLocks(0),
                operation.getResolveLocks(),
                Deadlines.createDeadline(VALIDATION_TIMEOUT))) {
          session.addResult(KvResult.newBuilder().setId(operation.getId()).build());
          session.flushResults();
          return;
        }
      }
      dispatcher.dispatchOperations(List.of(replaceUnprovableCommit(group, operation)), session);
    } catch (RuntimeException e) {
      session.addResults(KvErrors.createResults(List.of(operation), e));
      session.flushResults();
    }
  }

  /**
   * Returns a rollback for a late commit whose prewrites may be lost, and otherwise {@code
   * operation}. A rollback answers COMMITTED if an earlier copy of the commit has taken effect.
   */
  private KvOperation replaceUnprovableCommit(HostedGroup group, KvOperation operation) {
    CommitRequest commit = operation.getCommit();
    long currentTs =
        Timestamps.plus(client.getTimestampClient().estimateCurrentTs(), ESTIMATE_TOLERANCE);
    if (!LateCommits.isLate(commit, currentTs)) {
      return operation;
    }
    // The retry of a decided commit must not wait for other groups: its client times out first.
    group.awaitReadBarrier();
    if (group.getStore().isKeyLocked(Key.of(commit.getPrimaryKey())) && confirmPrewrites(commit)) {
      return operation;
    }
    return operation.toBuilder()
        .setRollback(
            RollbackRequest.newBuilder()
                .setStartTs(commit.getStartTs())
                .setPrimaryKey(commit.getPrimaryKey()))
        .build();
  }

  /**
   * Returns false if a prewrite of {@code commit} may be lost. A group that has lost entries writes
   * the marker only when it restarts, so the marker is read after each group has shown a leader.
   */
  private boolean confirmPrewrites(CommitRequest commit) {
    Deadline deadline = Deadlines.createDeadline(LEADER_TIMEOUT);
    try {
      ConcurrentCalls.runAll(
          commit.getDependenciesList().stream().map(LogPosition::getGroup).distinct().toList(),
          CONCURRENT_CALLS,
          group -> {
            var _ = client.getAdmin().describeGroup(new GroupId(group), deadline);
          });
    } catch (UnavailableException _) {
      return false;
    }
    return !rejoinMarker.mayHaveRejoinedSince(LateCommits.getPrewriteTs(commit));
  }

  private void checkIssued(long timestamp) {
    long currentTs =
        client.getTimestampClient().fetchTimestamp(Deadlines.createDeadline(VALIDATION_TIMEOUT));
    if (timestamp > currentTs) {
      throw new InvalidInputException(
          "timestamp %d is in the future; the cluster's timestamp is %d"
              .formatted(timestamp, currentTs));
    }
  }

  /**
   * Returns whether the client would not tell the primary's group of the entry that locks or
   * commits its other keys. A backup task could then miss the loss of that entry.
   */
  private static boolean omitsPosition(KvOperation operation) {
    // Only the transaction's own client names keys, and only it forgets the transaction.
    ResolveLocksRequest resolution = operation.getResolveLocks();
    return !operation.getNamesPosition()
        && (operation.hasPrewrite()
            || (resolution.getKeysCount() > 0
                && resolution.getStatus().getState() == TransactionStatus.State.COMMITTED));
  }

  private static boolean needsConfirmation(KvOperation operation) {
    return switch (operation.getResolveLocks().getStatus().getState()) {
      case COMMITTED, ROLLED_BACK, PENDING ->
          !StatusChecksums.hasValidChecksum(operation.getResolveLocks());
      case ABSENT, UNRECOGNIZED -> false;
    };
  }

  /** Returns the largest timestamp that {@code operation} can store, other than an expiry time. */
  private static long findLargestTimestamp(KvOperation operation) {
    TransactionStatus status = operation.getResolveLocks().getStatus();
    return switch (operation.getRequestCase()) {
      case PREWRITE, ROLLBACK -> getStartTs(operation);
      case COMMIT ->
          Longs.max(
              getStartTs(operation),
              operation.getCommit().getCommitTs(),
              findLargestClosedTs(operation.getCommit().getDependenciesList()));
      case CHECK_TRANSACTION ->
          Math.max(getStartTs(operation), operation.getCheckTransaction().getCurrentTs());
      case RESOLVE_LOCKS ->
          Longs.max(
              status.getCommitTs(), status.getMinCommitTs(), status.getPosition().getClosedTs());
      case FORGET_TRANSACTION ->
          Math.max(
              operation.getForgetTransaction().getStartTs(),
              findLargestClosedTs(operation.getForgetTransaction().getDependenciesList()));
      case RECORD_DEPENDENCY -> operation.getRecordDependency().getPosition().getClosedTs();
      default -> 0;
    };
  }

  private static long findLargestClosedTs(List<LogPosition> positions) {
    long largestTs = 0;
    for (LogPosition position : positions) {
      largestTs = Math.max(largestTs, position.getClosedTs());
    }
    return largestTs;
  }

  private static long getStartTs(KvOperation operation) {
    return switch (operation.getRequestCase()) {
      case PREWRITE -> operation.getPrewrite().getStartTs();
      case COMMIT -> operation.getCommit().getStartTs();
      case ROLLBACK -> operation.getRollback().getStartTs();
      case CHECK_TRANSACTION -> operation.getCheckTransaction().getStartTs();
      case HEARTBEAT -> operation.getHeartbeat().getStartTs();
      default ->
          throw new IllegalArgumentException(
              "request " + operation.getRequestCase() + " has no status");
    };
  }
}
