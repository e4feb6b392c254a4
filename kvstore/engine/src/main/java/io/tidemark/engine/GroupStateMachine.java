package io.tidemark.engine;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.RegionSet;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LaterWritesRequest;
import io.tidemark.api.proto.LaterWritesResponse;
import io.tidemark.api.proto.ListRestoresResponse;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.engine.changelog.StagedChunks;
import io.tidemark.engine.maintenance.GarbageCollector;
import io.tidemark.engine.move.MoveCommandIterator;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.move.PageLimits;
import io.tidemark.engine.mvcc.ExpiringRows;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.ComputeDigest;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.IncomingMove;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.RollbackState;
import io.tidemark.engine.proto.StreamState;
import io.tidemark.engine.read.LaterWrites;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReadView;
import io.tidemark.engine.storage.Table;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.transaction.LockedTransaction;
import io.tidemark.engine.transaction.OutcomeStore;
import io.tidemark.engine.watermark.Floors;
import io.tidemark.engine.watermark.LockSelection;
import io.tidemark.engine.watermark.WatermarkTracker;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a replication group. Its answers depend only on the commands that it has applied:
 * it has no threads and no clock, and knows nothing about Raft.
 *
 * <p>One thread at a time calls {@link #applyBatch}, {@link #startSnapshot} and {@link
 * #loadSnapshot}. Any thread may call the other methods. Each of them sees the state between two
 * batches, and throws {@link UnavailableException} once the state machine is closed or has failed.
 * Bulk reads run on a storage snapshot, so they do not delay the apply thread.
 */
public final class GroupStateMachine implements AutoCloseable {
  private static final String TABLES_DIRECTORY = "tables";
  private static final Set<Table> ALL_TABLES = Set.of(Table.values());

  private final GroupId group;
  private final Storage storage;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** Null after {@link #close}, and after a failure that may have left an update half done. */
  private @Nullable GroupState currentState;

  private volatile long stagedBytes;
  private volatile Optional<Throwable> damage = Optional.empty();

  /** Creates an empty group on {@code storage}, which must be empty, and takes ownership of it. */
  public GroupStateMachine(GroupId group, Storage storage) {
    this.group = group;
    this.storage = storage;
    currentState = new GroupState(storage, RaftSnapshotFile.createSnapshot(group).build());
  }

  /** Creates an empty group on RocksDB, and deletes whatever {@code workingDirectory} held. */
  public static GroupStateMachine open(
      GroupId group, Path workingDirectory, StoreResources resources) throws IOException {
    return new GroupStateMachine(group, resources.createStorage(workingDirectory));
  }

  /** Applies one Raft entry, and returns a result for each command. A refusal is a result. */
  public List<CommandResult> applyBatch(long index, CommandBatch batch) {
    return applyBatch(index, batch, Optional.empty());
  }

  /** Applies one Raft entry. If present, {@code sstFile} is ingested by its only command. */
  public List<CommandResult> applyBatch(long index, CommandBatch batch, Optional<Path> sstFile) {
    List<CommandResult> results = new ArrayList<>(batch.getCommandsCount());
    ProtocolVersion version = ProtocolVersion.fromNumber(Math.max(1, batch.getProtocolVersion()));
    updateState(
        state -> {
          state.lineage.recordEntry(
              index, batch.getEpochId(), version, state.fences.getRoles().getFenceHistoryTs());
          for (Command command : batch.getCommandsList()) {
            results.add(CommandDispatcher.applyCommand(state, command, version, sstFile));
          }
          state.changelog.sealChunk();
          stagedBytes = state.rollbackWriter.sumStagedBytes();
        });
    return results;
  }

  /**
   * Captures the state, and returns the task that saves it into an empty directory on the file
   * system of the working directory. See {@link Storage#startCheckpoint}.
   */
  public Runnable startSnapshot(Path directory) throws IOException {
    GroupSnapshot.Builder snapshot = RaftSnapshotFile.createSnapshot(group);
    lock.readLock().lock();
    try {
      getState().saveState(snapshot);
      RaftSnapshotFile.writeSnapshot(directory, snapshot.build());
      return storage.startCheckpoint(directory.resolve(TABLES_DIRECTORY));
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Replaces the state with a snapshot of any replica. It does not modify {@code directory}. */
  public void loadSnapshot(Path directory) throws IOException {
    GroupSnapshot snapshot = RaftSnapshotFile.readSnapshot(directory, group);
    lock.writeLock().lock();
    try {
      takeState();
      storage.loadCheckpoint(directory.resolve(TABLES_DIRECTORY));
      currentState = new GroupState(storage, snapshot);
      stagedBytes = currentState.rollbackWriter.sumStagedBytes();
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Returns whether {@code operation} is for {@link #executeRead} rather than for the Raft log. */
  public static boolean isRead(KvOperation operation) {
    return operation.hasGet() || operation.hasScan() || operation.hasChecksum();
  }

  /** Executes a read. The replica must have applied all that was committed when it arrived. */
  public KvResult executeRead(KvOperation operation) {
    checkArgument(isRead(operation), "request %s is not a read", operation.getRequestCase());
    return operation.hasGet()
        ? readState(state -> OperationEvaluator.executeGet(state, operation))
        : readInBulk(state -> OperationEvaluator.prepareScan(state, operation));
  }

  /**
   * Returns the result of a {@code resolve_locks} operation that would change nothing, and
   * otherwise {@code LOCKED} with one of its locks. It needs the barrier of {@link #executeRead}.
   */
  public KvResult previewResolution(KvOperation operation) {
    return readState(state -> OperationEvaluator.previewResolution(state, operation));
  }

  public boolean isKeyLocked(Key key) {
    return hasConflictingLock(key, /* isShared= */ false);
  }

  /** Returns whether a lock keeps a transaction from taking a shared or an exclusive one. */
  public boolean hasConflictingLock(Key key, boolean isShared) {
    return readState(state -> !state.locks.findConflictingLocks(key, isShared).isEmpty());
  }

  public Watermark readWatermark() {
    return readWatermark(Floors.NONE);
  }

  /** Returns the watermark, in which no lock holds a region below its transaction's floor. */
  public Watermark readWatermark(Floors floors) {
    return readState(state -> state.watermarks.readWatermark(floors));
  }

  /** See {@link WatermarkTracker#readWatermarkPastLocks}. */
  public WatermarkWithLocks readWatermarkPastLocks(
      Floors floors, KeyRanges taskRanges, Duration lockAge) {
    return readState(state -> state.watermarks.readWatermarkPastLocks(floors, taskRanges, lockAge));
  }

  /**
   * Returns the transactions that need a floor before a task's watermark reaches {@code targetTs}.
   */
  public List<LockedTransaction> listUnstoredTransactions(KeyRanges taskRanges, long targetTs) {
    return readState(
        state -> LockSelection.selectLocks(state.locks, taskRanges, targetTs).unstored());
  }

  /** Answers the floor request of a group that has locks whose primaries are in this one. */
  public FloorResponse readFloors(FloorRequest request) {
    return readState(state -> state.floorReader.readFloors(request));
  }

  /** See {@link LockTable#listUnboundedTransactions}. */
  public List<LockedTransaction> listUnboundedTransactions(long timestamp) {
    return readState(state -> state.locks.listUnboundedTransactions(timestamp));
  }

  /** Returns an earlier {@code watermark} of this replica as it would be at {@code retentionTs}. */
  public Watermark raiseRetention(Watermark watermark, long retentionTs) {
    return watermark.raiseRetention(
        retentionTs, readState(state -> state.lineage.findFirstRetainedIndex(retentionTs)));
  }

  /** Implements {@link ChangeFeed#readChanges}. */
  public ChangeBatch readChanges(OffsetRange offsets, int maxBytes) {
    return prepareBulkRead(
            Set.of(Table.CHANGELOG), state -> state.changelog.prepareRead(offsets, maxBytes))
        .get();
  }

  /** Implements {@link ChangeFeed#estimateBacklogBytes}. */
  public long estimateBacklogBytes(long offset) {
    return readState(state -> state.changelog.estimateBytesFrom(offset));
  }

  public long getTruncatedChangelogBytes() {
    return readState(state -> state.changelog.getTruncatedBytes());
  }

  /** Implements {@link SnapshotSource#scanSnapshot}. */
  public SnapshotPage scanSnapshot(KeyRanges ranges, long snapshotTs, Floors floors, int maxBytes) {
    return readInBulk(
        state -> state.reader.prepareSnapshotScan(ranges, snapshotTs, floors, maxBytes));
  }

  /** Returns one lock of each transaction that blocks a read at {@code timestamp}. */
  public List<LockInfo> listBlockingLocks(long timestamp) {
    return readState(state -> state.locks.listBlockingLocks(List.of(KeyRange.ALL), timestamp));
  }

  /** See {@link OutcomeStore#listStoredPins}. */
  public List<ForgetTransactionRequest> listStoredPins(long maxCommitTs, int limit) {
    return readInBulk(_ -> snapshot -> OutcomeStore.listStoredPins(snapshot, maxCommitTs, limit));
  }

  public LaterWritesResponse readLaterWrites(LaterWritesRequest request) {
    return readInBulk(state -> LaterWrites.preparePage(state.regions, request));
  }

  public ListRestoresResponse listRestores() {
    return readState(state -> state.fences.listRestores());
  }

  /** Returns the unfinished rollbacks of key ranges. The leader must drive the prepared ones. */
  public List<RollbackState> listRollbacks() {
    return readState(state -> state.rollbackWriter.listRollbacks());
  }

  /** Returns the size of the writes that rollbacks have yet to apply. Never blocks or throws. */
  public long getStagedBytes() {
    return stagedBytes;
  }

  /** Returns the highest term that a {@code record_rejoin} command has named, or 0. */
  public long getRejoinTerm() {
    return readState(state -> state.lineage.getRejoinTerm());
  }

  public List<StreamState> listStreams() {
    return readState(state -> state.streams.listStreams());
  }

  public GroupStatus getStatus() {
    return readState(GroupState::getStatus);
  }

  public RegionSet getRegions() {
    return readState(state -> state.regions.getRegionSet());
  }

  public Optional<Region> findRegion(Key key) {
    return readState(state -> Optional.ofNullable(state.regions.findRegion(key)));
  }

  public List<Region> listRegions(KeyRange range) {
    return readState(state -> List.copyOf(state.regions.findOverlapping(range)));
  }

  /** Returns the approximate size of all versions in {@code range}, without reading them. */
  public long estimateBytes(KeyRange range) {
    return readState(
        _ ->
            storage.estimateBytes(Table.LATEST, range)
                + storage.estimateBytes(Table.HISTORY, ExpiringRows.encodeRange(range)));
  }

  /** Returns the approximate size of the superseded versions, without reading them. */
  public long estimateOldVersionBytes() {
    return readState(_ -> storage.estimateBytes(Table.HISTORY, KeyRange.ALL));
  }

  /** Returns keys that split the oversized regions among those written since the last call. */
  public List<Key> findSplitKeys(long maxRegionBytes) {
    return readInBulk(state -> state.splitKeyFinder.prepareSearch(maxRegionBytes));
  }

  /** See {@link OutgoingMoves#getFirstActiveSequence}. */
  public long getFirstActiveMoveSequence() {
    return readState(state -> state.outgoingMoves.getFirstActiveSequence());
  }

  /**
   * Returns the moves whose rows this group has begun to import. Their source may have aborted
   * them.
   */
  public List<IncomingMove> listIncompleteImports() {
    return readState(state -> state.incomingMoves.listIncompleteImports());
  }

  /** Counts the latest versions in {@code ranges}, also in fenced or released regions. */
  public long countRows(KeyRanges ranges) {
    return readInBulk(state -> state.data.prepareRowCount(ranges));
  }

  /** Returns the highest group ID to which a move has begun under protocol version 3, or 0. */
  public int getMaxTargetGroup() {
    return readState(state -> state.outgoingMoves.getMaxTargetGroup());
  }

  /** Returns the moves that are neither finished nor aborted. A new leader must drive them. */
  public List<OutgoingMove> listOutgoingMoves() {
    return readState(state -> state.outgoingMoves.findOverlapping(KeyRange.ALL));
  }

  /**
   * Returns the commands to apply, in order, in the target group: the pre-copy if {@code move} has
   * no handoff, and otherwise the rest, of which the last command installs the region. The iterator
   * reads lazily, holds no resources, and throws {@link UnavailableException} if the move has
   * ended.
   */
  public Iterator<Command> readMoveCommands(OutgoingMove move, int pageBytes) {
    return readMoveCommands(
        move, MoveCommandIterator.getPhaseStart(move), PageLimits.ofRows(pageBytes));
  }

  /**
   * As {@link #readMoveCommands(OutgoingMove, int)}, from a position that the target has reached,
   * and with files.
   */
  public Iterator<Command> readMoveCommands(
      OutgoingMove move, MovePosition startPosition, PageLimits limits) {
    return new MoveCommandIterator(
        move, startPosition, start -> readInBulk(state -> preparePage(state, move, start, limits)));
  }

  private static PreparedRead<MovePage> preparePage(
      GroupState state, OutgoingMove move, MovePosition start, PageLimits limits) {
    PreparedRead<MovePage> read = state.outgoingMoves.preparePage(move, start, limits);
    LogPosition position = state.lineage.getPosition();
    return snapshot -> {
      MovePage page = read.readFrom(snapshot);
      return page.hasHandoff() ? page.toBuilder().setSourcePosition(position).build() : page;
    };
  }

  /**
   * Frees the space of expired versions and of the truncated changelog. It changes no answer, so
   * every replica calls it periodically, at times of its own.
   */
  public void collectGarbage() {
    collectGarbage(() -> {});
  }

  /** As {@link #collectGarbage()}. {@code afterPage} runs without a lock, so it may pause. */
  public void collectGarbage(Runnable afterPage) {
    storage.discardRange(Table.CHANGELOG, readState(state -> state.changelog.getTruncatedRows()));
    // Truncation keeps this table too small for a routine compaction to reach these rows.
    if (readState(state -> state.rollbackWriter.pollDeletedChunks())) {
      storage.compactRange(Table.CHANGELOG, StagedChunks.ROWS);
    }
    for (Table table : GarbageCollector.TABLES) {
      Optional<KeyRange> remainingRows = Optional.of(KeyRange.ALL);
      while (remainingRows.isPresent()) {
        KeyRange rows = remainingRows.get();
        var garbage = readInBulk(state -> state.garbageCollector.prepareSearch(table, rows));
        updateState(state -> state.garbageCollector.deleteGarbage(garbage));
        remainingRows = garbage.remainingRows();
        afterPage.run();
      }
    }
  }

  /**
   * Captures the state, and returns the task that hashes it. The caller must run the task once, on
   * any thread. {@link #loadSnapshot} and {@link #close} wait for it.
   */
  public Supplier<RowDigest> prepareDigest(ComputeDigest command) {
    return prepareBulkRead(
        ALL_TABLES,
        state -> {
          storage.completeIngestion();
          GroupStatus status = state.getStatus();
          return snapshot -> RowDigest.computeDigest(command, status, snapshot);
        });
  }

  /** Returns the last read or write that failed on a damaged file. Never blocks or throws. */
  public Optional<Throwable> findDamage() {
    return damage;
  }

  /** Returns whether a restore has been aborted since the last {@link #compactGarbage}. */
  public boolean hasErasedRanges() {
    return readState(state -> !state.restoreIngester.getErasedRanges().isEmpty());
  }

  /**
   * As {@link #collectGarbage}, and also rewrites the files that hold that garbage or the data of
   * aborted restores. It can take minutes.
   */
  public void compactGarbage() {
    collectGarbage();
    KeyRange truncatedRows = readState(state -> state.changelog.getTruncatedRows());
    updateState(_ -> storage.deleteRanges(Table.CHANGELOG, List.of(truncatedRows)));
    storage.compactRange(Table.CHANGELOG, truncatedRows);
    storage.compactRange(Table.HISTORY, KeyRange.ALL);
    KeyRanges erasedRanges = readState(state -> state.restoreIngester.getErasedRanges());
    erasedRanges.forEach(range -> storage.compactRange(Table.LATEST, range));
    updateState(state -> state.restoreIngester.forgetErasedRanges(erasedRanges));
  }

  /** Shortens the next {@link #startSnapshot}, without delaying the apply thread. */
  public void flushMemtables() {
    storage.flushMemtables();
  }

  /** Waits for reads in progress and releases the storage. Idempotent. */
  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      currentState = null;
      storage.close();
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void updateState(Consumer<GroupState> update) {
    lock.writeLock().lock();
    try {
      GroupState state = takeState();
      update.accept(state);
      currentState = state;
    } catch (UncheckedIOException e) {
      throw recordIfDamaged(e);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private <T> T readState(Function<GroupState, T> reader) {
    lock.readLock().lock();
    try {
      return reader.apply(getState());
    } catch (UncheckedIOException e) {
      throw recordIfDamaged(e);
    } finally {
      lock.readLock().unlock();
    }
  }

  private <T> T readInBulk(Function<GroupState, PreparedRead<T>> preparer) {
    return prepareBulkRead(ALL_TABLES, preparer).get();
  }

  private <T> Supplier<T> prepareBulkRead(
      Set<Table> tables, Function<GroupState, PreparedRead<T>> preparer) {
    Map.Entry<PreparedRead<T>, StorageReadView> prepared =
        readState(state -> Map.entry(preparer.apply(state), storage.openSnapshot(tables)));
    return () -> {
      try (StorageReadView snapshot = prepared.getValue()) {
        return prepared.getKey().readFrom(snapshot);
      } catch (UncheckedIOException e) {
        throw recordIfDamaged(e);
      }
    };
  }

  /** Returns the exception to throw. After damage, the caller can try another replica. */
  private RuntimeException recordIfDamaged(UncheckedIOException failure) {
    if (!DamagedFileException.isCauseOf(failure)) {
      return failure;
    }
    damage = Optional.of(failure);
    return new UnavailableException(
        "the replica of group %s is damaged: %s".formatted(group, failure.getMessage()), failure);
  }

  /** Withdraws the state from readers. If the caller fails before it puts one back, it stays so. */
  private GroupState takeState() {
    GroupState state = getState();
    currentState = null;
    return state;
  }

  private GroupState getState() {
    if (currentState == null) {
      throw new UnavailableException("the replica of group " + group + " is closed or has failed");
    }
    return currentState;
  }
}
