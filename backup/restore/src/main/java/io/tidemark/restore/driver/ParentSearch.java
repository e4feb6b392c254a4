package io.tidemark.restore.driver;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.DestinationSelector;
import io.tidemark.registry.task.ParentStorages;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds each destination of the incarnation that a cluster takes over. Two clusters that shared no
 * destination could both succeed it, so the operator must name each one, or state that it is lost.
 *
 * @param restored the checkpoint at {@code location}
 * @param namedUrls the values of {@code --storage}
 * @param skipped the values of {@code --skip-storage}: URLs or incarnations
 */
public record ParentSearch(
    ObjectStore store,
    BackupLocation location,
    Checkpoint restored,
    List<String> namedUrls,
    List<String> skipped) {
  /**
   * Takes the destinations from the checkpoints, and opens only the URLs that the operator named.
   */
  public ParentStorages findParents() {
    Map<IncarnationId, Destination> listed = new LinkedHashMap<>();
    addDestinations(listed, restored, location.storageUrl());
    Map<String, Checkpoint> named = readNamedParents(Set.copyOf(listed.keySet()));
    named.forEach((url, checkpoint) -> addDestinations(listed, checkpoint, url));
    return orderParents(listed.values(), named, /* opensListedUrls= */ false);
  }

  /** Takes the destinations from the source's registry, whose URLs serve unless one is named. */
  public ParentStorages findParents(List<Destination> registered) {
    Set<IncarnationId> incarnations =
        Set.copyOf(Lists.transform(registered, Destination::parseIncarnation));
    return orderParents(registered, readNamedParents(incarnations), /* opensListedUrls= */ true);
  }

  public boolean isSkipped(Destination destination) {
    return skipped.contains(destination.storageUrl())
        || skipped.contains(destination.incarnation());
  }

  private static void addDestinations(
      Map<IncarnationId, Destination> listed, Checkpoint checkpoint, String url) {
    checkpoint
        .task()
        .destinations()
        .forEach(destination -> listed.putIfAbsent(destination.parseIncarnation(), destination));
    listed.putIfAbsent(
        checkpoint.getIncarnation(), new Destination(checkpoint.getIncarnation().value(), url));
  }

  private Map<String, Checkpoint> readNamedParents(Set<IncarnationId> known) {
    return Maps.toMap(
        Iterables.filter(namedUrls, url -> !url.equals(location.storageUrl())),
        url -> readParent(url, known));
  }

  /** A list can be outdated, so an incarnation also counts if its own list has the restored one. */
  private Checkpoint readParent(String url, Set<IncarnationId> known) {
    return DestinationSelector.readCheckpoints(
            url, location.layout().task(), "if it is lost, pass it with --skip-storage instead")
        .stream()
        .filter(
            found ->
                known.contains(found.getIncarnation())
                    || found.task().listsDestination(restored.getIncarnation()))
        .max(Comparator.comparingLong(found -> found.task().startTs()))
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "storage %s holds no destination of incarnation %s of task '%s'"
                        .formatted(url, restored.getIncarnation(), location.layout().task())));
  }

  private ParentStorages orderParents(
      Collection<Destination> listed, Map<String, Checkpoint> named, boolean opensListedUrls) {
    checkSkippedExist(listed);
    boolean readsCopy = store.containsObject(location.layout().getCopyMarkerName());
    Set<String> urls = new LinkedHashSet<>();
    Map<String, IncarnationId> otherParents = new HashMap<>();
    for (Destination destination : listed) {
      IncarnationId incarnation = destination.parseIncarnation();
      boolean isRestored = incarnation.equals(restored.getIncarnation());
      List<String> ownUrls =
          new ArrayList<>(
              Maps.filterValues(named, found -> found.getIncarnation().equals(incarnation))
                  .keySet());
      if (isSkipped(destination)) {
        if (!ownUrls.isEmpty() || (isRestored && !readsCopy)) {
          throw new InvalidInputException(
              "destination %s is both read and passed with --skip-storage"
                  .formatted(destination.storageUrl()));
        }
        continue;
      }
      if (ownUrls.isEmpty() && opensListedUrls) {
        ownUrls.add(destination.storageUrl());
      }
      urls.addAll(ownUrls);
      if (!isRestored) {
        otherParents.put(getOnlyUrl(destination, ownUrls), incarnation);
      } else if (!readsCopy) {
        urls.add(location.storageUrl());
      }
    }
    urls.add(location.storageUrl());
    if (otherParents.size() >= TaskDestinations.MAX_COUNT) {
      throw new InvalidInputException(
          "the task would have %d destinations; the limit is %d, so pass those that it has removed with --skip-storage"
              .formatted(otherParents.size() + 1, TaskDestinations.MAX_COUNT));
    }
    return new ParentStorages(List.copyOf(urls), otherParents);
  }

  private String getOnlyUrl(Destination destination, List<String> urls) {
    if (urls.isEmpty()) {
      throw new InvalidInputException(
          "task '%s' also has the destination %s, incarnation %s. Name it with --storage, so that it is ended and continued too, or with --skip-storage if it is lost or has been removed"
              .formatted(
                  location.layout().task(), destination.storageUrl(), destination.incarnation()));
    }
    if (urls.size() > 1) {
      throw new InvalidInputException(
          "%s both hold incarnation %s; name only one"
              .formatted(String.join(" and ", urls), destination.incarnation()));
    }
    return urls.getFirst();
  }

  private void checkSkippedExist(Collection<Destination> listed) {
    for (String name : skipped) {
      if (listed.stream()
          .noneMatch(
              destination ->
                  name.equals(destination.storageUrl())
                      || name.equals(destination.incarnation()))) {
        throw new InvalidInputException(
            "--skip-storage %s is no destination of task '%s', which has %s"
                .formatted(
                    name,
                    location.layout().task(),
                    listed.stream()
                        .map(Destination::storageUrl)
                        .collect(Collectors.joining(", "))));
      }
    }
  }
}
