package io.tidemark.registry.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.tidemark.api.InvalidInputException;
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.ParentStorages;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One decision to promote a standby, and its progress. It chooses each step, and has no I/O. Any
 * number of processes may run the steps, and stop at any point.
 *
 * @param id also that of the source's fence
 * @param nextStep no earlier step has to run again
 * @param drainedTs above every commit of a fenced source; 0 before {@code DRAIN}
 * @param promotedTs 0 until it is known
 * @param finalTs the highest final checkpoint, which the target's timestamps must exceed
 * @param finalTimestamps the final checkpoint at each storage URL, once all have ended
 * @param otherChildren the children in the other destinations, once they are created
 */
public record Promotion(
    String id,
    Request request,
    Step nextStep,
    long drainedTs,
    long promotedTs,
    long finalTs,
    Map<String, Long> finalTimestamps,
    List<OtherChild> otherChildren) {
  public enum Mode {
    /** The source is fenced first, so no acknowledged write is lost. */
    PLANNED,
    LOST_CLUSTER,
    /** The source and its backup go on untouched. */
    DETACH
  }

  /**
   * What the operator has asked for.
   *
   * @param requestedTs the time of {@code --to}, or 0
   * @param sourceConfigPath the source's configuration file in mode {@code PLANNED}
   * @param storages where the successor is recorded, which includes the standby's own storage
   * @param replacedSuccessor the successor that the operator has stated to be lost
   */
  public record Request(
      Mode mode,
      long requestedTs,
      @Nullable String sourceConfigPath,
      ParentStorages storages,
      @Nullable String replacedSuccessor) {}

  /** In order. */
  public enum Step {
    /** Renews the pin of the applied time, which shows that the backup still has what follows. */
    PIN(Mode.PLANNED, Mode.LOST_CLUSTER),
    /** Lets the standby reach the checkpoint, while the source still takes writes. */
    CATCH_UP(Mode.PLANNED),
    /** Fences the source, and ends its transactions. */
    DRAIN(Mode.PLANNED),
    /** Waits until every storage has the source's last commit. */
    AWAIT_CHECKPOINTS(Mode.PLANNED),
    /** Makes the fence final, unless an abort has removed it. */
    FINALIZE_FENCE(Mode.PLANNED),
    /** Ends the source's incarnation, which fixes the final checkpoint. */
    RECORD_SUCCESSOR(Mode.PLANNED, Mode.LOST_CLUSTER),
    /** Creates the child incarnation, and pins its base. */
    CREATE_CHILD(Mode.PLANNED, Mode.LOST_CLUSTER),
    /** Waits until every range is at the promoted time. */
    AWAIT_APPLY(Mode.values()),
    /** Registers the child, and makes the ranges writable. */
    COMMIT(Mode.values());

    private final ImmutableSet<Mode> modes;

    Step(Mode... modes) {
      this.modes = ImmutableSet.copyOf(modes);
    }
  }

  public Step selectStep() {
    return EnumSet.range(nextStep, Step.COMMIT).stream()
        .filter(step -> step.modes.contains(request.mode()))
        .findFirst()
        .orElseThrow();
  }

  public boolean continuesBackup() {
    return request.mode() != Mode.DETACH;
  }

  /** Returns the latest time that the standby may be assigned. */
  public long getLimitTs() {
    return promotedTs == 0 ? Long.MAX_VALUE : promotedTs;
  }

  /** Records that {@code step} has run. A repetition changes nothing. */
  public Promotion completeStep(Step step) {
    return step != selectStep()
        ? this
        : new Promotion(
            id,
            request,
            EnumSet.range(step, Step.COMMIT).stream().skip(1).findFirst().orElse(step),
            drainedTs,
            promotedTs,
            finalTs,
            finalTimestamps,
            otherChildren);
  }

  public Promotion completeDrain(long newDrainedTs) {
    return selectStep() != Step.DRAIN
        ? this
        : new Promotion(
                id,
                request,
                nextStep,
                newDrainedTs,
                promotedTs,
                finalTs,
                finalTimestamps,
                otherChildren)
            .completeStep(Step.DRAIN);
  }

  /**
   * {@code endedTimestamps} has the final checkpoint at each URL. The standby reads {@code ownUrl}.
   */
  public Promotion completeRecord(Map<String, Long> endedTimestamps, String ownUrl) {
    return selectStep() != Step.RECORD_SUCCESSOR
        ? this
        : new Promotion(
                id,
                request,
                nextStep,
                drainedTs,
                promotedTs == 0 ? requireNonNull(endedTimestamps.get(ownUrl)) : promotedTs,
                Collections.max(endedTimestamps.values()),
                endedTimestamps,
                otherChildren)
            .completeStep(Step.RECORD_SUCCESSOR);
  }

  public Promotion completeChildren(List<OtherChild> created) {
    return selectStep() != Step.CREATE_CHILD
        ? this
        : new Promotion(
                id, request, nextStep, drainedTs, promotedTs, finalTs, finalTimestamps, created)
            .completeStep(Step.CREATE_CHILD);
  }

  /** Returns whether no final checkpoint, nor the promoted time, precedes a write of the source. */
  public boolean isDrained() {
    return request.mode() == Mode.PLANNED && request.requestedTs() == 0;
  }

  /** Returns whether no step has relied on the promoted time yet. */
  public boolean precedesChild() {
    return selectStep().compareTo(Step.RECORD_SUCCESSOR) <= 0;
  }

  /**
   * Returns this promotion as a later command with {@code resumed} continues it. Until the
   * successor is recorded, the loss of the source replaces a switchover's time, and a promotion
   * after a loss can be given one.
   */
  Promotion resumeWith(Request resumed) {
    boolean isSourceLost = request.mode() == Mode.PLANNED && resumed.mode() == Mode.LOST_CLUSTER;
    boolean takesTime =
        precedesChild()
            && resumed.mode() == Mode.LOST_CLUSTER
            && (isSourceLost || request.requestedTs() == 0);
    long requestedTs = takesTime ? resumed.requestedTs() : request.requestedTs();
    if ((resumed.mode() != request.mode() && !isSourceLost)
        || (resumed.requestedTs() != 0 && resumed.requestedTs() != requestedTs)) {
      throw new InvalidInputException(
          "promotion %s has begun with %s; run that command again to resume it"
              .formatted(id, formatOptions()));
    }
    return new Promotion(
        id,
        new Request(
            resumed.mode(),
            requestedTs,
            resumed.sourceConfigPath(),
            // A storage can be given up, but not added: an earlier step may have needed it.
            request.storages().retainUrls(resumed.storages().urls()::contains),
            resumed.replacedSuccessor() != null
                ? resumed.replacedSuccessor()
                : request.replacedSuccessor()),
        nextStep,
        drainedTs,
        takesTime ? requestedTs : promotedTs,
        takesTime ? requestedTs : finalTs,
        finalTimestamps,
        otherChildren);
  }

  public String formatOptions() {
    return switch (request.mode()) {
          case PLANNED -> "--source-cluster";
          case LOST_CLUSTER -> "--lost-cluster";
          case DETACH -> "--detach";
        }
        + (request.requestedTs() == 0 ? "" : " --to " + request.requestedTs());
  }
}
