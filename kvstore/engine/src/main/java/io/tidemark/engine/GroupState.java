package io.tidemark.engine;

import io.tidemark.api.Key;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.admin.RegionEditor;
import io.tidemark.engine.admin.RestoreIngester;
import io.tidemark.engine.admin.RollbackWriter;
import io.tidemark.engine.admin.StandbyWriter;
import io.tidemark.engine.changelog.Changelog;
import io.tidemark.engine.changelog.StagedChunks;
import io.tidemark.engine.changelog.StreamTable;
import io.tidemark.engine.maintenance.GarbageCollector;
import io.tidemark.engine.maintenance.SplitKeyFinder;
import io.tidemark.engine.move.IncomingMoves;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.move.RegionData;
import io.tidemark.engine.move.RegionRepairs;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.AdvanceRetention;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.read.VersionReader;
import io.tidemark.engine.region.AccessChecker;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RestoreFences;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.transaction.OutcomeStore;
import io.tidemark.engine.transaction.Prewriter;
import io.tidemark.engine.transaction.TransactionResolver;
import io.tidemark.engine.watermark.DependencyTracker;
import io.tidemark.engine.watermark.FloorReader;
import io.tidemark.engine.watermark.LineageTracker;
import io.tidemark.engine.watermark.WatermarkTracker;
import java.util.stream.LongStream;

/**
 * The components of one replica, wired together. Loading a snapshot replaces the whole object. The
 * lock of {@link GroupStateMachine} guards it.
 */
final class GroupState {
  final GroupTimestamps timestamps;
  final RegionTable regions;
  final LockTable locks;
  final Changelog changelog;
  final StreamTable streams;
  final LineageTracker lineage;
  final DependencyTracker dependencies;
  final WatermarkTracker watermarks;
  final FloorReader floorReader;
  final Prewriter prewriter;
  final TransactionResolver resolver;
  final VersionReader reader;
  final RegionData data;
  final OutgoingMoves outgoingMoves;
  final IncomingMoves incomingMoves;
  final RegionEditor regionEditor;
  final RegionRepairs regionRepairs;
  final RestoreFences fences;
  final RestoreIngester restoreIngester;
  final RollbackWriter rollbackWriter;
  final StandbyWriter standbyWriter;
  final GarbageCollector garbageCollector;
  final SplitKeyFinder splitKeyFinder;
  private final VersionStore versions;
  private final OutcomeStore outcomes;

  GroupState(Storage storage, GroupSnapshot snapshot) {
    timestamps = new GroupTimestamps(snapshot);
    regions = new RegionTable(snapshot);
    fences = new RestoreFences(snapshot);
    versions = new VersionStore(storage);
    locks = new LockTable(regions, snapshot);
    outcomes = new OutcomeStore(storage, versions, timestamps, snapshot);
    changelog = new Changelog(storage, snapshot);
    streams = new StreamTable(changelog, timestamps, snapshot);
    lineage = new LineageTracker(timestamps, snapshot);
    dependencies = new DependencyTracker(timestamps, snapshot);
    watermarks =
        new WatermarkTracker(
            timestamps,
            regions,
            locks,
            changelog,
            lineage,
            dependencies,
            fences.getRollbacks(),
            snapshot);
    floorReader = new FloorReader(timestamps, regions, locks, outcomes, watermarks, lineage);
    splitKeyFinder = new SplitKeyFinder(storage, regions);

    var access = new AccessChecker(regions, fences, timestamps);
    prewriter = new Prewriter(access, timestamps, versions, locks, outcomes);
    resolver =
        new TransactionResolver(access, timestamps, versions, locks, outcomes, this::commitWrite);
    reader = new VersionReader(storage, regions, access, versions, locks, watermarks);

    data = new RegionData(storage, versions, locks, outcomes);
    outgoingMoves = new OutgoingMoves(regions, fences, changelog, watermarks, data, snapshot);
    incomingMoves = new IncomingMoves(regions, fences, watermarks, outgoingMoves, data, snapshot);
    regionRepairs = new RegionRepairs(regions, watermarks, outgoingMoves, incomingMoves, data);
    regionEditor = new RegionEditor(regions, outgoingMoves);
    restoreIngester = new RestoreIngester(storage, regions, fences, versions, locks, outgoingMoves);
    rollbackWriter =
        new RollbackWriter(
            timestamps,
            regions,
            fences,
            locks,
            outgoingMoves,
            new StagedChunks(storage),
            dependencies,
            this::commitRollbackWrite);
    standbyWriter =
        new StandbyWriter(
            timestamps,
            regions,
            fences,
            versions,
            locks,
            outgoingMoves,
            changelog,
            splitKeyFinder,
            lineage);
    garbageCollector =
        new GarbageCollector(
            storage, timestamps, regions, fences.getRoles(), versions, outgoingMoves);
  }

  /** Raises the retention and garbage collection timestamps, and drops what they make obsolete. */
  void advanceRetention(AdvanceRetention command) {
    streams.dropEndedStreams(command.getLiveIncarnationsList(), command.getRegistryVersion());
    watermarks.raiseRetentionTs(command.getRetentionTs());
    dependencies.dropExpiredDependencies();
    long firstHeldOffset =
        LongStream.concat(streams.streamCursors(), outgoingMoves.streamHeldOffsets())
            .reduce(changelog.getOffsets().last(), Math::min);
    changelog.truncatePrefix(firstHeldOffset, timestamps.getRetentionTs());
    timestamps.raiseGcTs(command.getGcTs());
    outcomes.spillOldPins(regions);
    fences.dropReadLimits(timestamps.getGcTs());
  }

  GroupStatus getStatus() {
    return new GroupStatus(
        regions.isInitialized(),
        timestamps.getClosedTs(),
        timestamps.getRetentionTs(),
        timestamps.getGcTs(),
        changelog.getOffsets(),
        regions.getRegionSet().size(),
        locks.getLockCount(),
        locks.measureUsage());
  }

  void saveState(GroupSnapshot.Builder snapshot) {
    timestamps.saveState(snapshot);
    regions.saveState(snapshot);
    fences.saveState(snapshot);
    locks.saveState(snapshot);
    outcomes.saveState(snapshot);
    changelog.saveState(snapshot);
    streams.saveState(snapshot);
    lineage.saveState(snapshot);
    dependencies.saveState(snapshot);
    watermarks.saveState(snapshot);
    outgoingMoves.saveState(snapshot);
    incomingMoves.saveState(snapshot);
  }

  /** The version's start timestamp is its commit timestamp, so it is no transaction's record. */
  private void commitRollbackWrite(Mutation mutation, long commitTs) {
    Key key = Key.of(mutation.getKey());
    var value = mutation.hasValue() ? mutation.getValue() : null;
    versions.putVersion(key, versions.readLatestRow(key), commitTs, commitTs, value);
    changelog.appendRollbackRecord(mutation, commitTs);
    splitKeyFinder.recordWrite(key, key.size() + mutation.getValue().size());
  }

  /** The only way in which a transaction's write takes effect, so the changelog misses none. */
  private void commitWrite(Lock lock, long commitTs) {
    var currentRow =
        lock.cachedRow() != null ? lock.cachedRow() : versions.readLatestRow(lock.key());
    versions.putVersion(lock.key(), currentRow, lock.startTs(), commitTs, lock.value());
    changelog.appendRecord(lock, commitTs, timestamps.getClosedTs());
    splitKeyFinder.recordWrite(lock.key(), lock.getLogicalBytes());
  }
}
