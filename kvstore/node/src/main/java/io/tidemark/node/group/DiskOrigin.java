package io.tidemark.node.group;

import io.tidemark.api.InvalidInputException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.replication.ReplicaHost;
import io.tidemark.runtime.file.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Ties a node's replicas to the initialization that created their groups. A second initialization
 * with the same cluster ID reuses the group IDs, so its groups would overwrite or delete the
 * replicas of a node that was down at the time. Thread-safe.
 */
public final class DiskOrigin {
  /** The ID is empty until a node first uses the group table. */
  private record Initialization(String id) {}

  private final Path dataDirectory;
  private final Path file;
  private final ReplicaHost replicaHost;
  private final Document<Initialization> initialization;
  private volatile boolean isVerified;

  public DiskOrigin(Path dataDirectory, ReplicaHost replicaHost, MetadataClient metadata) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve("initialization-id");
    this.replicaHost = replicaHost;
    initialization =
        metadata.openDocument("initialization", Initialization.class, new Initialization(""));
  }

  /**
   * Records the cluster's initialization on the disk. Call it before acting on a group table.
   *
   * @throws InvalidInputException if the disk has replicas of another initialization
   */
  public void verifyDisk() {
    if (isVerified) {
      return;
    }
    String diskId = readDiskId();
    String clusterId = proposeId(diskId);
    if (!diskId.isEmpty() && !diskId.equals(clusterId)) {
      throw new InvalidInputException(
          ("%s has replicas from initialization %s, but the cluster has since been initialized again, as %s;"
                  + " keep the directory for 'metadata rebuild', or start the node on an empty one")
              .formatted(dataDirectory, diskId, clusterId));
    }
    if (diskId.isEmpty()) {
      TextFiles.writeText(file, clusterId + "\n");
    }
    isVerified = true;
  }

  Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns the initialization of the stored replicas, or an empty string. */
  public String readDiskId() {
    return Files.exists(file) && !replicaHost.listStoredGroups().isEmpty()
        ? TextFiles.readText(file).strip()
        : "";
  }

  /** Returns the cluster's ID, which becomes {@code id}, or a random one, unless it is set. */
  public String proposeId(String id) {
    var proposal = new Initialization(id.isEmpty() ? UUID.randomUUID().toString() : id);
    return initialization.updateValue(current -> current.id().isEmpty() ? proposal : current).id();
  }
}
