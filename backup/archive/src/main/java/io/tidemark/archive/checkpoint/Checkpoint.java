package io.tidemark.archive.checkpoint;

import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.store.ClockStep;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The contents of an incarnation's {@code checkpoint.json}. Only {@link CheckpointTransitions}
 * derives one checkpoint from another.
 *
 * @param revision rises with every write, so that neither a body nor its ETag ever repeats
 * @param owner the latest claimant; empty before the first claim
 * @param publication empty before the first publish
 * @param streams the offsets that owners have found in storage; those of the publication, if any
 */
public record Checkpoint(
    TaskDescriptor task,
    long revision,
    Optional<Owner> owner,
    Lifecycle lifecycle,
    Optional<Publication> publication,
    Map<GroupId, OffsetRange> streams) {
  public Checkpoint {
    streams = ImmutableSortedMap.copyOf(publication.map(Publication::streams).orElse(streams));
  }

  public Checkpoint(
      TaskDescriptor task,
      long revision,
      Optional<Owner> owner,
      Lifecycle lifecycle,
      Optional<Publication> publication) {
    this(task, revision, owner, lifecycle, publication, Map.of());
  }

  /** Returns a checkpoint that no owner published, for a generated backup or a shortened copy. */
  public static Checkpoint createSynthetic(TaskDescriptor task, Publication publication) {
    var owner = new Owner("synthetic", 1);
    return new Checkpoint(task, 1, Optional.of(owner), Lifecycle.INITIAL, Optional.of(publication));
  }

  /** Returns the unclaimed, unpublished checkpoint of a new incarnation. */
  public static Checkpoint createInitial(TaskDescriptor task) {
    return new Checkpoint(task, 0, Optional.empty(), Lifecycle.INITIAL, Optional.empty());
  }

  public IncarnationId getIncarnation() {
    return task.incarnation();
  }

  public CheckpointState getState() {
    return lifecycle.state();
  }

  /** Returns the published timestamp, or empty before the first publish. */
  public OptionalLong findCheckpointTs() {
    return publication.stream().mapToLong(Publication::checkpointTs).findFirst();
  }

  /** Returns the published timestamp, or the task's start time before the first publish. */
  public long getBaselineTs() {
    return findCheckpointTs().orElse(task.startTs());
  }

  /**
   * Returns whether a group lost entries between the logs that this and {@code other} have
   * published.
   */
  public boolean conflictsWith(Checkpoint other) {
    Map<GroupId, Lineage> otherLineages = other.listLineages();
    return listLineages().entrySet().stream()
        .anyMatch(
            own ->
                own.getValue()
                    .conflictsWith(otherLineages.getOrDefault(own.getKey(), Lineage.UNTRACKED)));
  }

  private Map<GroupId, Lineage> listLineages() {
    return publication.map(Publication::lineages).orElse(Map.of());
  }

  /** Returns the recorded step because of which the state at {@code timestamp} lacks commits. */
  public Optional<ClockStep> findClockStep(long timestamp) {
    return listClockSteps().stream().filter(step -> step.containsTimestamp(timestamp)).findFirst();
  }

  private List<ClockStep> listClockSteps() {
    return publication.map(Publication::clockSteps).orElse(List.of());
  }

  Checkpoint withTask(TaskDescriptor newTask) {
    return new Checkpoint(newTask, revision + 1, owner, lifecycle, publication, streams);
  }

  Checkpoint withOwner(Owner newOwner) {
    return new Checkpoint(
        task, revision + 1, Optional.of(newOwner), lifecycle, publication, streams);
  }

  Checkpoint withLifecycle(Lifecycle newLifecycle) {
    return new Checkpoint(task, revision + 1, owner, newLifecycle, publication, streams);
  }

  /**
   * The streams and clock steps of the result enclose those of this version and of {@code
   * newPublication}.
   */
  Checkpoint withPublication(Publication newPublication) {
    return extendStreams(
        Optional.of(newPublication.addClockSteps(listClockSteps())), newPublication.streams());
  }

  /** The streams of the result enclose those of this version and {@code newStreams}. */
  Checkpoint withStreams(Map<GroupId, OffsetRange> newStreams) {
    return extendStreams(publication, newStreams);
  }

  private Checkpoint extendStreams(
      Optional<Publication> newPublication, Map<GroupId, OffsetRange> newStreams) {
    Map<GroupId, OffsetRange> merged = new LinkedHashMap<>(streams);
    newStreams.forEach((group, offsets) -> merged.merge(group, offsets, OffsetRange::span));
    // The entries are nearly sorted, and neither constructor copies this map again.
    Map<GroupId, OffsetRange> extended = ImmutableSortedMap.copyOf(merged);
    return new Checkpoint(
        task,
        revision + 1,
        owner,
        lifecycle,
        newPublication.map(published -> published.withStreams(extended)),
        extended);
  }
}
