package io.tidemark.coordinator.client;

import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.storage.StorageUrl;
import java.time.Duration;

/** Asks a cluster whether it still runs a task. It needs neither a coordinator nor storage. */
public record ClusterLiveness(ClusterConfig config) {
  /**
   * Returns whether the registry has {@code task} as a live task in {@code storageUrl}, and a node
   * answers. Metadata servers alone may have survived the loss of a site.
   *
   * @throws UnavailableException if the metadata servers do not answer within {@code timeout}
   */
  public boolean isRunningTask(TaskDescriptor task, String storageUrl, Duration timeout) {
    if (!config.clusterId().equals(task.clusterId())) {
      return false;
    }
    try (var metadata = MetadataClient.connectCommand(config, timeout);
        var channels = new ChannelPool(config)) {
      boolean isRegistered =
          TaskRegistry.of(metadata)
              .readState()
              .findTask(task.incarnation())
              .filter(TaskRecord::isLive)
              // Another URL is that of a second copy, which may be closed.
              .filter(
                  live ->
                      StorageUrl.parse(live.spec().storageUrl())
                          .equals(StorageUrl.parse(storageUrl)))
              .isPresent();
      return isRegistered
          && !NodeSample.pingNodes(
                  metadata.getMembership().readMembers(MemberRole.NODE), channels, timeout)
              .isEmpty();
    }
  }
}
