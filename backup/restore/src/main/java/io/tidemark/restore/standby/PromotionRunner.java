package io.tidemark.restore.standby;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.restore.driver.Continuation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/**
 * Runs the steps that a {@link Promotion} chooses, one at a time. It keeps no state of its own, so
 * a process may stop between any two calls of {@link Effects}.
 */
public final class PromotionRunner {
  /** The I/O of a promotion. Every method is idempotent, and none waits for a condition. */
  public interface Effects {
    StandbyRecord updateRecord(UnaryOperator<StandbyRecord> transition);

    /** Renews the pin of the applied time, or returns false if the backup has given it up. */
    boolean tryPinHistory(StandbyRecord record);

    /** Returns whether the standby is close enough to the checkpoint to fence the source. */
    boolean isCaughtUp(StandbyRecord record);

    /** See {@link StandbyStore#drainWrites}. */
    OptionalLong drainSource(Promotion promotion);

    long readCheckpointTs(String storageUrl, Promotion promotion);

    boolean tryFinalizeFence(Promotion promotion);

    boolean tryRemoveFence(Promotion promotion);

    /** Returns the final checkpoint, or empty if the incarnation has another successor. */
    OptionalLong recordSuccessor(String storageUrl, Promotion promotion);

    /** Creates the child in each destination. */
    Continuation createChildren(StandbyRecord record, Promotion promotion);

    /** Returns whether every range is at the promoted time, and the clock past the final one. */
    boolean isApplied(Promotion promotion);
  }

  private final Effects effects;

  public PromotionRunner(Effects effects) {
    this.effects = effects;
  }

  /** Runs the next step of {@code record}'s promotion, and returns false if it has to wait. */
  public boolean tryRunStep(StandbyRecord record) {
    Promotion promotion = requireNonNull(record.promotion());
    Promotion.Step step = promotion.selectStep();
    UnaryOperator<Promotion> completion = stored -> stored.completeStep(step);
    boolean isComplete = true;
    switch (step) {
      case PIN -> {
        if (!effects.tryPinHistory(record)) {
          throw cancelPromotion(
              record, "the backup no longer has the writes that the standby lacks; use --detach");
        }
      }
      case CATCH_UP -> isComplete = effects.isCaughtUp(record);
      case DRAIN -> {
        long drainedTs = effects.drainSource(promotion).orElseThrow(() -> finishAbort(record));
        completion = stored -> stored.completeDrain(drainedTs);
      }
      case AWAIT_CHECKPOINTS ->
          isComplete =
              promotion.request().storages().urls().stream()
                  .allMatch(
                      url -> effects.readCheckpointTs(url, promotion) >= promotion.drainedTs());
      case FINALIZE_FENCE -> {
        if (!effects.tryFinalizeFence(promotion)) {
          throw finishAbort(record);
        }
      }
      case RECORD_SUCCESSOR -> {
        Map<String, Long> finalTimestamps = recordSuccessor(record, promotion);
        completion = stored -> stored.completeRecord(finalTimestamps, record.spec().storageUrl());
      }
      case CREATE_CHILD -> {
        Continuation children = effects.createChildren(record, promotion);
        effects.updateRecord(stored -> stored.withChildRetention(children.retention()));
        completion = stored -> stored.completeChildren(children.others());
      }
      case AWAIT_APPLY ->
          isComplete = record.appliedTs() >= promotion.promotedTs() && effects.isApplied(promotion);
      case COMMIT -> throw new IllegalArgumentException("an OperationMachine runs step COMMIT");
    }
    if (isComplete) {
      UnaryOperator<Promotion> transition = completion;
      effects.updateRecord(stored -> stored.updatePromotion(promotion.id(), transition));
    }
    return isComplete;
  }

  private Map<String, Long> recordSuccessor(StandbyRecord record, Promotion promotion) {
    Map<String, Long> finalTimestamps = new LinkedHashMap<>();
    for (String url : promotion.request().storages().urls()) {
      finalTimestamps.put(
          url,
          effects
              .recordSuccessor(url, promotion)
              .orElseThrow(
                  () -> cancelPromotion(record, "another cluster is the successor in " + url)));
    }
    return finalTimestamps;
  }

  /** Makes the source of a planned switchover writable again, and lets the standby follow. */
  public void abortPromotion(StandbyRecord record) {
    Promotion promotion = requireNonNull(record.promotion());
    if (promotion.request().mode() != Promotion.Mode.PLANNED
        || !effects.tryRemoveFence(promotion)) {
      throw new InvalidInputException(
          "promotion %s is final; run it again with %s to finish it"
              .formatted(promotion.id(), promotion.formatOptions()));
    }
    var _ = cancelPromotion(record, "it has been aborted");
  }

  /** The aborting command may have stopped after it reached the deciding group. */
  private TidemarkException finishAbort(StandbyRecord record) {
    abortPromotion(record);
    return new TidemarkException("another command has aborted the promotion");
  }

  private TidemarkException cancelPromotion(StandbyRecord record, String reason) {
    Promotion promotion = requireNonNull(record.promotion());
    effects.updateRecord(stored -> stored.cancelPromotion(promotion));
    return new TidemarkException("the standby is not promoted: " + reason);
  }
}
