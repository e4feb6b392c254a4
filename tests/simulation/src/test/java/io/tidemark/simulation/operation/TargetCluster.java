package io.tidemark.simulation.operation;

import io.tidemark.api.GroupId;
import io.tidemark.restore.operation.OperationMachine.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The groups, the metadata and the clock that the processes of one operation share. */
final class TargetCluster {
  enum Kind {
    RESTORE,
    ROLLBACK
  }

  private final Kind kind;
  private final List<TargetGroup> groups =
      IntStream.rangeClosed(1, 4).mapToObj(id -> new TargetGroup(new GroupId(id))).toList();

  /** Every version of the operation's record, so that the metadata can revert to any. */
  private final List<Phase> phases = new ArrayList<>(List.of(Phase.UNRECORDED, Phase.STAGING));

  private boolean hasRecordedLoss;
  private boolean hasBeenComplete;
  private long lastTs;

  TargetCluster(Kind kind) {
    this.kind = kind;
  }

  Kind getKind() {
    return kind;
  }

  List<TargetGroup> listGroups() {
    return groups;
  }

  /** A rollback leaves out the first and the last group. */
  List<TargetGroup> listWrittenGroups() {
    return kind == Kind.RESTORE ? groups : groups.subList(1, 3);
  }

  /** A range of a rollback moves to the last group as soon as it has no fence after a commit. */
  List<TargetGroup> locateRanges() {
    TargetGroup source = groups.get(2);
    return kind == Kind.ROLLBACK && !source.hasFence() && !source.getWriteTimestamps().isEmpty()
        ? List.of(groups.get(1), groups.get(3))
        : listWrittenGroups();
  }

  long fetchTimestamp() {
    return ++lastTs;
  }

  Phase getPhase() {
    return phases.getLast();
  }

  void setPhase(Phase phase) {
    phases.add(phase);
  }

  int getVersionCount() {
    return phases.size();
  }

  void revertMetadata(int versionCount) {
    phases.subList(versionCount, phases.size()).clear();
  }

  void recordLoss() {
    hasRecordedLoss = true;
  }

  boolean hasRecordedLoss() {
    return hasRecordedLoss;
  }

  List<Long> listWriteTimestamps() {
    return groups.stream().flatMap(group -> group.getWriteTimestamps().stream()).toList();
  }

  /** Returns whether exactly the operation's writes are committed, at one timestamp. */
  boolean isComplete() {
    return listWrittenGroups().stream()
            .allMatch(group -> group.getWriteTimestamps().size() == TargetGroup.WRITE_COUNT)
        && listWriteTimestamps().size() == listWrittenGroups().size() * TargetGroup.WRITE_COUNT
        && listWriteTimestamps().stream().distinct().count() == 1;
  }

  boolean hasFence() {
    return groups.stream().anyMatch(TargetGroup::hasFence);
  }

  /** Returns whether the operation is complete, or was so before a group lost entries. */
  boolean hasBeenComplete() {
    return hasBeenComplete || isComplete();
  }

  void revertGroup(TargetGroup group, int entryCount) {
    hasBeenComplete |= isComplete();
    group.revertLog(entryCount);
  }
}
