package io.tidemark.mongodb.record;

import io.tidemark.api.GroupId;
import java.util.Set;

/** Which collections a backup has. */
public final class Namespaces {
  public static final String SHARDS = "config.shards";
  public static final String DATABASES = "config.databases";
  public static final String COLLECTIONS = "config.collections";
  public static final String CHUNKS = "config.chunks";

  /** A database's primary shard has a document here for each DDL command that is in progress. */
  public static final String DDL_COORDINATORS = "config.system.sharding_ddl_coordinators";

  private static final Set<String> ROUTING_TABLE = Set.of(SHARDS, DATABASES, COLLECTIONS, CHUNKS);

  private Namespaces() {}

  public static String getDatabase(String namespace) {
    return namespace.substring(0, namespace.indexOf('.'));
  }

  public static String getCollection(String namespace) {
    return namespace.substring(namespace.indexOf('.') + 1);
  }

  public static boolean isInternal(String namespace) {
    return namespace.startsWith("config.")
        || namespace.startsWith("admin.")
        || namespace.startsWith("local.");
  }

  /** The profiler's collection is not replicated, so its writes are in no oplog. */
  public static boolean isCaptured(GroupId group, String namespace) {
    return isInternal(namespace)
        ? namespace.equals(DDL_COORDINATORS)
            || (group.equals(RecordKeys.FIRST_GROUP) && ROUTING_TABLE.contains(namespace))
        : !isNamed(namespace, ".system.profile");
  }

  public static boolean isViews(String namespace) {
    return isNamed(namespace, ".system.views");
  }

  private static boolean isNamed(String namespace, String suffix) {
    return namespace.startsWith(suffix, namespace.length() - suffix.length())
        && namespace.indexOf('.') == namespace.length() - suffix.length();
  }

  /** Returns whether a restore needs the documents of a captured collection before all others. */
  static boolean isMetadata(String namespace) {
    return isInternal(namespace) || isViews(namespace);
  }
}
