package io.tidemark.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Selects the incarnation of a task for a command. It never chooses among several: each method
 * throws {@link InvalidInputException} with a list of them instead. A damaged incarnation is always
 * a candidate, so that damage never selects another one. A chain of parents counts as its last
 * candidate, if each child {@linkplain BackupSummary#supersedes supersedes} its parent.
 *
 * @param requested the operator's choice, if any
 * @param encryption keeps an edited window from hiding an incarnation
 */
public record IncarnationSelector(
    ObjectStore store,
    String storageUrl,
    TaskName task,
    Optional<IncarnationId> requested,
    Encryption encryption) {

  public IncarnationSelector(
      ObjectStore store, String storageUrl, TaskName task, Optional<IncarnationId> requested) {
    this(store, storageUrl, task, requested, Encryption.NONE);
  }

  /** As {@link #selectForPeriod}, for {@code timestamp}, or for all times if that is empty. */
  public BackupLayout selectForTime(OptionalLong timestamp) {
    return selectForPeriod(timestamp, timestamp);
  }

  /**
   * Selects the only incarnation with a restorable time from {@code fromTs} to {@code toTs}. An
   * empty bound is open. The caller checks that its window covers the whole period.
   *
   * <p>An incarnation of another cluster is a candidate from its start on, even after its
   * checkpoint: that cluster may have gone on, and has a different state at the same time.
   */
  public BackupLayout selectForPeriod(OptionalLong fromTs, OptionalLong toTs) {
    return selectForPeriod(fromTs, toTs, _ -> false);
  }

  /**
   * Selects the only incarnation that has a time from {@code fromTs} on, or can still publish one.
   */
  public BackupLayout selectForFollowing(OptionalLong fromTs) {
    return selectForPeriod(
        fromTs,
        OptionalLong.empty(),
        summary ->
            summary.checkpointTs() != null
                && (summary.state() == CheckpointState.RUNNING
                    || summary.state() == CheckpointState.PAUSED));
  }

  private BackupLayout selectForPeriod(
      OptionalLong fromTs, OptionalLong toTs, Predicate<BackupSummary> isOtherCandidate) {
    Range<Long> period =
        Range.encloseAll(List.of(fromTs.orElse(Long.MIN_VALUE), toTs.orElse(Long.MAX_VALUE)));
    return selectCandidate(
        followChains(
            all -> {
              Set<String> clusterIds =
                  all.stream()
                      .filter(summary -> summary.canRestoreAny(period))
                      .map(summary -> requireNonNull(summary.clusterId()))
                      .collect(Collectors.toSet());
              return summary ->
                  summary.canRestoreAny(period)
                      || isOtherCandidate.test(summary)
                      || (!clusterIds.isEmpty()
                          && !clusterIds.contains(summary.clusterId())
                          && summary.hasStartedBy(period));
            }));
  }

  /** Selects the only incarnation that has not been removed. */
  public BackupLayout selectActive() {
    Predicate<BackupSummary> isActive = summary -> summary.state() != CheckpointState.REMOVED;
    Predicate<BackupSummary> isPublished = isActive.and(summary -> summary.checkpointTs() != null);
    // A start that fails after it has created its checkpoint leaves that object unpublished.
    return selectCandidate(
        followChains(all -> all.stream().anyMatch(isPublished) ? isPublished : isActive));
  }

  /**
   * Selects the only incarnation that is restorable or can become so, for a command on its keys.
   */
  public BackupLayout selectForKeys() {
    return selectCandidate(
        followChains(
            _ ->
                summary ->
                    summary.checkpointTs() != null || summary.state() != CheckpointState.REMOVED));
  }

  /** Selects the only restorable incarnation, for a command that discards history. */
  public BackupLayout selectOnlyPublished() {
    return selectCandidate(_ -> summary -> summary.checkpointTs() != null);
  }

  /**
   * Selects the only incarnation. A deleted one counts, so a repeated deletion never selects
   * another.
   */
  public BackupLayout selectOnly() {
    return selectCandidate(_ -> _ -> true);
  }

  /**
   * Checks that this selector's store, a view of {@code currentStore} at {@code viewTs}, has every
   * incarnation that had started by then. Otherwise an older one would be selected in its place.
   */
  public void checkView(ObjectStore currentStore, long viewTs) {
    var catalog = new BackupCatalog(currentStore);
    for (BackupLayout layout : catalog.listIncarnations(task)) {
      if (requested.map(layout.incarnation()::equals).orElse(true)
          && !store.containsObject(layout.getCheckpointName())
          && catalog.summarizeBackup(layout).hasStartedBy(Range.singleton(viewTs))) {
        throw new InvalidInputException(
            "the bucket has no version of %s from %s, although that incarnation had started: the bucket was not versioned, or the version has expired; try a later --as-of, or another --incarnation"
                .formatted(layout.getCheckpointName(), Timestamps.toInstant(viewTs)));
      }
    }
  }

  /**
   * Omits each candidate that a published candidate supersedes, directly or through its parents.
   */
  private static Function<List<BackupSummary>, Predicate<BackupSummary>> followChains(
      Function<List<BackupSummary>, Predicate<BackupSummary>> createFilter) {
    return all -> {
      Predicate<BackupSummary> isCandidate = createFilter.apply(all);
      Set<BackupSummary> superseded = new HashSet<>();
      all.stream()
          .filter(isCandidate.and(summary -> summary.checkpointTs() != null))
          .forEach(child -> addAncestors(child, all, superseded));
      return isCandidate.and(summary -> !superseded.contains(summary));
    };
  }

  private static void addAncestors(
      BackupSummary child, List<BackupSummary> all, Set<BackupSummary> superseded) {
    for (BackupSummary other : all) {
      if (child.supersedes(other) && superseded.add(other)) {
        addAncestors(other, all, superseded);
      }
    }
  }

  private BackupLayout selectCandidate(
      Function<List<BackupSummary>, Predicate<BackupSummary>> createFilter) {
    var catalog = new BackupCatalog(store);
    List<BackupLayout> layouts = catalog.listIncarnations(task);
    if (layouts.isEmpty()) {
      throw new InvalidInputException(
          "storage '%s' has no backup of task '%s'".formatted(storageUrl, task));
    }
    if (requested.isEmpty() && layouts.size() == 1) {
      return layouts.getFirst();
    }
    Optional<BackupLayout> choice = requested.map(id -> new BackupLayout(task, id));
    if (choice.filter(layouts::contains).isPresent()) {
      return choice.get();
    }
    List<BackupSummary> all =
        layouts.stream().map(layout -> catalog.summarizeBackup(layout, encryption)).toList();
    Predicate<BackupSummary> isCandidate =
        createFilter.apply(all).or(summary -> summary.damage() != null);
    List<BackupSummary> candidates =
        requested.isPresent() ? List.of() : all.stream().filter(isCandidate).toList();
    if (candidates.size() == 1) {
      return new BackupLayout(task, new IncarnationId(candidates.getFirst().incarnation()));
    }
    throw new InvalidInputException(
        candidates.isEmpty()
            ? "no incarnation of task '%s' matches the request; it has:%s"
                .formatted(task, formatSummaries(all))
            : "several incarnations of task '%s' could serve; choose one with --incarnation:%s"
                .formatted(task, formatSummaries(candidates)));
  }

  private static String formatSummaries(List<BackupSummary> summaries) {
    return summaries.stream()
        .map(
            summary ->
                "\n  %s (%s%s): %s"
                    .formatted(
                        summary.incarnation(),
                        summary.describeState(),
                        summary.clusterId() == null ? "" : ", cluster " + summary.clusterId(),
                        summary.describeWindow()))
        .collect(Collectors.joining());
  }
}
