package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createFinishMove;
import static io.tidemark.engine.TestCommands.createForget;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRelease;
import static io.tidemark.engine.TestCommands.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import io.tidemark.api.Change;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.Rejection;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A replica on RocksDB, with shorthands for tests. */
record TestGroup(int id, GroupStateMachine machine) {
  List<CommandResult> applyEntry(long epochId, Command... commands) {
    return applyEntry(epochId, ProtocolVersion.LATEST.getNumber(), commands);
  }

  List<CommandResult> applyEntry(long epochId, int protocolVersion, Command... commands) {
    var batch =
        CommandBatch.newBuilder()
            .setEpochId(epochId)
            .setProtocolVersion(protocolVersion)
            .addAllCommands(List.of(commands));
    return machine.applyBatch(readLineage().index() + 1, batch.build());
  }

  Lineage readLineage() {
    return machine.readWatermark().lineage();
  }

  CommandResult tryCommand(Command command) {
    return applyEntry(/* epochId= */ 1, command).getFirst();
  }

  /** Applies the commands as one batch, expects success, and returns the last result. */
  CommandResult applyCommands(Command... commands) {
    List<CommandResult> results = applyEntry(/* epochId= */ 1, commands);
    assertThat(results).noneMatch(result -> result.hasRejection() || result.getKv().hasError());
    return results.getLast();
  }

  TransactionStatus applyForStatus(Command command) {
    return applyCommands(command).getKv().getStatus();
  }

  void assertError(Command command, KvError.Code expectedCode) {
    assertThat(tryCommand(command).getKv().getError().getCode()).isEqualTo(expectedCode);
  }

  void assertRejection(Command command, Rejection.Reason expectedReason) {
    CommandResult result = tryCommand(command);
    assertThat(result.hasRejection()).as("result %s is a rejection", result).isTrue();
    assertThat(result.getRejection().getReason()).isEqualTo(expectedReason);
  }

  /** Commits one write, in the notation of {@link TestCommands#createPrewrite}. */
  void commitWrite(String write, long commitTs) {
    String key = write.split("=", 2)[0];
    long startTs = commitTs - 1;
    applyCommands(createPrewrite(startTs, key, write));
    assertThat(applyForStatus(createCommit(startTs, key, commitTs)).getCommitTs())
        .isEqualTo(commitTs);
    applyCommands(createForget(startTs, key));
  }

  /** Returns the value, null if there is none, or the name of the error code. */
  String readValue(String key, long readTs) {
    var request = GetRequest.newBuilder().setKey(toBytes(key)).setReadTs(readTs);
    KvResult result = machine.executeRead(KvOperation.newBuilder().setGet(request).build());
    if (result.hasError()) {
      return result.getError().getCode().name();
    }
    return result.getGet().hasValue() ? result.getGet().getValue().toStringUtf8() : null;
  }

  /** Returns the whole changelog in the notation of {@link #formatChanges}. */
  List<String> readChangelog() {
    return formatChanges(machine.readChanges(getOffsets(), Integer.MAX_VALUE).changes());
  }

  OffsetRange getOffsets() {
    return machine.getStatus().changelogOffsets();
  }

  /** Returns the commands of the move's phase, with one row in each. */
  Command[] readPages(OutgoingMove move) {
    return Iterators.toArray(machine.readMoveCommands(move, 1), Command.class);
  }

  /** Moves the region of {@code key}, and returns every command that the target has applied. */
  Command[] moveRegion(String key, TestGroup target, long releaseTs) {
    OutgoingMove move = applyCommands(createBeginMove(key, target.id)).getMove();
    Command[] precopyPages = readPages(move);
    Command[] finalPages = readPages(applyCommands(createRelease(move, releaseTs)).getMove());
    Command[] pages =
        Stream.of(precopyPages, finalPages).flatMap(Arrays::stream).toArray(Command[]::new);
    target.applyCommands(pages);
    applyCommands(createFinishMove(move));
    return pages;
  }

  /** Returns {@code key=value@commitTs}, or {@code key@commitTs} for a delete. */
  static List<String> formatChanges(List<Change> changes) {
    return changes.stream()
        .map(
            change ->
                change.key()
                    + (change.value() == null ? "" : "=" + change.value().toStringUtf8())
                    + "@"
                    + change.commitTs())
        .toList();
  }
}
