package io.tidemark.mongodb.capture;

import static io.tidemark.mongodb.client.Documents.createDocument;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.mongodb.bson.RawDocumentWriter;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.Namespaces;
import io.tidemark.mongodb.record.RecordKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Follows {@code config.shards} in the config server's oplog. MongoDB keeps neither a shard's
 * number nor the time of its addition, so each directory continues the previous one. Thread-safe.
 */
record DirectoryReader(Deployment deployment) {
  ShardDirectory readDirectory(long afterTs, Optional<ShardDirectory> previous) {
    Deployment.Root root = deployment.getRoot();
    var oplog = new Oplog(deployment.getReplicaSet(root.address()));
    deployment.refreshClock();
    long closedTs = oplog.appendNote().timestamp();
    if (!root.isSharded()) {
      // This read follows the note, so it finds every conversion up to closedTs.
      ShardIdentity.checkAbsent(oplog.replicaSet());
      return new ShardDirectory(
          closedTs,
          List.of(
              createShard(RecordKeys.FIRST_GROUP, deployment.getRootName(), root.address(), 0)));
    }
    if (previous.isPresent()) {
      try {
        return advanceDirectory(oplog, previous.get(), closedTs);
      } catch (HistoryUnavailableException e) {
        if (afterTs <= previous.get().closedTs()) {
          throw e;
        }
      }
    }
    if (closedTs < afterTs) {
      throw new UnavailableException(
          "the config server has not reached cluster time "
              + ClusterTimes.formatClusterTime(afterTs));
    }
    return advanceDirectory(
        oplog,
        createDirectory(
            oplog.replicaSet(), afterTs, previous.map(ShardDirectory::shards).orElse(List.of())),
        closedTs);
  }

  /**
   * Reads the shards at {@code originTs}. One that is among {@code knownShards} keeps its group.
   */
  private ShardDirectory createDirectory(
      ReplicaSet configServer, long originTs, List<Shard> knownShards) {
    Map<String, String> addresses = readAddresses(configServer, originTs);
    List<Shard> shards = new ArrayList<>(knownShards);
    if (shards.isEmpty() || !shards.getFirst().name().equals(Deployment.CONFIG_SHARD)) {
      shards.clear();
      addShard(shards, Deployment.CONFIG_SHARD, deployment.getRoot().address(), 0);
    }
    shards.replaceAll(
        shard ->
            isLive(shard) && !addresses.containsKey(shard.name())
                ? markRemoved(shard, originTs)
                : shard);
    addresses.forEach((name, address) -> addShard(shards, name, address, 0));
    return new ShardDirectory(originTs, shards, originTs);
  }

  private Map<String, String> readAddresses(ReplicaSet configServer, long timestamp) {
    Map<String, String> addresses =
        new TreeMap<>(Map.of(Deployment.CONFIG_SHARD, deployment.getRoot().address()));
    var command =
        new RawDocumentWriter(128)
            .addFields(
                createDocument(
                    "find", "shards", "batchSize", RecordKeys.MAX_GROUP, "singleBatch", true));
    for (RawElement shard :
        MongoSource.requireHistory(() -> configServer.readAtTime("config", command, timestamp))
            .getField("cursor")
            .getField("firstBatch")
            .listFields()) {
      addresses.putIfAbsent(shard.getField("_id").asString(), shard.getField("host").asString());
    }
    return addresses;
  }

  private ShardDirectory advanceDirectory(Oplog oplog, ShardDirectory previous, long closedTs) {
    if (closedTs <= previous.closedTs()) {
      return previous;
    }
    List<Shard> shards = new ArrayList<>(previous.shards());
    var _ = oplog.readFloorPosition(previous.closedTs());
    BsonDocument filter =
        createDocument(
            "$or",
            List.of(
                createDocument("ns", Namespaces.SHARDS),
                createDocument("op", "c", "o.applyOps.ns", Namespaces.SHARDS)));
    for (RawElement entry :
        oplog.searchEntries(previous.closedTs(), closedTs, filter, Integer.MAX_VALUE)) {
      applyOperation(shards, entry, OplogPosition.ofEntry(entry).timestamp());
    }
    var _ = oplog.readFloorPosition(previous.closedTs());
    Map<String, String> addresses = readAddresses(oplog.replicaSet(), closedTs);
    if (!shards.stream()
        .filter(DirectoryReader::isLive)
        .map(Shard::name)
        .collect(Collectors.toSet())
        .equals(addresses.keySet())) {
      throw new HistoryUnavailableException(
          "the config server was restored or replaced: its oplog does not explain its list of shards");
    }
    shards.replaceAll(
        shard ->
            isLive(shard)
                ? new Shard(
                    shard.group(),
                    shard.range(),
                    shard.addedTs(),
                    shard.removedTs(),
                    shard.name(),
                    addresses.getOrDefault(shard.name(), shard.address()))
                : shard);
    return new ShardDirectory(closedTs, shards, previous.originTs());
  }

  private static void applyOperation(List<Shard> shards, RawElement operation, long timestamp) {
    String type = operation.getField("op").asString();
    RawElement body = operation.getField("o");
    if (type.equals("c") && body.getFirstField().hasName("applyOps")) {
      if (body.findField("prepare") != null || body.findField("partialTxn") != null) {
        throw HistoryUnavailableException.ofDiscardedLog(
            "a prepared or multi-entry transaction changes config.shards");
      }
      body.getFirstField()
          .listFields()
          .forEach(nested -> applyOperation(shards, nested, timestamp));
    } else if (operation.getField("ns").asString().equals(Namespaces.SHARDS)) {
      if (type.equals("i")) {
        addShard(
            shards, body.getField("_id").asString(), body.getField("host").asString(), timestamp);
      } else if (type.equals("d")) {
        String name = body.getField("_id").asString();
        // The config server's log is needed also while it holds no data.
        shards.replaceAll(
            shard ->
                isLive(shard) && shard.name().equals(name) && !name.equals(Deployment.CONFIG_SHARD)
                    ? markRemoved(shard, timestamp)
                    : shard);
      }
    }
  }

  private static void addShard(List<Shard> shards, String name, String address, long addedTs) {
    if (shards.stream().anyMatch(shard -> isLive(shard) && shard.name().equals(name))) {
      return;
    }
    if (shards.size() >= RecordKeys.MAX_GROUP) {
      throw new InvalidInputException(
          "the source has had more than %d shards; start a backup in a new directory"
              .formatted(RecordKeys.MAX_GROUP));
    }
    shards.add(createShard(new GroupId(shards.size() + 1), name, address, addedTs));
  }

  private static Shard createShard(GroupId group, String name, String address, long addedTs) {
    return new Shard(
        group, RecordKeys.getShardRange(group), addedTs, OptionalLong.empty(), name, address);
  }

  private static boolean isLive(Shard shard) {
    return shard.removedTs().isEmpty();
  }

  private static Shard markRemoved(Shard shard, long removedTs) {
    return new Shard(
        shard.group(),
        shard.range(),
        shard.addedTs(),
        OptionalLong.of(removedTs),
        shard.name(),
        shard.address());
  }
}
