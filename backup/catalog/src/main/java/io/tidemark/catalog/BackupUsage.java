package io.tidemark.catalog;

import com.google.common.collect.Lists;
import io.tidemark.archive.BackupLayout;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The size of an incarnation, and of each of its directories by simple name. */
public record BackupUsage(Usage total, SortedMap<String, Usage> directories) {
  private static final int PARALLEL_LISTINGS = 32;

  /**
   * Lists every object of an incarnation. A month of a large backup fills thousands of pages, so
   * intervals of names are listed in parallel.
   */
  public static BackupUsage measureUsage(ObjectStore store, BackupLayout layout) {
    String root = layout.getRootDirectory();
    NavigableSet<String> bounds = selectBounds(store, root);
    SortedMap<String, Usage> directories = new ConcurrentSkipListMap<>();
    Function<ObjectSummary, Usage> countObject =
        object -> {
          int separatorIndex = object.name().indexOf('/', root.length());
          if (separatorIndex >= 0) {
            directories.merge(
                object.name().substring(root.length(), separatorIndex),
                Usage.of(object),
                Usage::plus);
          }
          return Usage.of(object);
        };
    Stream<Usage> intervals =
        bounds.stream()
            .gather(
                Gatherers.mapConcurrent(
                    PARALLEL_LISTINGS,
                    bound -> Usage.sumAll(listInterval(store, bounds, bound).map(countObject))));
    return new BackupUsage(Usage.sumAll(intervals), directories);
  }

  /** Returns {@code root}, and evenly spaced subdirectories of each directory under it. */
  private static NavigableSet<String> selectBounds(ObjectStore store, String root) {
    NavigableSet<String> bounds = new TreeSet<>(List.of(root));
    for (String name : store.listDirectories(root)) {
      String directory = root + name + "/";
      List<String> children = store.listDirectories(directory);
      Lists.partition(children, children.size() / PARALLEL_LISTINGS + 1)
          .forEach(interval -> bounds.add(directory + interval.getFirst()));
    }
    return bounds;
  }

  /** Lists the objects after {@code startAfter}, up to and including the next of {@code bounds}. */
  private static Stream<ObjectSummary> listInterval(
      ObjectStore store, NavigableSet<String> bounds, String startAfter) {
    return store
        .listObjects(bounds.first(), startAfter)
        .takeWhile(object -> startAfter.equals(bounds.lower(object.name())));
  }
}
