package io.tidemark.node.group;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.transaction.LockUsage;
import io.tidemark.node.batch.BatchExecutors;
import io.tidemark.node.batch.CommandBatcher;
import io.tidemark.node.batch.ConcurrencyLimit;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.replication.NotLeaderException;
import io.tidemark.replication.Replica;
import io.tidemark.runtime.concurrent.Futures;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** This node's replica of one group: its store, its Raft member and its batcher. Thread-safe. */
public final class HostedGroup {
  /** A leader without a quorum fails its commands sooner. This bounds a stalled local disk. */
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration TARGET_ENTRY_LATENCY = Duration.ofMillis(100);

  /** The limit on the commands that are queued or replicating. */
  public static final long MAX_OUTSTANDING_BYTES =
      Math.min(64L << 20, Runtime.getRuntime().maxMemory() / 32);

  /** Added to the term, it gives an epoch ID that no other start of any replica uses. */
  private final long epochIdBase = new SecureRandom().nextLong();

  private final Supplier<ProtocolVersion> activeVersion;
  private final LoadMeter loadMeter = new LoadMeter();
  private final GroupStateMachine store;
  private final StateMachineAdapter adapter;
  private final Replica<List<CommandResult>> replica;
  private final CommandBatcher batcher;
  private final CommandBatcher barrierBatcher;
  private final ConcurrencyLimit concurrencyLimit;

  /** Whether the group waits for the repair of its regions after an override. */
  private volatile boolean isFenced;

  private volatile Optional<String> readOnlyReason = Optional.empty();

  HostedGroup(
      GroupStateMachine store,
      StateMachineAdapter adapter,
      Replica<List<CommandResult>> replica,
      Duration batchInterval,
      BatchExecutors executors,
      Supplier<ProtocolVersion> activeVersion) {
    this.activeVersion = activeVersion;
    this.store = store;
    this.adapter = adapter;
    this.replica = replica;
    batcher =
        new CommandBatcher(this::replicateBatch, batchInterval, MAX_OUTSTANDING_BYTES, executors);
    barrierBatcher =
        new CommandBatcher(this::replicateBatch, batchInterval, MAX_OUTSTANDING_BYTES, executors);
    concurrencyLimit =
        new ConcurrencyLimit(TARGET_ENTRY_LATENCY.plus(batchInterval), System.nanoTime());
  }

  public GroupId getId() {
    return replica.getGroup();
  }

  /** Returns the applied state, for reading. It can be stale, even on a leader. */
  public ProtocolVersion getActiveVersion() {
    return activeVersion.get();
  }

  public GroupStateMachine getStore() {
    return store;
  }

  public Replica<?> getReplica() {
    return replica;
  }

  public CommandBatcher getBatcher() {
    return batcher;
  }

  public ConcurrencyLimit getConcurrencyLimit() {
    return concurrencyLimit;
  }

  /** Returns the regions after the last applied entry. Unlike the store, it never blocks. */
  public RegionSet getAppliedRegions() {
    return adapter.getAppliedRegions();
  }

  /** Returns the heap size of the locks after the last applied entry. Never blocks. */
  public LockUsage getLockUsage() {
    return adapter.getLockUsage();
  }

  public LoadMeter getLoadMeter() {
    return loadMeter;
  }

  /** Returns whether this node leads the group, and the group may serve. */
  public boolean isLeader() {
    return !isFenced && replica.isLeader();
  }

  void setFenced(boolean isFenced) {
    this.isFenced = isFenced;
  }

  void setReadOnlyReason(Optional<String> reason) {
    readOnlyReason = reason;
  }

  /** Throws {@link NotLeaderException} unless this node believes that it leads the group. */
  public void checkLeader() {
    if (isFenced) {
      throw new NotLeaderException(
          "group %s waits for the repair of its regions after an override".formatted(getId()));
    }
    checkRaftLeader();
  }

  private void checkRaftLeader() {
    if (!replica.isLeader()) {
      throw new NotLeaderException(getId(), replica.findLeader().orElse(null));
    }
  }

  /** Returns the region that contains {@code key}, or throws {@link KeyNotHeldException}. */
  public KeyRange getRegionRange(Key key) {
    return store
        .findRegion(key)
        .orElseThrow(
            () ->
                new KeyNotHeldException("group %s does not hold key '%s'".formatted(getId(), key)))
        .range();
  }

  /**
   * Replicates {@code command}, and blocks until this replica has applied it.
   *
   * @throws NotLeaderException if this node does not lead the group
   * @throws KeyNotHeldException if the group does not hold a key of the command
   * @throws UnavailableException if the outcome is unknown, or a move or restore is in the way
   * @throws InvalidInputException if the store rejects the command for its contents
   */
  @CanIgnoreReturnValue
  public CommandResult executeCommand(Command.Builder command, ProposalPriority priority) {
    return checkAccepted(executeCommands(List.of(command.build()), priority).getFirst());
  }

  /** As {@link #executeCommand}, but also while the group waits for the repair of its regions. */
  @CanIgnoreReturnValue
  public CommandResult executeRepairCommand(Command.Builder command) {
    checkRaftLeader();
    return checkAccepted(
        replicateCommands(List.of(command.build()), ProposalPriority.IMMEDIATE).getFirst());
  }

  private static CommandResult checkAccepted(CommandResult result) {
    if (result.hasRejection()) {
      throw toException(result.getRejection());
    }
    return result;
  }

  /** Blocks until this leader has applied everything that was committed before the call. */
  public void awaitReadBarrier() {
    executeCommands(List.of(), ProposalPriority.PACED);
  }

  /**
   * Starts a read barrier that waits for a round of heartbeats instead of an entry, so for no disk
   * and no queued command. Never blocks.
   */
  public CompletableFuture<List<CommandResult>> startExpeditedBarrier() {
    return barrierBatcher.submitCommands(List.of(), ProposalPriority.EXPEDITED);
  }

  RecentDigests getDigests() {
    return adapter.getDigests();
  }

  /** Stops the replica and keeps its Raft files. */
  void stopReplica() {
    batcher.close();
    barrierBatcher.close();
    replica.close();
    store.close();
  }

  /** As {@link #executeCommand} for the commands of one entry, but a rejection is a result. */
  @CanIgnoreReturnValue
  public List<CommandResult> executeCommands(List<Command> commands, ProposalPriority priority) {
    checkAllowed(commands);
    return replicateCommands(commands, priority);
  }

  /** As {@link #executeCommand}, in an entry of its own; see {@link Replica#proposeFileEntry}. */
  public void executeFileCommand(Command.Builder command, FileLocation source) {
    checkAllowed(List.of(command.build()));
    CommandBatch entry = completeEntry(CommandBatch.newBuilder().addCommands(command));
    CompletableFuture<List<CommandResult>> results =
        replica.proposeFileEntry(entry.toByteString(), source);
    var _ =
        checkAccepted(
            Futures.awaitResult(results, COMMAND_TIMEOUT, "a file of group " + getId()).getFirst());
  }

  private void checkAllowed(List<Command> commands) {
    checkLeader();
    Optional<String> reason = readOnlyReason;
    if (reason.isPresent() && commands.stream().anyMatch(HostedGroup::needsWritableCluster)) {
      throw new TidemarkException(reason.get());
    }
  }

  /**
   * Returns whether {@code command} brings new rows or raises the epoch of a region. A higher epoch
   * would let an older copy win against that of a group that returns.
   */
  private static boolean needsWritableCluster(Command command) {
    return switch (command.getKindCase()) {
      case SPLIT_REGIONS, MERGE_REGIONS, BEGIN_MOVE, BEGIN_RESTORE, INGEST_FILE -> true;
      case ROLLBACK_STEP ->
          command.getRollbackStep().hasFence() || command.getRollbackStep().hasStage();
      default -> false;
    };
  }

  private List<CommandResult> replicateCommands(List<Command> commands, ProposalPriority priority) {
    return Futures.awaitResult(
        batcher.submitCommands(commands, priority),
        COMMAND_TIMEOUT,
        "an entry of group " + getId());
  }

  private CompletableFuture<List<CommandResult>> replicateBatch(CommandBatch batch) {
    if (batch.getCommandsCount() == 0) {
      return replica.awaitReadBarrier().thenApply(_ -> List.of());
    }
    CommandBatch entry = completeEntry(batch.toBuilder());
    long startNanos = System.nanoTime();
    CompletableFuture<List<CommandResult>> results =
        isPaced(batch)
            ? replica.proposePacedEntry(entry.toByteString())
            : replica.proposeEntry(entry.toByteString());
    var _ = results.thenRun(() -> loadMeter.recordEntry(entry, System.nanoTime() - startNanos));
    return results;
  }

  /** The checkpoint waits for a command that is not a client's, and a hot key for an urgent one. */
  private boolean isPaced(CommandBatch batch) {
    for (Command command : batch.getCommandsList()) {
      if (!command.hasKv() || command.getKv().getIsUrgent()) {
        return false;
      }
    }
    return batcher.findSchedule().isPresent();
  }

  private CommandBatch completeEntry(CommandBatch.Builder batch) {
    return batch
        .setProtocolVersion(activeVersion.get().getNumber())
        .setEpochId(epochIdBase + replica.findLeaderTerm().orElse(0))
        .build();
  }

  private static TidemarkException toException(Rejection rejection) {
    String message = rejection.getMessage();
    return switch (rejection.getReason()) {
      case WRONG_GROUP -> new KeyNotHeldException(message);
      case CONFLICT -> new UnavailableException(message);
      case HISTORY_UNAVAILABLE -> new HistoryUnavailableException(message);
      case INVALID_ARGUMENT, NOT_EMPTY, UNRECOGNIZED -> new InvalidInputException(message);
    };
  }
}
