package io.tidemark.metadata.topology;

import io.grpc.Channel;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.RunProbe;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive use of a name by one server process.
 *
 * <p>A start is refused while the previous run answers, and otherwise supersedes it without waiting
 * for its session to expire. That may misjudge a paused or unreachable process, so safety rests on
 * the run number alone: peers refuse an earlier run once they know a later one, and a server stops
 * when it finds that it has been superseded.
 */
public final class ServerRegistration implements Membership.Registration {
  /** Delays a start only if the previous run has a session and its address drops packets. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private final ServerContext context;
  private final Membership membership;
  private final Member member;
  private final Document<MemberRun> runDocument;
  private final MemberRun run;
  private final Membership.Registration liveness;
  private final PeriodicTask checkTask;

  /**
   * Registers the server of {@code context}, which must not have used its name in any other way.
   *
   * @param diskId identifies the data directory, for a role that keeps durable state there
   * @throws InvalidInputException if another process has the name, or the disk has been replaced
   */
  public ServerRegistration(
      ServerContext context, Membership membership, Member member, @Nullable String diskId) {
    this.context = context;
    this.membership = membership;
    this.member = member;
    runDocument = membership.openRunDocument(member.name());
    run = registerName(diskId);
    ProcessIdentity identity = context.getIdentity();
    identity.setRun(run.number());
    // An earlier process of this name may have answered any of these runs.
    membership.readRuns().forEach(latest -> identity.recordRun(latest.name(), latest.number()));
    liveness = membership.registerMember(member);
    checkTask = PeriodicTask.start("check-registration", CHECK_INTERVAL, this::checkRecords);
    runDocument.addListener(checkTask::requestRun);
  }

  @Override
  public void close() {
    checkTask.close();
    liveness.close();
  }

  private MemberRun registerName(@Nullable String diskId) {
    MemberRun previous = runDocument.readValue();
    MemberRun successor =
        previous.createSuccessor(UUID.randomUUID().toString(), diskId, System.currentTimeMillis());
    if (previous.number() != ProcessIdentity.UNREGISTERED_RUN
        && membership.readLiveNames().contains(member.name())) {
      membership
          .readMember(member.name())
          .filter(holder -> !context.ownsAddress(holder.address()))
          .ifPresent(holder -> checkStopped(holder, previous));
    }
    MemberRun latest =
        runDocument.updateValue(current -> current.equals(previous) ? successor : current);
    if (!latest.equals(successor)) {
      throw new InvalidInputException(
          "--name %s is in use by a process that started at the same time"
              .formatted(member.name()));
    }
    return successor;
  }

  private void checkStopped(Member holder, MemberRun holderRun) {
    // A client's pool, because the holder would refuse another sender of its own name.
    try (var channels = new ChannelPool(context.getConfig())) {
      Channel channel = channels.getChannel(holder.name(), holder.address());
      if (RunProbe.isRunning(channel, holderRun.number(), PROBE_TIMEOUT)) {
        throw new InvalidInputException(
            "--name %s is in use by the process at %s; stop that process, or choose another name"
                .formatted(holder.name(), holder.address()));
      }
    }
  }

  /** Stops a superseded server, and otherwise undoes late writes of the runs that it superseded. */
  private void checkRecords() {
    MemberRun latest = runDocument.readValue();
    if (latest.number() < run.number()) {
      latest = runDocument.updateValue(current -> current.number() < run.number() ? run : current);
    }
    if (latest.equals(run)) {
      membership.repairMember(member);
    } else {
      context.reportFailure(
          new TidemarkException(
              "run %d of '%s' stops because another process has started under that name as run %d"
                  .formatted(run.number(), member.name(), latest.number())));
    }
  }
}
