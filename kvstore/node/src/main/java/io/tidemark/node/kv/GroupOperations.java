package io.tidemark.node.kv;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.node.batch.CommandBatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Operations of one request that go to one group, and that fit into one Raft entry together. */
final class GroupOperations {
  private final GroupId group;
  private final List<KvOperation> operations = new ArrayList<>();

  private int byteCount;

  private GroupOperations(GroupId group) {
    this.group = group;
  }

  /** Partitions {@code operations} by group and size, keeping their order within each group. */
  static List<GroupOperations> partitionOperations(List<KvOperation> operations) {
    List<GroupOperations> partitions = new ArrayList<>();
    Map<Integer, GroupOperations> openPartitions = new HashMap<>();
    for (KvOperation operation : operations) {
      GroupOperations partition = openPartitions.get(operation.getGroup());
      if (partition == null || !partition.hasCapacityFor(operation)) {
        partition = new GroupOperations(new GroupId(operation.getGroup()));
        partitions.add(partition);
        openPartitions.put(operation.getGroup(), partition);
      }
      partition.addOperation(operation);
    }
    return partitions;
  }

  GroupId getGroup() {
    return group;
  }

  List<KvOperation> getOperations() {
    return operations;
  }

  int getByteCount() {
    return byteCount;
  }

  private boolean hasCapacityFor(KvOperation operation) {
    return byteCount + operation.getSerializedSize() <= CommandBatcher.TARGET_ENTRY_BYTES;
  }

  private void addOperation(KvOperation operation) {
    operations.add(operation);
    byteCount += operation.getSerializedSize();
  }
}
