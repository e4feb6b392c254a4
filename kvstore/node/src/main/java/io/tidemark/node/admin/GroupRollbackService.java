package io.tidemark.node.admin;

import com.google.common.base.Stopwatch;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.GroupRollbackGrpc;
import io.tidemark.api.proto.ListRollbacksRequest;
import io.tidemark.api.proto.ListRollbacksResponse;
import io.tidemark.api.proto.RollbackInfo;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.RollbackStepRequest;
import io.tidemark.api.proto.RollbackStepResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.RollbackState;
import io.tidemark.engine.region.RollbackFences;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.ingest.FileReplicator;
import io.tidemark.node.peer.Redirects;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the steps of rollbacks in the groups that this node leads, and commits and applies the
 * prepared ones. Those hold the checkpoint, so they must not depend on the command that began them.
 */
public final class GroupRollbackService extends GroupRollbackGrpc.GroupRollbackImplBase
    implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(GroupRollbackService.class);

  private static final Duration RESUME_INTERVAL = Duration.ofSeconds(1);

  /** A staged write is later stored in the changelog and as a version, and keeps an old version. */
  public static final int DISK_BYTES_PER_STAGED_BYTE = 3;

  /** Each rollback has its own driver, because one may wait for a group that another lacks. */
  private record DriverKey(GroupId group, String rollbackId) {}

  private final HostedGroups groups;
  private final TidemarkClient client;
  private final FileReplicator fileReplicator;
  private final Set<DriverKey> activeDrivers = ConcurrentHashMap.newKeySet();
  private final PeriodicTask resumeTask;

  public GroupRollbackService(
      HostedGroups groups, TidemarkClient client, FileReplicator fileReplicator) {
    this.groups = groups;
    this.client = client;
    this.fileReplicator = fileReplicator;
    resumeTask =
        PeriodicTask.start(
            "resume-rollbacks", RESUME_INTERVAL, () -> groups.forEachLedGroup(this::startDrivers));
    groups.addLeadershipListener(resumeTask::requestRun);
  }

  @Override
  public void runStep(RollbackStepRequest request, StreamObserver<RollbackStepResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
          RollbackStep step = request.getStep();
          RollbackProgress progress =
              step.hasStage() ? stageWrites(group, step) : replicateStep(group, step);
          if (step.hasCommit()) {
            startDrivers(group);
          }
          return RollbackStepResponse.newBuilder().setProgress(progress).build();
        },
        redirect -> RollbackStepResponse.newBuilder().setRedirect(redirect).build());
  }

  @Override
  public void listRollbacks(
      ListRollbacksRequest request, StreamObserver<ListRollbacksResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
          group.awaitReadBarrier();
          var response = ListRollbacksResponse.newBuilder();
          for (RollbackState rollback : group.getStore().listRollbacks()) {
            RollbackInfo.Builder info =
                response
                    .addRollbacksBuilder()
                    .setRollbackId(rollback.getRollbackId())
                    .setGroup(request.getGroup())
                    .addAllRanges(rollback.getRangesList());
            if (rollback.hasPlan()) {
              info.setPlan(rollback.getPlan());
            }
          }
          return response.build();
        },
        redirect -> ListRollbacksResponse.newBuilder().setRedirect(redirect).build());
  }

  @Override
  public void close() {
    resumeTask.close();
  }

  /** Returns the disk space that the staged writes of {@code groups} will take as they commit. */
  public static long estimateCommitBytes(HostedGroups groups) {
    return DISK_BYTES_PER_STAGED_BYTE
        * groups.listGroups().stream().mapToLong(group -> group.getStore().getStagedBytes()).sum();
  }

  private RollbackProgress stageWrites(HostedGroup group, RollbackStep step) {
    var admissionTime = Stopwatch.createStarted();
    RollbackProgress progress =
        fileReplicator
            .replicateCommand(
                group,
                Command.newBuilder().setRollbackStep(step),
                step.getSerializedSize(),
                admissionTime::stop)
            .getRollback();
    return progress.toBuilder().setAdmissionNanos(admissionTime.elapsed().toNanos()).build();
  }

  private void startDrivers(HostedGroup group) {
    streamUnapplied(group).forEach(rollback -> startDriver(group, rollback.getRollbackId()));
  }

  private void startDriver(HostedGroup group, String id) {
    var key = new DriverKey(group.getId(), id);
    if (activeDrivers.add(key)) {
      Thread.startVirtualThread(
          () -> {
            try {
              driveRollback(group, id);
            } catch (TidemarkException e) {
              logger.info("Suspended a rollback in group {}: {}", group.getId(), e.getMessage());
            } finally {
              activeDrivers.remove(key);
            }
          });
    }
  }

  private void driveRollback(HostedGroup group, String id) {
    for (Optional<RollbackState> next = findUnapplied(group, id);
        next.isPresent();
        next = findUnapplied(group, id)) {
      RollbackState rollback = next.get();
      if (rollback.getCommitTs() == 0) {
        client.getRollbackAdmin(id).commitRollback(rollback.getPlan());
      }
      // A deposed leader fails here, so it never loops on a stale state.
      RollbackProgress progress =
          replicateStep(
              group,
              RollbackStep.newBuilder()
                  .setRollbackId(id)
                  .setApply(rollback.getNextChunk())
                  .build());
      if (rollback.getNextChunk() == rollback.getEndChunk() - 1) {
        logger.info(
            "Applied the {} chunks of rollback {} in group {}; it commits at {}",
            rollback.getEndChunk(),
            id,
            group.getId(),
            Timestamps.format(progress.getCommitTs()));
      }
    }
  }

  private static Optional<RollbackState> findUnapplied(HostedGroup group, String id) {
    return streamUnapplied(group).filter(rollback -> rollback.getRollbackId().equals(id)).findAny();
  }

  private static Stream<RollbackState> streamUnapplied(HostedGroup group) {
    return group.getStore().listRollbacks().stream().filter(RollbackFences::holdsWatermark);
  }

  private static RollbackProgress replicateStep(HostedGroup group, RollbackStep step) {
    return group
        .executeCommand(Command.newBuilder().setRollbackStep(step), ProposalPriority.IMMEDIATE)
        .getRollback();
  }
}
