package io.tidemark.backupadapter;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Route;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.node.admin.GroupRollbackService;
import io.tidemark.node.ingest.FileReplicator;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks each node for the disk space that staging would take. Not thread-safe. */
final class RollbackSpaceCheck implements RollbackTarget.SpaceCheck {
  private static final int CONCURRENT_CALLS = 64;

  private final List<Route> routes;
  private final MetadataClient metadata;
  private final ChannelPool channels;
  private final Map<GroupId, Long> bytesByGroup = new HashMap<>();
  private int routeIndex;

  /** {@code routes} are in key order. */
  RollbackSpaceCheck(List<Route> routes, MetadataClient metadata, ChannelPool channels) {
    this.routes = routes;
    this.metadata = metadata;
    this.channels = channels;
  }

  @Override
  public void addWrite(Key key, @Nullable ByteString value) {
    while (!routes.get(routeIndex).range().contains(key)) {
      routeIndex++;
    }
    long byteCount = key.size() + (value == null ? 0L : value.size());
    bytesByGroup.merge(routes.get(routeIndex).group(), byteCount, Long::sum);
  }

  @Override
  public void checkDiskSpace() {
    GroupTable table = StoreMetadata.of(metadata).getGroupTable().readValue();
    ConcurrentCalls.runAll(
        metadata.getMembership().readMembers(MemberRole.NODE),
        CONCURRENT_CALLS,
        node -> {
          long stagedBytes =
              table.listGroupsOn(node.name()).stream()
                  .mapToLong(assignment -> bytesByGroup.getOrDefault(assignment.group(), 0L))
                  .sum();
          if (stagedBytes > 0) {
            // The answer is an exception if the node lacks the space. A lease ends by itself.
            var _ =
                new FileReplicator(name -> Optional.of(channels.getChannel(name, node.address())))
                    .requestDiskSpace(
                        node.name(),
                        (1 + GroupRollbackService.DISK_BYTES_PER_STAGED_BYTE) * stagedBytes);
          }
        });
  }
}
