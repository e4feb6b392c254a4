package io.tidemark.node.group;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import io.tidemark.api.GroupId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.StoreResources;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.node.batch.BatchExecutors;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaHost;
import io.tidemark.replication.ReplicaListener;
import io.tidemark.replication.rejoin.RejoinRecords;
import io.tidemark.runtime.config.StoreConfig;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Starts replicas, and owns the memory and threads that they share. */
final class ReplicaFactory implements AutoCloseable {
  private final ReplicaHost replicaHost;
  private final Path storeDirectory;
  private final StoreConfig config;
  private final Supplier<ProtocolVersion> activeVersion;
  private final StoreResources resources;
  private final BatchExecutors executors = new BatchExecutors();

  ReplicaFactory(
      ReplicaHost replicaHost,
      Path storeDirectory,
      StoreConfig config,
      Supplier<ProtocolVersion> activeVersion) {
    this.activeVersion = activeVersion;
    this.replicaHost = replicaHost;
    this.storeDirectory = storeDirectory;
    this.config = config;
    long defaultBytes = Runtime.getRuntime().maxMemory() / 4;
    resources =
        new StoreResources(
            requireNonNullElse(config.blockCacheBytes(), defaultBytes),
            requireNonNullElse(config.writeBufferBytes(), defaultBytes),
            computeMaxOpenFiles(config));
    StoreMemoryGauge.addResources(resources);
  }

  /** Starts a replica with an empty store, which Raft fills from its snapshot and log. */
  HostedGroup startReplica(
      GroupAssignment assignment, RejoinRecords records, ReplicaListener listener)
      throws IOException {
    GroupId id = assignment.group();
    List<String> members =
        Stream.concat(Stream.of(assignment.preferredLeader()), assignment.replicas().stream())
            .distinct()
            .toList();
    GroupStateMachine store = GroupStateMachine.open(id, getWorkingDirectory(id), resources);
    var adapter = new StateMachineAdapter(store);
    try {
      Replica<List<CommandResult>> replica =
          replicaHost.startReplica(id, members, records, adapter, listener);
      return new HostedGroup(
          store, adapter, replica, config.batchInterval(), executors, activeVersion);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Deletes every file of a stopped replica. The Raft files go last, so a crash repeats this. */
  void deleteReplica(GroupId id) throws IOException {
    LocalFiles.deleteTree(getWorkingDirectory(id));
    replicaHost.deleteReplica(id);
  }

  /** Releases the shared resources. The caller has stopped every replica. */
  @Override
  public void close() {
    executors.close();
    StoreMemoryGauge.removeResources(resources);
    resources.close();
  }

  /** Divides half of the process's file descriptors among three replicas for each led group. */
  private static int computeMaxOpenFiles(StoreConfig config) {
    long descriptorLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Ints.saturatedCast(descriptorLimit / 2 / (3L * config.groupsPerNode()));
  }

  private Path getWorkingDirectory(GroupId id) {
    return storeDirectory.resolve("group-" + id);
  }
}
