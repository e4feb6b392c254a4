package io.tidemark.mongodb.restore;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.client.MongoErrors;
import io.tidemark.mongodb.client.MongoUrl;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/** Runs commands in the target. It has no read timeout, because an index build can take hours. */
final class TargetClient implements AutoCloseable {
  static final BsonDocument MAJORITY =
      Documents.createDocument("writeConcern", Documents.createDocument("w", "majority"));

  /** The codes of a lost connection, a failover, a shutdown or a concurrent operation. */
  private static final Set<Integer> TRANSIENT_CODES =
      Set.of(
          6, 7, 43, 46, 50, 63, 64, 82, 83, 89, 91, 117, 133, 134, 150, 175, 189, 202, 262, 358,
          9001, 10107, 11600, 11602, 13388, 13435, 13436);

  private final MongoClient client;
  private final Supplier<Boolean> shardingCheck =
      Suppliers.memoize(
          () -> runCommand("admin", Documents.createDocument("hello", 1)).containsKey("msg"));

  TargetClient(MongoUrl url) {
    client =
        MongoClients.create(
            url.createSettings()
                .readPreference(ReadPreference.primary())
                .writeConcern(WriteConcern.MAJORITY)
                .readConcern(ReadConcern.LOCAL)
                .build());
  }

  boolean isSharded() {
    return shardingCheck.get();
  }

  <T> T callClient(Function<MongoClient, T> call) {
    try {
      return call.apply(client);
    } catch (MongoCommandException e) {
      TidemarkException converted = MongoErrors.convertError("the target", e);
      throw converted instanceof UnavailableException
          ? createError(e.getErrorCode(), MongoErrors.describeError(e))
          : converted;
    } catch (MongoException e) {
      throw MongoErrors.convertError("the target", e);
    }
  }

  @CanIgnoreReturnValue
  BsonDocument runCommand(String database, BsonDocument command) {
    BsonDocument reply =
        callClient(it -> it.getDatabase(database).runCommand(command, BsonDocument.class));
    if (reply.containsKey("writeConcernError")) {
      throw new UnavailableException(
          "the target has not replicated a write: "
              + reply.getDocument("writeConcernError").get("errmsg"));
    }
    return reply;
  }

  void runWrite(String database, BsonDocument command) {
    command.putAll(MAJORITY);
    runCommand(database, command);
  }

  static TidemarkException createError(int code, String description) {
    return TRANSIENT_CODES.contains(code)
        ? new UnavailableException("the target failed: " + description)
        : new InvalidInputException("the target refused a command: " + description);
  }

  @Override
  public void close() {
    client.close();
  }
}
