package io.tidemark.coordinator.context;

import io.tidemark.api.store.SourceStore;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.List;

/** The resources of one coordinator process. They outlive its terms, and are all thread-safe. */
public record CoordinatorContext(
    String name,
    MetadataClient metadata,
    ChannelPool channels,
    StorageCache storages,
    SourceStore sourceStore) {

  public TaskRegistry getRegistry() {
    return TaskRegistry.of(metadata);
  }

  /** Returns every registered node. One that has lost its ZooKeeper session can still report. */
  public List<Member> getNodes() {
    return metadata.getMembership().getCachedMembers(MemberRole.NODE);
  }
}
