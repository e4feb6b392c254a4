package io.tidemark.replication;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.NodeManager;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.tidemark.api.GroupId;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.api.proto.ReadChunkRequest;
import io.tidemark.replication.rejoin.RejoinRecords;
import io.tidemark.replication.staging.FileTransfers;
import io.tidemark.replication.transport.PeerStreams;
import io.tidemark.replication.transport.RaftService;
import io.tidemark.replication.transport.RequestHandler;
import io.tidemark.replication.transport.StreamType;
import io.tidemark.runtime.config.StoreConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts SOFAJRaft replicas that talk over the process's gRPC server and channels. */
public final class RaftReplicaHost implements ReplicaHost {
  private static final Logger logger = LoggerFactory.getLogger(RaftReplicaHost.class);

  static {
    RaftSettings.configureProcess();
  }

  private final Path directory;
  private final HostContext context;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-", 0).daemon().factory());
  private final Map<GroupId, RaftReplica<?>> replicas = new ConcurrentHashMap<>();
  private final Map<GroupId, RequestHandler> handlers = new ConcurrentHashMap<>();

  /**
   * Creates a host without replicas.
   *
   * @param directory holds the logs and snapshots; used by this host alone
   * @param channelResolver returns a channel to the last known address of a node, without blocking.
   *     The channel for {@link StreamType#CONTROL} must have its own connection.
   */
  public RaftReplicaHost(
      String localNode,
      Path directory,
      StoreConfig config,
      BiFunction<String, StreamType, Optional<Channel>> channelResolver) {
    Names.checkName("node name", localNode);
    this.directory = directory;
    var streams = new PeerStreams(channelResolver, config.electionTimeout().multipliedBy(3));
    var transfers =
        new FileTransfers(
            localNode,
            directory.resolve("staged"),
            node -> channelResolver.apply(node, StreamType.DATA),
            this::findAttachment,
            executor);
    context = new HostContext(localNode, config, streams, transfers, executor);
    NodeManager.getInstance().addAddress(PeerIds.toPeerId(localNode).getEndpoint());
  }

  @Override
  public BindableService getService() {
    return new RaftService(group -> Optional.ofNullable(handlers.get(group)));
  }

  @Override
  public FileTransfers getFileTransfers() {
    return context.transfers();
  }

  private Optional<Path> findAttachment(ReadChunkRequest request) {
    return Optional.of(request.getSource())
        .filter(FileLocation::hasEntry)
        .map(source -> replicas.get(new GroupId(source.getEntry().getGroup())))
        .flatMap(replica -> replica.findAttachment(request));
  }

  @Override
  public <R> Replica<R> startReplica(
      GroupId group,
      List<String> members,
      RejoinRecords records,
      ReplicatedStateMachine<R> stateMachine,
      ReplicaListener listener) {
    ReplicaDirectory replicaDirectory = ReplicaDirectory.of(directory, group);
    var replica =
        new RaftReplica<>(
            context,
            group,
            replicaDirectory,
            members,
            records,
            stateMachine,
            listener,
            () -> unregisterReplica(group));
    synchronized (this) { // Waits for findStoredLog.
      checkState(
          replicas.putIfAbsent(group, replica) == null, "group %s is already running", group);
    }
    try {
      handlers.put(group, replica.startReplica());
      return replica;
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw new TidemarkException(
          "cannot start the replica in %s: %s".formatted(replicaDirectory.path(), e), e);
    }
  }

  @Override
  public Set<GroupId> listStoredGroups() {
    try {
      return ReplicaDirectory.listGroups(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + directory, e);
    }
  }

  @Override
  public synchronized Optional<StoredLog> findStoredLog(GroupId group) {
    if (replicas.containsKey(group)) {
      return Optional.empty();
    }
    try {
      return Optional.of(StoredLog.readLog(ReplicaDirectory.of(directory, group)));
    } catch (IOException e) {
      logger.warn("Cannot read the log of group {}: {}", group, e.toString());
      return Optional.empty();
    }
  }

  @Override
  public synchronized void deleteReplica(GroupId group) {
    checkState(!replicas.containsKey(group), "group %s is still running", group);
    try {
      ReplicaDirectory.of(directory, group).deleteFiles();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete group " + group + " in " + directory, e);
    }
  }

  @Override
  public boolean tryReserveRebuild(
      GroupId group, List<String> members, long recordedIndex, int minVoterCount) {
    // A stopped replica needs no reservation, because it does not answer.
    Optional<RaftReplica<?>> replica = Optional.ofNullable(replicas.get(group));
    return RebuildPrecondition.tryReserveRebuild(
        () -> RebuildPrecondition.askMembers(context, group, members),
        hasReservation ->
            replica.ifPresent(running -> running.setRebuildReservation(hasReservation)),
        recordedIndex,
        minVoterCount);
  }

  @Override
  public synchronized void quarantineReplica(GroupId group) {
    checkState(!replicas.containsKey(group), "group %s is still running", group);
    try {
      ReplicaDirectory.of(directory, group).quarantineFiles();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set aside group " + group + " in " + directory, e);
    }
  }

  @Override
  public synchronized void deleteDamagedFiles(GroupId group) {
    try {
      ReplicaDirectory.of(directory, group).deleteDamagedFiles();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the damaged files of group " + group, e);
    }
  }

  @Override
  public void transferAllLeaderships(Duration timeout) {
    CompletableFuture.allOf(
            replicas.values().stream()
                .filter(Replica::isLeader)
                .map(this::transferToAnyFollower)
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(
            failure -> {
              logger.warn("Not every leadership was transferred: {}", failure.toString());
              return null;
            })
        .join();
  }

  @Override
  public void close() {
    List.copyOf(replicas.values()).forEach(Replica::close);
    context.streams().close();
    context.transfers().close();
    executor.shutdown();
  }

  /** Tries the caught-up followers in turn until one takes over. */
  private CompletableFuture<Void> transferToAnyFollower(Replica<?> replica) {
    CompletableFuture<Void> transfer =
        CompletableFuture.failedFuture(
            new UnavailableException("group " + replica.getGroup() + " has no caught-up follower"));
    for (String member : replica.listCaughtUpMembers()) {
      if (!member.equals(context.localNode())) {
        transfer = transfer.exceptionallyCompose(_ -> replica.transferLeadership(member));
      }
    }
    return transfer;
  }

  private void unregisterReplica(GroupId group) {
    handlers.remove(group);
    replicas.remove(group);
  }
}
