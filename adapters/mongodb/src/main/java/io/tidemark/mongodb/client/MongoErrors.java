package io.tidemark.mongodb.client;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import org.bson.BsonDocument;

/** Converts the driver's exceptions. */
public final class MongoErrors {
  private static final int UNAUTHORIZED = 13;

  private MongoErrors() {}

  /** Returns an error that the operator must correct, or else one that a retry may clear. */
  public static TidemarkException convertError(String serverName, MongoException error) {
    if (error instanceof MongoSecurityException) {
      return new InvalidInputException(
          "%s refused the URL's credentials; create the user there, also on each shard, as docs/mongodb.md shows"
              .formatted(serverName),
          error);
    }
    if (error.getCode() == UNAUTHORIZED) {
      // The rest of the message quotes the command, which can contain a document.
      return new InvalidInputException(
          "%s refused a command (%s); grant the roles that docs/mongodb.md lists"
              .formatted(serverName, describeError(error).replaceFirst("(?s)\\{ (\\w+):.*", "$1")),
          error);
    }
    return new UnavailableException(
        "%s failed: %s".formatted(serverName, describeError(error)), error);
  }

  public static String describeError(MongoException error) {
    return error instanceof MongoCommandException command
        ? command.getErrorCodeName() + ": " + command.getErrorMessage()
        : String.valueOf(error.getMessage());
  }

  /** Throws {@link InvalidInputException} unless {@code buildInfo} is of a tested release. */
  public static void checkVersion(String serverName, BsonDocument buildInfo) {
    String version = buildInfo.getString("version").getValue();
    if (!version.startsWith("8.3.")) {
      throw new InvalidInputException(
          "%s runs MongoDB %s, but only 8.3 is tested. The formats of the oplog and the catalog differ between releases"
              .formatted(serverName, version));
    }
  }
}
