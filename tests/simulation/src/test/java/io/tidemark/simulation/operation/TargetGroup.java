package io.tidemark.simulation.operation;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.CreateRegions;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.engine.proto.RollbackState;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.simulation.environment.InMemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One group's production state machine, and the writes of the operation that it has committed. */
final class TargetGroup {
  static final String OPERATION_ID = "operation";
  static final int WRITE_COUNT = 2;

  /** The number of ended operations that a group remembers. */
  private static final int REMEMBERED_END_COUNT = 64;

  private final GroupId id;
  private final List<Command> log = new ArrayList<>();
  private final List<Long> writeTimestamps = new ArrayList<>();
  private GroupStateMachine machine;

  TargetGroup(GroupId id) {
    this.id = id;
    machine = new GroupStateMachine(id, new InMemoryStorage());
    var _ =
        applyCommand(
            Command.newBuilder()
                .setCreateRegions(CreateRegions.newBuilder().addRanges(getRange().toMessage())));
  }

  GroupId getId() {
    return id;
  }

  KeyRange getRange() {
    return KeyRange.ofPrefix(Key.ofUtf8(id + "/"));
  }

  /** Returns one element for each committed write. All writes of a restore have timestamp 0. */
  List<Long> getWriteTimestamps() {
    return writeTimestamps;
  }

  int getEntryCount() {
    return log.size();
  }

  Optional<RollbackState> findRollback() {
    return machine.listRollbacks().stream().findFirst();
  }

  boolean hasFence() {
    return findRollback().isPresent() || machine.listRestores().getRestoresCount() > 0;
  }

  GroupState getState() {
    if (hasFence()) {
      return findRollback().filter(RollbackState::hasPlan).isPresent()
          ? GroupState.PREPARED
          : GroupState.FENCED;
    }
    return machine.listRestores().getCommittedRestoreIdsList().contains(OPERATION_ID)
        ? GroupState.COMMITTED
        : GroupState.ABSENT;
  }

  /** Throws {@link InvalidInputException} if the group rejects {@code command}. */
  CommandResult applyCommand(Command.Builder command) {
    CommandResult result = appendEntry(command.build());
    if (result.hasRejection()) {
      throw new InvalidInputException(result.getRejection().getMessage());
    }
    return result;
  }

  /** Loses the entries after the first {@code entryCount}, as a quorum with old disks does. */
  void revertLog(int entryCount) {
    List<Command> keptEntries = List.copyOf(log.subList(0, entryCount));
    log.clear();
    writeTimestamps.clear();
    machine = new GroupStateMachine(id, new InMemoryStorage());
    keptEntries.forEach(this::appendEntry);
  }

  /** Ends so many other operations that the group forgets an earlier end. */
  void evictEndedIds() {
    for (int index = 0; index < REMEMBERED_END_COUNT; index++) {
      var end = EndRestore.newBuilder().setRestoreId("other-" + log.size()).setEndTs(1);
      var _ = applyCommand(Command.newBuilder().setEndRestore(end));
    }
  }

  private CommandResult appendEntry(Command command) {
    boolean hadFence = hasFence();
    long appliedChunkCount = findRollback().map(RollbackState::getNextChunk).orElse(0L);
    log.add(command);
    var batch =
        CommandBatch.newBuilder()
            .setProtocolVersion(ProtocolVersion.LATEST.getNumber())
            .addCommands(command);
    CommandResult result = machine.applyBatch(log.size(), batch.build()).getFirst();
    findRollback()
        .filter(rollback -> rollback.getNextChunk() > appliedChunkCount)
        .ifPresent(rollback -> writeTimestamps.add(rollback.getCommitTs()));
    if (command.getEndRestore().hasEndTs() && hadFence && !hasFence()) {
      writeTimestamps.addAll(List.of(0L, 0L));
    }
    return result;
  }
}
