package io.tidemark.restore.sort;

import com.google.common.collect.Lists;
import io.tidemark.api.Key;
import io.tidemark.restore.proto.KeySampleMessage;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Stands for about {@code sizeBytes} of records whose keys are close to {@code key}. */
public record KeySample(Key key, long sizeBytes) {
  public static KeySample fromMessage(KeySampleMessage message) {
    return new KeySample(Key.of(message.getKey()), message.getSizeBytes());
  }

  /** Merges consecutive {@code samples} into at most {@code maxCount} messages. */
  public static List<KeySampleMessage> encodeSamples(List<KeySample> samples, int maxCount) {
    return reduceSamples(samples, maxCount).stream()
        .map(
            sample ->
                KeySampleMessage.newBuilder()
                    .setKey(sample.key().toByteString())
                    .setSizeBytes(sample.sizeBytes())
                    .build())
        .toList();
  }

  /** Merges consecutive {@code samples} into at most {@code maxCount}. */
  public static List<KeySample> reduceSamples(List<KeySample> samples, int maxCount) {
    return Lists.partition(samples, samples.size() / Math.max(1, maxCount) + 1).stream()
        .map(KeySample::mergeSamples)
        .toList();
  }

  /** Takes a random key, because fixed quantiles would be nearly the same on every worker. */
  private static KeySample mergeSamples(List<KeySample> samples) {
    Key key = samples.get(ThreadLocalRandom.current().nextInt(samples.size())).key();
    return new KeySample(key, sumBytes(samples));
  }

  public static long sumBytes(Collection<KeySample> samples) {
    return samples.stream().mapToLong(KeySample::sizeBytes).sum();
  }
}
