package io.tidemark.registry.standby;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.tidemark.api.Timestamps;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.registry.standby.Promotion.Mode;
import io.tidemark.registry.task.ParentStorages;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandbyRecordTest {
  private StandbyRecord stored;

  @BeforeEach
  void readFixture() throws IOException {
    byte[] json = Resources.toByteArray(Resources.getResource(getClass(), "standby-0.7.0.json"));
    stored =
        requireNonNull(
            DocumentCodec.decodeDocument("standby", json, StandbyRegistry.Slot.class).standby());
  }

  @Test
  void storedSwitchoverResumesOnlyInItsModeOrAsALostCluster() {
    assertThat(selectStep(Mode.PLANNED)).isEqualTo(Promotion.Step.AWAIT_CHECKPOINTS);
    assertThat(selectStep(Mode.LOST_CLUSTER)).isEqualTo(Promotion.Step.RECORD_SUCCESSOR);
    assertThatThrownBy(() -> selectStep(Mode.DETACH)).hasMessageContaining("--source-cluster");
    assertThatThrownBy(stored::beginStop).hasMessageContaining("--abort");
  }

  @Test
  void promotionNeverEndsBelowTheAssignedTime() {
    StandbyRecord following = stored.cancelPromotion(requireNonNull(stored.promotion()));

    assertThatThrownBy(() -> following.beginPromotion("new", createRequest(Mode.DETACH, 29)))
        .hasMessageContaining("has begun to apply");
    StandbyRecord detaching = following.beginPromotion("new", createRequest(Mode.DETACH, 0));
    assertThat(requireNonNull(detaching.promotion()).promotedTs()).isEqualTo(30);
    assertThat(detaching.assignPeriod(31)).isEqualTo(detaching);
  }

  @Test
  void lossOfTheSourceReplacesTheTimeOfASwitchover() {
    StandbyRecord following = stored.cancelPromotion(requireNonNull(stored.promotion()));
    StandbyRecord planned = following.beginPromotion("new", createRequest(Mode.PLANNED, 40));

    StandbyRecord lost = planned.beginPromotion("other", createRequest(Mode.LOST_CLUSTER, 0));
    assertThat(requireNonNull(lost.promotion()).getLimitTs()).isEqualTo(Long.MAX_VALUE);
    assertThatThrownBy(() -> lost.beginPromotion("other", createRequest(Mode.LOST_CLUSTER, 29)))
        .hasMessageContaining("has begun to apply");
    StandbyRecord limited = lost.beginPromotion("other", createRequest(Mode.LOST_CLUSTER, 35));
    assertThat(requireNonNull(limited.promotion()).getLimitTs()).isEqualTo(35);
    assertThat(limited.beginPromotion("other", createRequest(Mode.LOST_CLUSTER, 0)))
        .isEqualTo(limited);
    assertThatThrownBy(() -> limited.beginPromotion("other", createRequest(Mode.LOST_CLUSTER, 36)))
        .hasMessageContaining("--lost-cluster --to 35");
  }

  @Test
  void delayHoldsTheLimitUntilAPromotion() {
    long currentTs = Timestamps.fromInstant(Instant.parse("2027-01-08T02:00:30Z"));
    StandbyRecord following = stored.cancelPromotion(requireNonNull(stored.promotion()));

    assertThat(Timestamps.toInstant(following.selectLimitTs(currentTs - 1, currentTs)))
        .isEqualTo("2027-01-08T01:00:00Z");
    assertThat(stored.selectLimitTs(currentTs - 1, currentTs)).isEqualTo(currentTs - 1);
    assertThat(stored.selectLimitTs(currentTs + 1, currentTs)).isEqualTo(currentTs);
  }

  private Promotion.Step selectStep(Mode mode) {
    return requireNonNull(stored.beginPromotion("new", createRequest(mode, 0)).promotion())
        .selectStep();
  }

  private static Promotion.Request createRequest(Mode mode, long requestedTs) {
    return new Promotion.Request(
        mode, requestedTs, null, ParentStorages.of("s3://backups/prod"), null);
  }
}
