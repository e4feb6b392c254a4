package io.tidemark.engine.admin;

import com.google.common.collect.Iterables;
import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.api.proto.RoleProgress;
import io.tidemark.api.proto.RoleStep;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.StandbyWrite;
import io.tidemark.api.proto.UndoKeys;
import io.tidemark.engine.changelog.Changelog;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.maintenance.SplitKeyFinder;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.BeginRestore;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.RepairRegions;
import io.tidemark.engine.region.AccessChecker;
import io.tidemark.engine.region.RangeRoles;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RestoreFences;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.watermark.LineageTracker;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/**
 * Runs the steps of {@link RangeRoles}. It stores a source's writes with their commit timestamps.
 *
 * <p>Each sender writes the versions of a key in commit order, from a time that the range has
 * reached. So repeated, late and concurrent writes of one history leave the same rows.
 */
public final class StandbyWriter {
  private static final int MAX_REPORTED_LOCKS = 256;

  private final GroupTimestamps timestamps;
  private final RegionTable regions;
  private final RestoreFences fences;
  private final RangeRoles roles;
  private final VersionStore versions;
  private final LockTable locks;
  private final OutgoingMoves moves;
  private final Changelog changelog;
  private final SplitKeyFinder splitKeyFinder;
  private final LineageTracker lineage;

  public StandbyWriter(
      GroupTimestamps timestamps,
      RegionTable regions,
      RestoreFences fences,
      VersionStore versions,
      LockTable locks,
      OutgoingMoves moves,
      Changelog changelog,
      SplitKeyFinder splitKeyFinder,
      LineageTracker lineage) {
    this.timestamps = timestamps;
    this.regions = regions;
    this.fences = fences;
    this.roles = fences.getRoles();
    this.versions = versions;
    this.locks = locks;
    this.moves = moves;
    this.changelog = changelog;
    this.splitKeyFinder = splitKeyFinder;
    this.lineage = lineage;
  }

  public RoleProgress runStep(RoleStep step) {
    KeyRanges bounds = KeyRanges.fromMessages(step.getRangesList());
    checkHeld(step, bounds);
    roles.mergeRole(step.getRole(), timestamps.getGcTs());
    RangeRole role = roles.getRole(step.getRole().getId());
    var progress =
        RoleProgress.newBuilder()
            .setRole(role.toBuilder().clearRanges().clearSettings())
            .setMaxCommitTs(changelog.getMaxCommitTs());
    if (step.getAcceptsAnyHeldParts()) {
      progress.setHeldFingerprint(regions.getHeldRanges().computeFingerprint(bounds));
    }
    switch (step.getActionCase()) {
      case WRITE -> writeChanges(role, bounds, step.getWrite());
      case ERASE -> eraseRanges(role, selectHeld(bounds));
      case INSPECT -> inspectRanges(selectHeld(bounds), progress);
      case INSPECT_HISTORY ->
          inspectHistory(selectHeld(bounds), step.getInspectHistory(), progress);
      case INSPECT_ENTRY -> progress.setHasEntry(lineage.containsEntry(step.getInspectEntry()));
      case UNDO -> undoKeys(role, selectHeld(bounds), step.getUndo());
      case FINISH_REWIND -> finishRewind(role, selectHeld(bounds));
      case ACTION_NOT_SET -> {
        if (!step.hasRole()) {
          progress.setStandbySettings(roles.getStandbyRole().getSettings());
          progress.addAllOpenFences(roles.listOpenFences());
        }
      }
    }
    return progress.build();
  }

  private void checkHeld(RoleStep step, KeyRanges bounds) {
    if (step.getAcceptsAnyHeldParts() && step.hasInspect()) {
      return;
    }
    if (!step.hasHeldFingerprint()) {
      bounds.forEach(regions::checkHeld);
    } else if (regions.getHeldRanges().computeFingerprint(bounds) != step.getHeldFingerprint()) {
      throw new CommandRejectedException(
          Rejection.Reason.WRONG_GROUP, "the group holds other parts of ranges %s", bounds);
    }
  }

  private KeyRanges selectHeld(KeyRanges bounds) {
    return regions.getHeldRanges().getRanges().intersect(bounds);
  }

  /** Rejects a restore into ranges with a role, unless it fills those of a seeding standby. */
  public void checkRestore(BeginRestore command) {
    if (roles.isEmpty()) {
      return;
    }
    for (var message : Iterables.concat(command.getRangesList(), command.getReservedRangesList())) {
      KeyRange range = KeyRange.fromMessage(message);
      boolean isSeed =
          roles.getStandbyRole().getPhase() == Phase.STANDBY
              && roles.getStandbyRanges().encloses(range)
              && roles.listWrittenRanges(range).isEmpty();
      if (!isSeed) {
        checkWritable(range);
      }
    }
  }

  /** Rejects a new rollback of ranges with a role. */
  public void checkRollback(RollbackStep step) {
    KeyRanges.fromMessages(step.getFence().getRangesList()).forEach(this::checkWritable);
  }

  private void checkWritable(KeyRange range) {
    Optional<String> refusal = roles.findWriteRefusal(range);
    if (refusal.isPresent()) {
      throw new InvalidInputException("range %s %s".formatted(range, refusal.get()));
    }
  }

  /**
   * Marks the ranges that a committing seed has filled, and returns the command to run. The history
   * of a seed begins at its own time, and not at this cluster's.
   */
  public EndRestore finishSeed(EndRestore command) {
    KeyRanges ranges = fences.findFence(command.getRestoreId()).orElse(KeyRanges.of());
    if (!command.hasEndTs() || !roles.getStandbyRanges().overlaps(ranges)) {
      return command;
    }
    long seedTs = roles.getStandbyRole().getSeedTs();
    ranges.forEach(range -> roles.setWrittenTs(range, seedTs));
    return command.toBuilder().setEndTs(seedTs).build();
  }

  /** Forgets the written times of the ranges that a repair has erased or created empty. */
  public void forgetRepairedRanges(RepairRegions command) {
    Iterables.concat(command.getStaleRangesList(), command.getMissingRangesList())
        .forEach(range -> roles.clearWrittenTs(KeyRange.fromMessage(range)));
  }

  /**
   * The parts of {@code bounds} that the group does not hold get the same written time. It means
   * nothing there, and lets one entry stand for all regions.
   */
  private void writeChanges(RangeRole role, KeyRanges bounds, StandbyWrite write) {
    checkPhase(role, Phase.STANDBY);
    long afterTs = write.getAfterTs();
    AccessChecker.checkTimestamp("after_ts", afterTs);
    boolean hasEarlierParts =
        bounds.ranges().stream()
            .anyMatch(range -> roles.summarizeWrittenTs(range).getMin() < afterTs);
    if (hasEarlierParts) {
      selectHeld(bounds).forEach(range -> checkWritten(range, afterTs));
    }
    List<Change> changes = write.getChangesList().stream().map(Change::fromMessage).toList();
    for (Change change : changes) {
      Limits.checkKeySize(change.key().size());
      if (!bounds.contains(change.key()) || !regions.holdsKey(change.key())) {
        throw new InvalidInputException("key '%s' is outside the step".formatted(change.key()));
      }
    }
    KeyRanges movingRanges = moves.getMovingRanges();
    for (Change change : changes) {
      // A repetition could revive a key whose delete has been collected.
      if (change.commitTs() > roles.getWrittenTs(change.key())) {
        writeChange(change, movingRanges.contains(change.key()));
      }
    }
    if (hasEarlierParts) {
      bounds.subtract(selectHeld(bounds)).forEach(gap -> roles.setWrittenTs(gap, afterTs));
    }
    bounds.forEach(range -> roles.raiseWrittenTs(range, write.getUntilTs()));
  }

  private void checkWritten(KeyRange range, long afterTs) {
    long writtenTs = roles.summarizeWrittenTs(range).getMin();
    if (writtenTs < afterTs) {
      throw new InvalidInputException(
          "range %s has the standby's writes only up to %d; expected after_ts=%d"
              .formatted(range, writtenTs, afterTs));
    }
  }

  /** No task reads these ranges, so the changelog only serves a move that has copied their rows. */
  private void writeChange(Change change, boolean isMoving) {
    Key key = change.key();
    long commitTs = change.commitTs();
    versions.putVersion(key, versions.readLatestRow(key), commitTs, commitTs, change.value());
    splitKeyFinder.recordWrite(key, change.getLogicalBytes());
    if (isMoving) {
      var mutation = Mutation.newBuilder().setKey(key.toByteString());
      if (change.value() != null) {
        mutation.setValue(change.value());
      }
      changelog.appendRollbackRecord(mutation.build(), commitTs);
    }
  }

  /** Unless a rewind has saved them, the rows that the seed has not written are a client's. */
  private void eraseRanges(RangeRole role, KeyRanges ranges) {
    if (role.getPhase() == Phase.STOPPED) {
      return;
    }
    boolean precedesSeed = role.getIsRewind() && role.getPhase() == Phase.STANDBY;
    if (!precedesSeed) {
      checkPhase(role, Phase.STOPPING);
    }
    ranges.forEach(moves::checkNotMoving);
    for (KeyRange range : ranges) {
      List<KeyRange> writtenRanges = roles.listWrittenRanges(range);
      if (precedesSeed && (fences.isFenced(range) || !writtenRanges.isEmpty())) {
        continue; // The seed has begun, so another reader has erased the range.
      }
      versions.eraseRanges(role.getIsRewind() ? List.of(range) : writtenRanges);
      roles.clearWrittenTs(range);
    }
  }

  private void inspectHistory(KeyRanges ranges, long timestamp, RoleProgress.Builder progress) {
    progress
        .setIsRestored(
            ranges.ranges().stream().anyMatch(range -> fences.isHistoryReplaced(range, timestamp)))
        .setHasHistory(
            roles.listHistoryHolds().stream()
                .anyMatch(
                    hold ->
                        hold.getValue() <= timestamp && ranges.subtract(hold.getKey()).isEmpty()));
  }

  /** The copy of a moving region would keep the versions, because no changelog has an undo. */
  private void undoKeys(RangeRole role, KeyRanges ranges, UndoKeys undo) {
    checkRewind(role);
    ranges.forEach(moves::checkNotMoving);
    undo.getKeysList().stream()
        .map(Key::of)
        .filter(key -> ranges.contains(key) && roles.getWrittenTs(key) == 0)
        .forEach(key -> versions.revertKey(key, role.getSeedTs()));
  }

  private void finishRewind(RangeRole role, KeyRanges ranges) {
    checkRewind(role);
    for (KeyRange range : ranges) {
      KeyRanges.of(range)
          .subtract(new KeyRanges(roles.listWrittenRanges(range)))
          .forEach(part -> roles.setWrittenTs(part, role.getSeedTs()));
    }
  }

  private static void checkRewind(RangeRole role) {
    checkPhase(role, Phase.STANDBY);
    if (!role.getIsRewind()) {
      throw new InvalidInputException("standby %s is not a rewind".formatted(role.getId()));
    }
  }

  private void inspectRanges(KeyRanges ranges, RoleProgress.Builder progress) {
    var written = new LongSummaryStatistics();
    for (KeyRange range : ranges) {
      if (fences.getRollbacks().isFenced(range)) {
        throw new InvalidInputException(
            "range %s is being rolled back; finish or abort that first".formatted(range));
      }
      written.combine(roles.summarizeWrittenTs(range));
    }
    progress
        .setMinWrittenTs(written.getMin())
        .setMaxWrittenTs(written.getMax())
        .addAllLocks(
            Iterables.limit(
                locks.listBlockingLocks(ranges.ranges(), Long.MAX_VALUE), MAX_REPORTED_LOCKS));
  }

  private static void checkPhase(RangeRole role, Phase expected) {
    if (role.getPhase() != expected) {
      throw new InvalidInputException(
          "standby %s has phase %s; expected %s"
              .formatted(role.getId(), role.getPhase(), expected));
    }
  }
}
