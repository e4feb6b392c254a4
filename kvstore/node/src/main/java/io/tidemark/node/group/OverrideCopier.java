package io.tidemark.node.group;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.ReplicaHost;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link OverrideFiles} current, and writes back the overrides that the metadata has lost.
 * Without them, a discarded log can win an election and an unrepaired group serves. Thread-safe.
 */
public final class OverrideCopier {
  private static final Logger logger = LoggerFactory.getLogger(OverrideCopier.class);

  private final MetadataClient metadata;
  private final DiskOrigin origin;
  private final OverrideFiles files;

  /** Call it before a replica starts. */
  public OverrideCopier(MetadataClient metadata, DiskOrigin origin, ReplicaHost replicaHost)
      throws IOException {
    this.metadata = metadata;
    this.origin = origin;
    files = new OverrideFiles(origin.getDataDirectory());
    if (replicaHost.listStoredGroups().isEmpty()) {
      files.deleteCopy(); // It may be from another initialization.
    }
  }

  /** Copies the record in both directions, and numbers the replicas that are current. */
  public void updateFiles(HostedGroups groups) {
    StoreMetadata store = StoreMetadata.of(metadata);
    if (store.getGroupTable().getCachedValue().groups().isEmpty()) {
      return;
    }
    origin.verifyDisk();
    copyRecord();
    for (HostedGroup group : groups.listGroups()) {
      if (group.getReplica().isCaughtUp() && files.findNumber(group.getId()).isEmpty()) {
        files.writeNumber(group.getId(), 0);
      }
    }
  }

  /** Returns once the disk has every override that this process has read or written. */
  synchronized void copyRecord() {
    Document<LossyOverrides> record = StoreMetadata.of(metadata).getLossyOverrides();
    LossyOverrides copy = files.readCopy();
    LossyOverrides merged = copy.withNewerEntries(record.getCachedValue());
    if (!merged.equals(copy)) {
      files.writeCopy(merged);
    }
    if (!merged.equals(LossyOverrides.EMPTY)) {
      restoreRecord(record, merged);
    }
  }

  /** Marks this disk as one that {@code override} does not exclude. */
  void writeNumber(LossyOverride override) {
    files.writeNumber(override.group(), override.number());
  }

  /** Adds what {@code record} lacks of {@code copy}, and returns its current value. */
  @CanIgnoreReturnValue
  public static LossyOverrides restoreRecord(Document<LossyOverrides> record, LossyOverrides copy) {
    LossyOverrides current = record.readValue();
    if (current.withNewerEntries(copy).equals(current)) {
      return current;
    }
    logger.warn("Restoring the overrides that the metadata has lost from {}", copy);
    return record.updateValue(value -> value.withNewerEntries(copy));
  }
}
