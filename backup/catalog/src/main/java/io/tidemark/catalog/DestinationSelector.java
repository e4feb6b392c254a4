package io.tidemark.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Selects the one of several storages from which to read a task. Like {@link IncarnationSelector},
 * it never chooses between two histories.
 *
 * @param requested the operator's choice, if any
 */
public record DestinationSelector(
    List<String> storageUrls,
    TaskName task,
    Optional<IncarnationId> requested,
    Encryption encryption) {
  private static final String OMISSION_HINT = "omit its --storage to read only the others";

  /** One incarnation in one storage. */
  public record Candidate(String storageUrl, Checkpoint checkpoint) {
    public IncarnationId getIncarnation() {
      return checkpoint.getIncarnation();
    }

    /**
     * A replaced destination and its replacement list only their common neighbors, so it follows
     * the lists.
     */
    private boolean isSameTask(Candidate other, List<Candidate> all) {
      MutableGraph<IncarnationId> lists = GraphBuilder.undirected().allowsSelfLoops(true).build();
      for (Candidate own : all) {
        lists.addNode(own.getIncarnation());
        own.checkpoint
            .task()
            .destinations()
            .forEach(listed -> lists.putEdge(own.getIncarnation(), listed.parseIncarnation()));
      }
      return Graphs.reachableNodes(lists, getIncarnation()).contains(other.getIncarnation());
    }
  }

  /** The incarnations in one storage, and those that it offers for the requested time. */
  private record Survey(List<Candidate> all, List<Candidate> usable) {}

  /**
   * Reads every checkpoint of {@code task}. A failure names the storage, and ends with {@code
   * hint}.
   */
  public static List<Checkpoint> readCheckpoints(String storageUrl, TaskName task, String hint) {
    return readStorage(
        storageUrl,
        hint,
        store -> {
          var catalog = new BackupCatalog(store);
          List<Checkpoint> checkpoints = new ArrayList<>();
          for (BackupLayout layout : catalog.listIncarnations(task)) {
            try {
              checkpoints.add(catalog.readCheckpoint(layout));
            } catch (
                DamagedBackupException
                    _) { // Damage to another incarnation must not prevent a recovery.
            }
          }
          return checkpoints;
        });
  }

  private static <T> T readStorage(String storageUrl, String hint, Function<ObjectStore, T> read) {
    try (ObjectStore store = ObjectStores.open(storageUrl)) {
      return read.apply(store);
    } catch (TidemarkException e) {
      throw new TidemarkException(
          "cannot read storage %s: %s; %s".formatted(storageUrl, e.getMessage(), hint), e);
    }
  }

  /**
   * Selects the first storage that can restore {@code timestamp} or, if that is empty, the one with
   * the highest checkpoint. A task that has a published successor gives way to it.
   */
  public Candidate selectForTime(OptionalLong timestamp) {
    List<Survey> surveys =
        storageUrls.stream()
            .gather(
                Gatherers.mapConcurrent(
                    storageUrls.size(),
                    url ->
                        readStorage(
                            url, OMISSION_HINT, store -> surveyStorage(url, store, timestamp))))
            .toList();
    List<Candidate> all = surveys.stream().flatMap(survey -> survey.all().stream()).toList();
    List<Candidate> usable = surveys.stream().flatMap(survey -> survey.usable().stream()).toList();
    List<Candidate> current =
        usable.stream()
            .filter(candidate -> Collections.disjoint(listSuccessors(candidate, all), usable))
            .toList();
    if (current.isEmpty()) {
      throw new InvalidInputException(
          "no storage can restore %s of task '%s':%s"
              .formatted(
                  timestamp.isPresent()
                      ? Timestamps.format(timestamp.getAsLong())
                      : "the requested incarnation at any time",
                  task,
                  formatCandidates(all)));
    }
    Candidate selected =
        timestamp.isPresent()
            ? current.getFirst()
            : Collections.max(
                current,
                Comparator.comparingLong(candidate -> candidate.checkpoint().getBaselineTs()));
    // A successor that had started by then has another state at that time, even after its
    // checkpoint.
    List<Candidate> rivals = new ArrayList<>(current);
    listSuccessors(selected, all).stream()
        .filter(
            child ->
                child.checkpoint().publication().isPresent()
                    && child.checkpoint().task().startTs() <= timestamp.orElse(Long.MIN_VALUE))
        .forEach(rivals::add);
    if (!rivals.stream()
        .allMatch(
            other ->
                selected.isSameTask(other, all)
                    && !selected.checkpoint().conflictsWith(other.checkpoint()))) {
      throw new InvalidInputException(
          "the storages hold several histories of task '%s'; choose one with --incarnation:%s"
              .formatted(task, formatCandidates(rivals)));
    }
    return selected;
  }

  private Survey surveyStorage(String url, ObjectStore store, OptionalLong timestamp) {
    var catalog = new BackupCatalog(store);
    List<Candidate> all = new ArrayList<>();
    List<Candidate> usable = new ArrayList<>();
    List<BackupLayout> layouts = catalog.listIncarnations(task);
    if (layouts.isEmpty()) {
      throw new InvalidInputException("it has no backup of task '%s'".formatted(task));
    }
    for (BackupLayout layout : layouts) {
      if (requested.map(layout.incarnation()::equals).orElse(true)) {
        BackupSummary summary = catalog.summarizeBackup(layout, encryption);
        if (summary.damage() != null) {
          throw new DamagedBackupException(summary.damage());
        }
        all.add(new Candidate(url, catalog.readCheckpoint(layout)));
        if (summary.canRestoreAny(
            timestamp.isPresent() ? Range.singleton(timestamp.getAsLong()) : Range.all())) {
          usable.add(all.getLast());
        }
      }
    }
    try {
      IncarnationId chosen =
          new IncarnationSelector(store, url, task, requested, encryption)
              .selectForTime(timestamp)
              .incarnation();
      usable.removeIf(candidate -> !candidate.getIncarnation().equals(chosen));
    } catch (InvalidInputException _) {
      // It offers all, as for a parent and a child with its own base snapshot.
    }
    return new Survey(all, usable);
  }

  /** Lists the incarnations that have succeeded the task of {@code first}, directly or not. */
  private static Set<Candidate> listSuccessors(Candidate first, List<Candidate> all) {
    SuccessorsFunction<Candidate> children =
        parent ->
            all.stream()
                .filter(other -> parent.isSameTask(other, all))
                .flatMap(destination -> destination.checkpoint().lifecycle().successor().stream())
                .flatMap(
                    successor ->
                        all.stream()
                            .filter(
                                child ->
                                    child.getIncarnation().equals(successor.child())
                                        || child
                                            .checkpoint()
                                            .task()
                                            .listsDestination(successor.child())))
                // Only a child with a base says whether the successor has all ranges.
                .filter(
                    child ->
                        all.stream()
                            .filter(other -> child.isSameTask(other, all))
                            .flatMap(own -> own.checkpoint().task().parent().stream())
                            .anyMatch(ParentLink::hasAllRanges))
                .toList();
    return ImmutableSet.copyOf(
        Traverser.forGraph(children).breadthFirst(children.successors(first)));
  }

  private static String formatCandidates(List<Candidate> candidates) {
    return candidates.stream()
        .map(
            candidate ->
                "\n  %s in %s (%s, cluster %s): %s"
                    .formatted(
                        candidate.getIncarnation(),
                        candidate.storageUrl(),
                        candidate.checkpoint().getState(),
                        candidate.checkpoint().task().clusterId(),
                        candidate
                            .checkpoint()
                            .publication()
                            .map(
                                published -> "up to " + Timestamps.format(published.checkpointTs()))
                            .orElse("nothing is published")))
        .collect(Collectors.joining());
  }
}
