package io.tidemark.registry.standby;

import io.tidemark.api.Timestamps;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code standby status}, the metrics and the status page show.
 *
 * @param appliedTs null while seeding
 * @param lagSeconds the age of the applied time, or of the seed's; 0 after a promotion
 */
public record StandbyStatus(
    State state,
    @JsonTimestamp @Nullable Long appliedTs,
    double lagSeconds,
    List<StandbyRecord.Blocker> blockers,
    double delaySeconds,
    String task,
    String incarnation,
    String storageUrl,
    @JsonTimestamp @Nullable Long promotedTs) {
  public enum State {
    SEEDING,
    FOLLOWING,
    PROMOTING,
    PROMOTED,
    STOPPING
  }

  public static StandbyStatus of(StandbyRecord record, Instant now) {
    Promotion promotion = record.promotion();
    State state =
        switch (record.phase()) {
          case SEEDING -> State.SEEDING;
          case FOLLOWING -> promotion == null ? State.FOLLOWING : State.PROMOTING;
          case COMMITTING -> State.PROMOTING;
          case PROMOTED -> State.PROMOTED;
          case STOPPING -> State.STOPPING;
        };
    StandbySpec spec = record.spec();
    long lagMillis =
        now.toEpochMilli() - Timestamps.toMillis(Math.max(record.appliedTs(), spec.seedTs()));
    return new StandbyStatus(
        state,
        record.appliedTs() == 0 ? null : record.appliedTs(),
        state == State.PROMOTED ? 0 : Math.max(0, lagMillis) / 1e3,
        Stream.ofNullable(record.blocker()).toList(),
        spec.delay().toMillis() / 1e3,
        spec.task().value(),
        record.incarnation().value(),
        spec.storageUrl(),
        promotion == null || promotion.promotedTs() == 0 ? null : promotion.promotedTs());
  }
}
