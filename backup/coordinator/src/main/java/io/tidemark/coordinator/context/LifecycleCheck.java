package io.tidemark.coordinator.context;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.ReadCheckpointRequest;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Checks that a stored lifecycle is in the location that the nodes use. A coordinator cannot tell a
 * copy from the original by itself, and a command in a copy fences no publish in the original.
 */
public record LifecycleCheck(CoordinatorContext context) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** A node's answer: the lifecycle that it has read, or why it has none. */
  private record Reading(Optional<Lifecycle> lifecycle, String description) {}

  public void confirmLifecycle(TaskSpec spec, Lifecycle expected) {
    confirmLifecycle(
        spec.storageUrl(), new BackupLayout(spec.name(), spec.incarnation()), expected);
  }

  /**
   * Throws {@link UnavailableException} unless most of the sampled nodes that can read the
   * checkpoint object find {@code expected} in it, or a later command.
   */
  public void confirmLifecycle(String storageUrl, BackupLayout layout, Lifecycle expected) {

    var request =
        ReadCheckpointRequest.newBuilder()
            .setStorageUrl(storageUrl)
            .setTask(layout.task().value())
            .setIncarnation(layout.incarnation().value())
            .build();
    List<Member> nodes = NodeSample.selectNodes(context.getNodes());
    List<Reading> readings =
        ConcurrentCalls.mapAll(
            nodes, Math.max(1, nodes.size()), node -> readLifecycle(node, layout, request));
    List<Lifecycle> lifecycles =
        readings.stream().flatMap(reading -> reading.lifecycle().stream()).toList();
    long confirmedCount =
        lifecycles.stream().filter(lifecycle -> lifecycle.satisfiesRequest(expected)).count();
    if (2 * confirmedCount <= lifecycles.size()) {
      throw new UnavailableException(
          "%s is %s in the storage location of %s, but the nodes do not confirm that: %s; check the mount or the S3 endpoint"
              .formatted(
                  layout.getCheckpointName(),
                  expected.state(),
                  context.name(),
                  readings.stream().map(Reading::description).sorted().toList()));
    }
  }

  private Reading readLifecycle(Member node, BackupLayout layout, ReadCheckpointRequest request) {
    try {
      var stub =
          AgentGrpc.newBlockingStub(context.channels().getChannel(node.name(), node.address()))
              .withDeadlineAfter(CALL_TIMEOUT);
      byte[] content =
          RpcErrors.call(() -> stub.readCheckpoint(request)).getContent().toByteArray();
      Lifecycle lifecycle =
          CheckpointCodec.decodeCheckpoint(layout.getCheckpointName(), content).lifecycle();
      return new Reading(Optional.of(lifecycle), node.name() + " reads " + lifecycle.state());
    } catch (TidemarkException e) {
      return new Reading(Optional.empty(), node.name() + ": " + e.getMessage());
    }
  }
}
