package io.tidemark.engine;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.RollbackRequest;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.AdvanceRetention;
import io.tidemark.engine.proto.BeginMove;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommitCursor;
import io.tidemark.engine.proto.MergeRegions;
import io.tidemark.engine.proto.OpenStream;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.ReleaseRegion;
import io.tidemark.engine.proto.SplitRegions;
import java.util.Arrays;
import java.util.List;

/** Builds commands from UTF-8 keys and small timestamps. */
final class TestCommands {
  /** How long after its start a test transaction expires. */
  static final long LOCK_TTL = 1000;

  private TestCommands() {}

  static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static KeyRange createRange(String startKey, String endKey) {
    return KeyRange.ofUtf8(startKey, endKey);
  }

  /** Each write is {@code key=value}, or a bare key for a delete. */
  static Command createPrewrite(long startTs, String primaryKey, String... writes) {
    var request =
        PrewriteRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(toBytes(primaryKey))
            .setExpiryTs(startTs + LOCK_TTL);
    for (String write : writes) {
      String[] parts = write.split("=", 2);
      var mutation = request.addMutationsBuilder().setKey(toBytes(parts[0]));
      if (parts.length == 2) {
        mutation.setValue(toBytes(parts[1]));
      }
    }
    return createCommand(KvOperation.newBuilder().setPrewrite(request));
  }

  /** As {@link #createPrewrite} with {@code allows_later_commit}, and the primary in group 1. */
  static Command createLaterCommitPrewrite(long startTs, String primaryKey, String... writes) {
    Command.Builder command = createPrewrite(startTs, primaryKey, writes).toBuilder();
    command.getKvBuilder().getPrewriteBuilder().setAllowsLaterCommit(true).setPrimaryGroup(1);
    return command.build();
  }

  static Command createCommit(long startTs, String primaryKey, long commitTs) {
    var request = CommitRequest.newBuilder().setStartTs(startTs).setPrimaryKey(toBytes(primaryKey));
    return createCommand(KvOperation.newBuilder().setCommit(request.setCommitTs(commitTs)));
  }

  static Command createRollback(long startTs, String primaryKey) {
    var request =
        RollbackRequest.newBuilder().setStartTs(startTs).setPrimaryKey(toBytes(primaryKey));
    return createCommand(KvOperation.newBuilder().setRollback(request));
  }

  /** Checks a transaction, and pushes it if it is live. */
  static Command createCheck(long startTs, String primaryKey, long currentTs) {
    var request =
        CheckTransactionRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(toBytes(primaryKey))
            .setCurrentTs(currentTs)
            .setLockExpiryTs(startTs + LOCK_TTL)
            .setPush(true);
    return createCommand(KvOperation.newBuilder().setCheckTransaction(request));
  }

  static Command createResolve(long startTs, TransactionStatus status, String... keys) {
    var request = ResolveLocksRequest.newBuilder().setStartTs(startTs).setStatus(status);
    Arrays.stream(keys).map(TestCommands::toBytes).forEach(request::addKeys);
    return createCommand(KvOperation.newBuilder().setResolveLocks(request));
  }

  static Command createHeartbeat(long startTs, String primaryKey, long expiryTs) {
    var request =
        TransactionHeartbeatRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(toBytes(primaryKey));
    return createCommand(KvOperation.newBuilder().setHeartbeat(request.setExpiryTs(expiryTs)));
  }

  static Command createForget(long startTs, String primaryKey) {
    var request =
        ForgetTransactionRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(toBytes(primaryKey));
    return createCommand(KvOperation.newBuilder().setForgetTransaction(request));
  }

  static Command createCommand(KvOperation.Builder operation) {
    return Command.newBuilder().setKv(operation).build();
  }

  static Command createClose(long timestamp) {
    return Command.newBuilder().setCloseTimestamp(timestamp).build();
  }

  /** Raises both the retention and the garbage collection timestamp. */
  static Command createRetention(long timestamp, long registryVersion, String... liveIncarnations) {
    var command =
        AdvanceRetention.newBuilder()
            .setRetentionTs(timestamp)
            .setGcTs(timestamp)
            .setRegistryVersion(registryVersion)
            .addAllLiveIncarnations(List.of(liveIncarnations));
    return Command.newBuilder().setAdvanceRetention(command).build();
  }

  static Command createOpenStream(String incarnation, long registryVersion, long floorTs) {
    var command =
        OpenStream.newBuilder().setIncarnation(incarnation).setRegistryVersion(registryVersion);
    return Command.newBuilder().setOpenStream(command.setFloorTs(floorTs)).build();
  }

  static Command createCommitCursor(String incarnation, long offset) {
    return Command.newBuilder()
        .setCommitCursor(CommitCursor.newBuilder().setIncarnation(incarnation).setOffset(offset))
        .build();
  }

  static Command createSplit(String... keys) {
    var command = SplitRegions.newBuilder();
    Arrays.stream(keys).map(TestCommands::toBytes).forEach(command::addSplitKeys);
    return Command.newBuilder().setSplitRegions(command).build();
  }

  static Command createMerge(String boundaryKey) {
    return Command.newBuilder()
        .setMergeRegions(MergeRegions.newBuilder().setBoundaryKey(toBytes(boundaryKey)))
        .build();
  }

  static Command createBeginMove(String key, int targetGroup) {
    return Command.newBuilder()
        .setBeginMove(BeginMove.newBuilder().setKey(toBytes(key)).setTargetGroup(targetGroup))
        .build();
  }

  static Command createRelease(OutgoingMove move, long releaseTs) {
    var command =
        ReleaseRegion.newBuilder().setSequence(move.getSequence()).setReleaseTs(releaseTs);
    return Command.newBuilder().setReleaseRegion(command).build();
  }

  static Command createFinishMove(OutgoingMove move) {
    return Command.newBuilder().setFinishMove(move.getSequence()).build();
  }

  static Command createAbortMove(OutgoingMove move) {
    return Command.newBuilder().setAbortMove(move.getSequence()).build();
  }
}
