package io.tidemark.coordinator.status;

import io.grpc.StatusRuntimeException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskOwnerGrpc;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.function.Function;

/** Queries the elected coordinator. Each call throws {@link TidemarkException} if there is none. */
record OwnerClient(MetadataClient metadata, ChannelPool channels, Duration timeout) {
  TaskProgress getTaskProgress(TaskRecord task) {
    return callOwner(stub -> stub.getTaskProgress(TaskLookup.createReference(task)));
  }

  KeySpaceSummary summarizeKeySpace(TaskRecord task) {
    return callOwner(stub -> stub.summarizeKeySpace(TaskLookup.createReference(task)));
  }

  private <T> T callOwner(Function<TaskOwnerGrpc.TaskOwnerBlockingStub, T> rpc) {
    Member owner =
        metadata
            .getElection(MemberRole.COORDINATOR)
            .readLeader()
            .flatMap(leader -> metadata.getMembership().readMember(leader.name()))
            .orElseThrow(NoElectedOwnerException::new);
    try {
      return rpc.apply(
          TaskOwnerGrpc.newBlockingStub(channels.getChannel(owner.name(), owner.address()))
              .withDeadlineAfter(timeout));
    } catch (StatusRuntimeException e) {
      throw new UnavailableException(
          "%s is elected but does not answer: %s"
              .formatted(owner.name(), RpcErrors.fromThrowable(e).getMessage()),
          e);
    }
  }

  /** The election has no candidate. */
  static final class NoElectedOwnerException extends UnavailableException {
    NoElectedOwnerException() {
      super("no coordinator is elected");
    }
  }
}
