package io.tidemark.coordinator.client;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.Optional;

/** Asks a cluster whether it still runs a task. It needs neither a coordinator nor storage. */
public record ClusterLiveness(ClusterConfig config) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * Returns the storage URL with which the cluster runs {@code task}, or empty if it does not.
   *
   * @throws InvalidInputException if {@code config} is not that of the task's cluster
   * @throws UnavailableException if the cluster does not answer. That includes metadata servers
   *     that have the task while no node answers: they alone may have survived the loss of a site.
   */
  public Optional<String> findStorageUrl(TaskDescriptor task) {
    if (!config.clusterId().equals(task.clusterId())) {
      throw new InvalidInputException(
          "--cluster names cluster '%s', but incarnation %s belongs to cluster '%s'"
              .formatted(config.clusterId(), task.incarnation(), task.clusterId()));
    }
    try (var metadata = MetadataClient.connectCommand(config, TIMEOUT);
        var channels = new ChannelPool(config)) {
      Optional<TaskRecord> live =
          TaskRegistry.of(metadata)
              .readState()
              .findTask(task.incarnation())
              .filter(TaskRecord::isLive);
      if (live.isPresent()
          && NodeSample.pingNodes(
                  metadata.getMembership().readMembers(MemberRole.NODE), channels, TIMEOUT)
              .isEmpty()) {
        throw new UnavailableException("its metadata servers have the task, but no node answers");
      }
      return live.map(record -> record.spec().storageUrl());
    } catch (InvalidInputException e) {
      // A new cluster may have taken the addresses of the lost one.
      throw new UnavailableException(String.valueOf(e.getMessage()), e);
    }
  }
}
