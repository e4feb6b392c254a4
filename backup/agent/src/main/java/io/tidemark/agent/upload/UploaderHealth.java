package io.tidemark.agent.upload;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Which uploaders a node avoids, because another route did better. It has no clock. Not
 * thread-safe.
 */
final class UploaderHealth {
  static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(30);

  /** One slow PUT is no reason to split an upload group between two uploaders. */
  static final int MAX_LOST_RACE_COUNT = 3;

  private record Losses(int lostRaceCount, long lastLossNanos) {}

  private final Map<String, Losses> lossesByUploader = new HashMap<>();

  boolean isAvoided(String uploader, long nowNanos) {
    Losses losses = lossesByUploader.get(uploader);
    return losses != null
        && losses.lostRaceCount() >= MAX_LOST_RACE_COUNT
        && nowNanos - losses.lastLossNanos() < AVOIDANCE_DURATION.toNanos();
  }

  void recordSuccess(String uploader) {
    lossesByUploader.remove(uploader);
  }

  /** Records that a later route stored a segment while {@code uploader} was slow or had failed. */
  void recordLoss(String uploader, boolean hasFailed, long nowNanos) {
    int count =
        lossesByUploader.getOrDefault(uploader, new Losses(0, nowNanos)).lostRaceCount() + 1;
    lossesByUploader.put(uploader, new Losses(hasFailed ? MAX_LOST_RACE_COUNT : count, nowNanos));
  }
}
