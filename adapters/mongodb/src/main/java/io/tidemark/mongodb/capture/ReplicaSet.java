package io.tidemark.mongodb.capture;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import io.tidemark.api.InvalidInputException;
import io.tidemark.mongodb.bson.RawDocumentWriter;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.client.MongoErrors;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.Namespaces;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/** The connections to one shard, to the config server, or to a plain replica set. Thread-safe. */
final class ReplicaSet implements AutoCloseable {
  private static final int MAX_TIME_MILLIS = 15_000;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(30);

  private final String name;
  private final MongoClient client;
  private final ClusterClock clock;
  private final Supplier<Boolean> configurationCheck =
      Suppliers.memoizeWithExpiration(this::checkConfiguration, CHECK_INTERVAL);

  /** Connects to {@code address}, which is {@code NAME/HOST:PORT,...}. */
  ReplicaSet(MongoUrl url, String address, ClusterClock clock) {
    this.clock = clock;
    name = address.substring(0, address.indexOf('/'));
    List<ServerAddress> hosts =
        Splitter.on(',')
            .splitToStream(address.substring(name.length() + 1))
            .map(ServerAddress::new)
            .toList();
    client =
        MongoClients.create(
            url.createSettings()
                .applyToClusterSettings(
                    cluster ->
                        cluster
                            .hosts(hosts)
                            .requiredReplicaSetName(name)
                            .mode(com.mongodb.connection.ClusterConnectionMode.MULTIPLE))
                .applyToSocketSettings(
                    socket -> socket.readTimeout(MAX_TIME_MILLIS + 5000, TimeUnit.MILLISECONDS))
                .build());
  }

  String getName() {
    return name;
  }

  @Override
  public String toString() {
    return "replica set " + name;
  }

  /** Throws {@link InvalidInputException} if the version or the configuration is not supported. */
  void checkSupported() {
    var _ = configurationCheck.get();
  }

  private boolean checkConfiguration() {
    BsonDocument buildInfo = Documents.createDocument("buildInfo", 1);
    MongoErrors.checkVersion(toString(), runOnPrimary("admin", buildInfo));
    BsonDocument config =
        runOnPrimary("admin", Documents.createDocument("replSetGetConfig", 1))
            .getDocument("config");
    if (!config.getBoolean("writeConcernMajorityJournalDefault", BsonBoolean.TRUE).getValue()) {
      throw new InvalidInputException(
          this
              + " has writeConcernMajorityJournalDefault=false, so a restart can lose writes that the backup has read; set it to true");
    }
    return true;
  }

  @CanIgnoreReturnValue
  RawBsonDocument runOnPrimary(String database, BsonDocument command) {
    return runCommand(database, command, ReadPreference.primary());
  }

  /**
   * Runs a read at exactly {@code timestamp}, on a member of the URL's read preference. It is a
   * plain command, because a driver's helpers can drop {@code atClusterTime} without an error.
   */
  RawElement readAtTime(String database, RawDocumentWriter command, long timestamp) {
    command.addFields(
        Documents.createDocument(
            "readConcern",
            Documents.createDocument(
                "level", "snapshot", "atClusterTime", ClusterTimes.toClusterTime(timestamp)),
            "maxTimeMS",
            MAX_TIME_MILLIS));
    return RawElement.ofDocument(
        runCommand(
            database, command.finish(BsonType.DOCUMENT).asDocument(), client.getReadPreference()));
  }

  private RawBsonDocument runCommand(
      String database, BsonDocument command, ReadPreference preference) {
    return callInSession(
        /* isCausal= */ false,
        session ->
            client
                .getDatabase(database)
                .runCommand(session, command, preference, RawBsonDocument.class));
  }

  /** Returns all matches that the primary has, with {@code readConcern}. */
  List<BsonDocument> findOnPrimary(String namespace, BsonDocument filter, ReadConcern readConcern) {
    return callInSession(
        /* isCausal= */ false,
        session ->
            getCollection(namespace)
                .withReadPreference(ReadPreference.primary())
                .withReadConcern(readConcern)
                .find(session, filter)
                .into(new ArrayList<BsonDocument>()));
  }

  MongoCollection<RawBsonDocument> getCollection(String namespace) {
    return client
        .getDatabase(Namespaces.getDatabase(namespace))
        .getCollection(Namespaces.getCollection(namespace), RawBsonDocument.class);
  }

  ClientSession startSession(boolean isCausal) {
    ClientSession session =
        client.startSession(ClientSessionOptions.builder().causallyConsistent(isCausal).build());
    clock.advanceSession(session);
    return session;
  }

  <T> T callInSession(boolean isCausal, Function<ClientSession, T> call) {
    try (ClientSession session = startSession(isCausal)) {
      T result = call.apply(session);
      clock.observeSession(session);
      return result;
    } catch (MongoException e) {
      throw MongoErrors.convertError(toString(), e);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
