package io.tidemark.mongodb.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.cache.RemovalListener;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.tidemark.api.InvalidInputException;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.client.MongoErrors;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.record.Namespaces;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** Finds the replica sets behind a URL, and keeps their connections. Thread-safe. */
final class Deployment implements AutoCloseable {
  /** The shard name of a config server, which can also hold data. */
  static final String CONFIG_SHARD = "config";

  private static final Duration GOSSIP_INTERVAL = Duration.ofMillis(20);
  private static final Duration GOSSIP_TIMEOUT = Duration.ofMillis(100);

  /** The config server of a sharded cluster, or the only replica set. */
  record Root(String address, boolean isSharded) {}

  private final MongoUrl url;
  private final ClusterClock clock = new ClusterClock();
  private final Supplier<Root> root = Suppliers.memoize(this::discoverRoot);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Supplier<CompletableFuture<Long>> recentPoll =
      Suppliers.memoizeWithExpiration(
          () -> CompletableFuture.supplyAsync(this::readTimestamp, executor), GOSSIP_INTERVAL);
  private final LoadingCache<String, ReplicaSet> replicaSetsByAddress;

  Deployment(MongoUrl url) {
    this.url = url;
    RemovalListener<String, ReplicaSet> closer =
        removal -> requireNonNull(removal.getValue()).close();
    replicaSetsByAddress =
        CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(10))
            .removalListener(closer)
            .build(CacheLoader.from(address -> new ReplicaSet(url, address, clock)));
  }

  Root getRoot() {
    return root.get();
  }

  private Root discoverRoot() {
    try (MongoClient client = MongoClients.create(url.createSettings().build())) {
      MongoDatabase admin = client.getDatabase("admin");
      ReadPreference anyMember = ReadPreference.primaryPreferred();
      MongoErrors.checkVersion(
          "the source",
          admin.runCommand(
              Documents.createDocument("buildInfo", 1), anyMember, BsonDocument.class));
      BsonDocument status =
          admin.runCommand(
              Documents.createDocument("serverStatus", 1), anyMember, BsonDocument.class);
      BsonDocument hello =
          admin.runCommand(Documents.createDocument("hello", 1), anyMember, BsonDocument.class);
      if (new BsonString("isdbgrid").equals(hello.get("msg"))) {
        return new Root(
            status.getDocument("sharding").getString("configsvrConnectionString").getValue(),
            /* isSharded= */ true);
      }
      if (!hello.containsKey("setName")) {
        throw new InvalidInputException(
            "the source is a standalone server, which has no oplog; convert it to a replica set");
      }
      if (status.containsKey("sharding")) {
        throw new InvalidInputException(
            "the source is a member of a sharded cluster; name that cluster's mongos servers in the URL");
      }
      return new Root(
          hello.getArray("hosts").stream()
              .map(host -> host.asString().getValue())
              .collect(Collectors.joining(",", hello.getString("setName").getValue() + "/", "")),
          /* isSharded= */ false);
    } catch (MongoException e) {
      throw MongoErrors.convertError("the source", e);
    }
  }

  ReplicaSet getReplicaSet(String address) {
    try {
      return replicaSetsByAddress.getUnchecked(address);
    } catch (com.google.common.util.concurrent.UncheckedExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  /** Returns the current address of each replica set, by the name of its shard. */
  Map<String, String> readAddresses() {
    Root current = getRoot();
    ReplicaSet rootSet = getReplicaSet(current.address());
    Map<String, String> addresses = new TreeMap<>();
    if (current.isSharded()) {
      for (BsonDocument shard :
          rootSet.findOnPrimary(Namespaces.SHARDS, new BsonDocument(), ReadConcern.MAJORITY)) {
        addresses.put(shard.getString("_id").getValue(), shard.getString("host").getValue());
      }
    }
    addresses.put(getRootName(), current.address());
    return addresses;
  }

  String getRootName() {
    return getRoot().isSharded() ? CONFIG_SHARD : getReplicaSet(getRoot().address()).getName();
  }

  /** Calls {@code call} for all replica sets at once, and returns the results by shard name. */
  <T> Map<String, CompletableFuture<T>> callReplicaSets(Function<ReplicaSet, T> call) {
    Map<String, CompletableFuture<T>> results = new TreeMap<>();
    readAddresses()
        .forEach(
            (name, address) ->
                results.put(
                    name,
                    CompletableFuture.supplyAsync(
                        () -> call.apply(getReplicaSet(address)), executor)));
    return results;
  }

  /** Returns the highest cluster time of all primaries. One of them can be ahead of any mongos. */
  long readTimestamp() {
    try {
      callReplicaSets(Deployment::pingPrimary).values().forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
    return clock.getTimestamp();
  }

  /** Returns the highest cluster time that this process or the root's primary knows. */
  long readRootTimestamp() {
    pingPrimary(getReplicaSet(getRoot().address()));
    return clock.getTimestamp();
  }

  @CanIgnoreReturnValue
  private static BsonDocument pingPrimary(ReplicaSet replicaSet) {
    replicaSet.checkSupported();
    return replicaSet.runOnPrimary("admin", Documents.createDocument("ping", 1));
  }

  /** Learns the cluster times of the shards that answer at once. A failure costs only lag. */
  void refreshClock() {
    var _ =
        recentPoll
            .get()
            .exceptionally(_ -> 0L)
            .completeOnTimeout(0L, GOSSIP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    replicaSetsByAddress.invalidateAll();
  }
}
