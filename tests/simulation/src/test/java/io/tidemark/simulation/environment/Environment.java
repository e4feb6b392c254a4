package io.tidemark.simulation.environment;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.tidemark.api.Limits;
import io.tidemark.api.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * The only source of time, order and randomness in a run, so that a seed determines all of it. Each
 * seed disables some faults and draws its own rates for the others: a run with every fault at a
 * high rate makes too little progress to reach most states.
 */
public final class Environment {
  private static final long START_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private record Event(long timeMillis, long sequence, Runnable action) {}

  private final SplittableRandom random;
  private final Map<Fault, Double> faultProbabilities = new EnumMap<>(Fault.class);
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final Multiset<String> counters = TreeMultiset.create();
  private long nowMillis = START_MILLIS;
  private long nextSequence;
  private long lastTimestamp;

  public Environment(long seed) {
    random = new SplittableRandom(seed);
    for (Fault fault : Fault.values()) {
      if (drawChance(0.7)) {
        faultProbabilities.put(fault, random.nextDouble(fault.maxProbability));
      }
    }
  }

  /** Returns the next timestamp of the placement service. */
  public long issueTimestamp() {
    lastTimestamp =
        Math.max(lastTimestamp + 1 + Limits.MAX_SHARED_LOCKS, Timestamps.fromMillis(nowMillis));
    return lastTimestamp;
  }

  /** Returns a timestamp that is up to {@code maxAgeMillis} old. */
  public long drawPastTimestamp(int maxAgeMillis) {
    return issueTimestamp() - Timestamps.fromMillis(drawInt(maxAgeMillis));
  }

  public long getNowMillis() {
    return nowMillis;
  }

  public int drawInt(int bound) {
    return random.nextInt(bound);
  }

  public boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(drawInt(elements.size()));
  }

  /** Returns whether {@code fault} happens at this opportunity. */
  public boolean drawFault(Fault fault) {
    boolean happens = drawChance(faultProbabilities.getOrDefault(fault, 0.0));
    if (happens) {
      incrementCounter(fault.name());
    }
    return happens;
  }

  public boolean isFaultEnabled(Fault fault) {
    return faultProbabilities.containsKey(fault);
  }

  public void stopFaults() {
    faultProbabilities.clear();
  }

  /** Runs {@code action} after a random delay of at most {@code maxDelayMillis}. */
  public void scheduleWithin(int maxDelayMillis, Runnable action) {
    scheduleAfter(1 + drawInt(maxDelayMillis), action);
  }

  public void scheduleAfter(int delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, nextSequence++, action));
  }

  public void scheduleRepeatedly(int meanIntervalMillis, Runnable action) {
    scheduleWithin(
        2 * meanIntervalMillis,
        () -> {
          action.run();
          scheduleRepeatedly(meanIntervalMillis, action);
        });
  }

  /** Runs the events of the next {@code duration} of virtual time. */
  public void runFor(Duration duration) {
    long endMillis = nowMillis + duration.toMillis();
    int eventCount = 0;
    for (; !events.isEmpty() && events.element().timeMillis() <= endMillis; eventCount++) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    nowMillis = endMillis;
    counters.add("events", eventCount);
  }

  /** Counts an occurrence, so that a test can show that runs reach it. */
  public void incrementCounter(String name) {
    counters.add(name);
  }

  public Multiset<String> getCounters() {
    return counters;
  }

  @Override
  public String toString() {
    return "virtual time " + (nowMillis - START_MILLIS) + " ms, counters " + counters;
  }
}
