package io.tidemark.placement.metadata;

import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.Map;

/** The entry point to the znodes of the bundled store. Thread-safe. */
public final class StoreMetadata {
  private final ZooKeeperSession session;
  private final Document<GroupTable> groupTable;
  private final Document<LossyOverrides> lossyOverrides;
  private final ShutdownRecords shutdownRecords;
  private final DocumentDirectory<ReplicaProgress> replicaProgress;

  private StoreMetadata(MetadataClient metadata) {
    session = metadata.getSession();
    groupTable =
        new Document<>(
            session, "/groups", GroupTable.class, GroupTable.EMPTY, new GroupTableDiffer());
    lossyOverrides =
        new Document<>(session, "/lossy-overrides", LossyOverrides.class, LossyOverrides.EMPTY);
    shutdownRecords = new ShutdownRecords(session);
    replicaProgress = new DocumentDirectory<>(session, "/replica-progress", ReplicaProgress.class);
  }

  public static StoreMetadata of(MetadataClient metadata) {
    return metadata.getHandle(StoreMetadata.class, StoreMetadata::new);
  }

  public Document<GroupTable> getGroupTable() {
    return groupTable;
  }

  public Document<LossyOverrides> getLossyOverrides() {
    return lossyOverrides;
  }

  public ShutdownRecords getShutdownRecords() {
    return shutdownRecords;
  }

  public RejoinMarker getRejoinMarker() {
    return new RejoinMarker(session);
  }

  public TimestampBound getTimestampBound() {
    return new TimestampBound(session);
  }

  public ReplicaProgress readReplicaProgress(String node) {
    return replicaProgress.readValue(node).orElse(new ReplicaProgress(Map.of()));
  }

  public void writeReplicaProgress(String node, ReplicaProgress progress) {
    replicaProgress.putValue(node, progress);
  }

  public void deleteReplicaProgress(String node) {
    replicaProgress.deleteValue(node);
  }
}
