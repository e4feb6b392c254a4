package io.tidemark.registry.standby;

import com.google.common.primitives.Longs;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a standby, and its pure, idempotent transitions.
 *
 * <p>Invariants: no range is written past {@code assignedTs}, every range has reached {@code
 * appliedTs}, neither falls, and a promotion's time is at least {@code assignedTs}.
 *
 * @param incarnation the one that the standby reads: that of the seed, or a descendant
 * @param appliedTs 0 while seeding
 * @param childRetention that of the child incarnation, or null to keep everything
 */
public record StandbyRecord(
    StandbySpec spec,
    Phase phase,
    IncarnationId incarnation,
    long assignedTs,
    long appliedTs,
    @Nullable Blocker blocker,
    @Nullable Promotion promotion,
    @Nullable Duration childRetention) {
  /** The choice between {@code COMMITTING} and {@code STOPPING} is final. */
  public enum Phase {
    SEEDING,
    FOLLOWING,
    COMMITTING,
    PROMOTED,
    STOPPING
  }

  /** Why the applied time does not advance. {@code node} has found it. */
  public record Blocker(Reason reason, @Nullable String node, String detail) {}

  public enum Reason {
    /** Storage, a group or the metadata does not answer. */
    UNAVAILABLE,
    /** The backup does not prove a published time. */
    BACKUP_DAMAGED,
    /** The standby has applied the checkpoint, which does not advance. */
    SOURCE_STALLED,
    /** The standby cannot continue from its data: stop it, and start it again. */
    NEEDS_SEED,
    /** No node is elected to read the backup. */
    NO_READER,
    FAILED
  }

  public static StandbyRecord createInitial(StandbySpec spec) {
    return new StandbyRecord(
        spec, Phase.SEEDING, spec.seedIncarnation(), spec.seedTs(), 0, null, null, null);
  }

  /** Returns the latest time to apply, given the published checkpoint and the target's time. */
  public long selectLimitTs(long checkpointTs, long currentTs) {
    long limitTs = promotion != null ? promotion.getLimitTs() : computeDelayedTs(currentTs);
    return Longs.min(checkpointTs, currentTs, Math.max(limitTs, assignedTs));
  }

  /** It rises in steps, because each period of a compacted log costs a scan of that log. */
  private long computeDelayedTs(long currentTs) {
    long stepTs = Timestamps.fromMillis(Math.clamp(spec.delay().toMillis() / 20, 0, 60_000));
    long delayedTs = Timestamps.minus(currentTs, spec.delay());
    return stepTs == 0 ? delayedTs : delayedTs - Math.floorMod(delayedTs, stepTs);
  }

  /** Permits writes up to {@code untilTs}, unless the standby must end before that time. */
  public StandbyRecord assignPeriod(long untilTs) {
    boolean isPermitted =
        phase == Phase.FOLLOWING && (promotion == null || untilTs <= promotion.getLimitTs());
    return isPermitted ? withTimes(Math.max(assignedTs, untilTs), appliedTs, blocker) : this;
  }

  /** Records that every range has reached {@code timestamp}, which ends the seeding. */
  public StandbyRecord recordApplied(long timestamp) {
    return withTimes(
            Math.max(assignedTs, timestamp),
            Math.max(appliedTs, timestamp),
            timestamp > appliedTs ? null : blocker)
        .withPhase(phase == Phase.SEEDING ? Phase.FOLLOWING : phase);
  }

  public StandbyRecord withBlocker(@Nullable Blocker newBlocker) {
    return withTimes(assignedTs, appliedTs, newBlocker);
  }

  /** Reads {@code child} from now on, if the standby is at exactly the child's base. */
  public StandbyRecord followChild(IncarnationId child, long baseTs) {
    return phase == Phase.FOLLOWING && promotion == null && assignedTs == baseTs
        ? new StandbyRecord(spec, phase, child, assignedTs, appliedTs, null, null, null)
        : this;
  }

  /** Decides a promotion with {@code id}, or resumes the one that has been decided. */
  public StandbyRecord beginPromotion(String id, Promotion.Request request) {
    if (promotion != null && phase != Phase.STOPPING) {
      Promotion resumed = promotion.resumeWith(request);
      if (resumed.promotedTs() != promotion.promotedTs()) {
        checkUnassigned(resumed.promotedTs());
      }
      return phase == Phase.FOLLOWING ? withPromotion(resumed) : this;
    }
    if (phase != Phase.FOLLOWING) {
      throw new InvalidInputException(
          phase == Phase.SEEDING
              ? "the standby is still seeding, so it has no state to promote"
              : "the standby is being stopped; run 'tidemark standby stop' to finish that");
    }
    long promotedTs = request.requestedTs();
    checkUnassigned(promotedTs);
    if (request.mode() == Promotion.Mode.DETACH) {
      promotedTs = Math.max(promotedTs, assignedTs);
    } else if (!spec.hasAllRanges()) {
      throw new InvalidInputException(
          "the standby has only some ranges of task '%s', so it cannot succeed the source; promote it with --detach"
              .formatted(spec.task()));
    }
    return withPromotion(
        new Promotion(
            id, request, Promotion.Step.PIN, 0, promotedTs, promotedTs, Map.of(), List.of()));
  }

  private void checkUnassigned(long promotedTs) {
    if (promotedTs != 0 && promotedTs < assignedTs) {
      throw new InvalidInputException(
          "cannot promote at %s: the standby has begun to apply the writes up to %s; restore the earlier time into another cluster"
              .formatted(Timestamps.format(promotedTs), Timestamps.format(assignedTs)));
    }
  }

  /** Applies {@code transition} to the promotion with {@code id}, or throws if that has ended. */
  public StandbyRecord updatePromotion(String id, UnaryOperator<Promotion> transition) {
    if (promotion == null || !promotion.id().equals(id) || phase == Phase.STOPPING) {
      throw new TidemarkException("another command has ended promotion " + id);
    }
    Promotion next = transition.apply(promotion);
    if (next.getLimitTs() < assignedTs) {
      throw new DamagedBackupException(
          "the final checkpoint %s is below %s, which the standby has read from the same storage; promote it with --detach"
              .formatted(Timestamps.format(next.promotedTs()), Timestamps.format(assignedTs)));
    }
    boolean isCommitting = phase == Phase.FOLLOWING && next.selectStep() == Promotion.Step.COMMIT;
    return withPromotion(next).withPhase(isCommitting ? Phase.COMMITTING : phase);
  }

  /** Goes on following, unless {@code observed} has been replaced or has changed its mode. */
  public StandbyRecord cancelPromotion(Promotion observed) {
    return phase == Phase.FOLLOWING
            && promotion != null
            && promotion.id().equals(observed.id())
            && promotion.request().mode() == observed.request().mode()
        ? withPromotion(null)
        : this;
  }

  public StandbyRecord withChildRetention(@Nullable Duration retention) {
    return new StandbyRecord(
        spec, phase, incarnation, assignedTs, appliedTs, blocker, promotion, retention);
  }

  public StandbyRecord finishPromotion() {
    return withBlocker(null).withPhase(Phase.PROMOTED);
  }

  /** Changes nothing once the promotion commits, since the ranges may have taken new writes. */
  public StandbyRecord beginStop() {
    if (phase == Phase.COMMITTING || phase == Phase.PROMOTED) {
      return this;
    }
    if (promotion != null && promotion.request().mode() == Promotion.Mode.PLANNED) {
      throw new InvalidInputException(
          "a planned switchover may have fenced the source; finish it, or end it with 'tidemark standby promote --abort'");
    }
    return withPhase(Phase.STOPPING);
  }

  private StandbyRecord withTimes(long assigned, long applied, @Nullable Blocker newBlocker) {
    return new StandbyRecord(
        spec, phase, incarnation, assigned, applied, newBlocker, promotion, childRetention);
  }

  private StandbyRecord withPhase(Phase next) {
    return new StandbyRecord(
        spec, next, incarnation, assignedTs, appliedTs, blocker, promotion, childRetention);
  }

  private StandbyRecord withPromotion(@Nullable Promotion next) {
    return new StandbyRecord(
        spec, phase, incarnation, assignedTs, appliedTs, blocker, next, childRetention);
  }
}
