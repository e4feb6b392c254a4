package io.tidemark.coordinator.owner;

import static java.util.Comparator.comparing;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.Comparators;
import io.tidemark.archive.BackupLayout;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the last log object of each run by bisecting the log's period, with concurrent listings.
 * Each instance serves one search.
 */
final class LastSegmentSearch {
  /** The most that one request lists. */
  private static final int PAGE_SIZE = 1000;

  private static final int MAX_CONCURRENT_LISTINGS = 32;

  /** A period this short is listed completely. It has objects of every run that is uploading. */
  private static final Duration MIN_PERIOD = Duration.ofSeconds(10);

  /** The objects listed from {@code startTime}, which include all that sort before {@code end}. */
  private record Page(Instant startTime, String end, Set<String> runs) {}

  /** The period between the starts of two pages. */
  private record Gap(Page first, Page second) {}

  private final ObjectStore store;
  private final BackupLayout layout;
  private final Map<String, ObjectSummary> segmentsByRun = new ConcurrentHashMap<>();

  /**
   * The search skips each period that has the same runs at both ends. Its cost then follows the
   * number of restarts and not the length of the log, but it misses a run that began and ended
   * within such a period.
   */
  LastSegmentSearch(ObjectStore store, BackupLayout layout) {
    this.store = store;
    this.layout = layout;
  }

  /** Returns the last object of each run that has sealed one since {@code startTime}. */
  Collection<ObjectSummary> findLastSegments(Instant startTime, Instant now) {
    Instant tailTime = Comparators.max(startTime, now.minus(MIN_PERIOD));
    Page tail = listPage(tailTime, Long.MAX_VALUE, getEndOfLog());
    List<Gap> gaps =
        tailTime.equals(startTime)
            ? List.of()
            : List.of(new Gap(listPage(startTime, PAGE_SIZE, getPosition(tail)), tail));
    while (!gaps.isEmpty()) {
      gaps =
          gaps.stream()
              .filter(this::needsListing)
              .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_LISTINGS, this::bisectGap))
              .flatMap(List::stream)
              .toList();
    }
    return segmentsByRun.values();
  }

  private boolean needsListing(Gap gap) {
    return gap.first().end().compareTo(getPosition(gap.second())) < 0
        && !gap.first().runs().equals(gap.second().runs());
  }

  private List<Gap> bisectGap(Gap gap) {
    Instant startTime = gap.first().startTime();
    Duration period = Duration.between(startTime, gap.second().startTime());
    if (period.compareTo(MIN_PERIOD) <= 0) {
      var _ = listPage(startTime, Long.MAX_VALUE, getPosition(gap.second()));
      return List.of();
    }
    Page middle =
        listPage(startTime.plus(period.dividedBy(2)), PAGE_SIZE, getPosition(gap.second()));
    return List.of(new Gap(gap.first(), middle), new Gap(middle, gap.second()));
  }

  /** Lists at most {@code maxCount} objects, and none from the name {@code end} on. */
  private Page listPage(Instant startTime, long maxCount, String end) {
    List<ObjectSummary> objects;
    try (Stream<ObjectSummary> listing =
        store.listObjects(layout.getLogDirectory(), layout.getLogPosition(startTime))) {
      objects =
          listing.limit(maxCount).takeWhile(object -> object.name().compareTo(end) < 0).toList();
    }
    Set<String> runs = new HashSet<>();
    for (ObjectSummary object : objects) {
      BackupLayout.findSegmentRun(object.name())
          .ifPresent(
              run -> {
                runs.add(run);
                segmentsByRun.merge(run, object, maxBy(comparing(ObjectSummary::name)));
              });
    }
    return new Page(startTime, objects.size() < maxCount ? end : objects.getLast().name(), runs);
  }

  private String getPosition(Page page) {
    return layout.getLogPosition(page.startTime());
  }

  private String getEndOfLog() {
    return layout.getLogDirectory() + Character.MAX_VALUE;
  }
}
