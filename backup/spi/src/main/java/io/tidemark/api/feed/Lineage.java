package io.tidemark.api.feed;

import com.google.common.collect.Lists;
import io.tidemark.api.proto.LeaderEpochMessage;
import io.tidemark.api.proto.LineageMessage;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Identifies one prefix of a group's replicated log. A group that loses committed entries reuses
 * their indexes and changelog offsets; its lineages then conflict with those from before the loss.
 *
 * @param index the last entry of the prefix
 * @param closedTs the group's closed timestamp after that entry
 * @param epochs the recent epochs in log order; the last one contains {@code index}
 */
public record Lineage(long index, long closedTs, List<LeaderEpoch> epochs) {
  /** The lineage of a feed that does not track one. It conflicts with no other. */
  public static final Lineage UNTRACKED = new Lineage(0, 0, List.of());

  /**
   * The consecutive entries that one leader proposed in one term.
   *
   * @param id random, because a group that loses its disks also reuses terms
   */
  public record LeaderEpoch(long id, long firstIndex) {
    public static LeaderEpoch fromMessage(LeaderEpochMessage message) {
      return new LeaderEpoch(message.getId(), message.getFirstIndex());
    }

    public LeaderEpochMessage toMessage() {
      return LeaderEpochMessage.newBuilder().setId(id).setFirstIndex(firstIndex).build();
    }
  }

  public Lineage {
    epochs = List.copyOf(epochs);
  }

  public static Lineage fromMessage(LineageMessage message) {
    return new Lineage(
        message.getIndex(),
        message.getClosedTs(),
        Lists.transform(message.getEpochsList(), LeaderEpoch::fromMessage));
  }

  public LineageMessage toMessage() {
    return LineageMessage.newBuilder()
        .setIndex(index)
        .setClosedTs(closedTs)
        .addAllEpochs(Lists.transform(epochs, LeaderEpoch::toMessage))
        .build();
  }

  public boolean isTracked() {
    return !epochs.isEmpty();
  }

  /** Returns whether this lineage and {@code other} cannot be prefixes of the same log. */
  public boolean conflictsWith(Lineage other) {
    if (!isTracked() || !other.isTracked()) {
      return false;
    }
    if (index > other.index) {
      return other.conflictsWith(this);
    }
    // The closed timestamp never falls along a log, and a group closes fresh ones after a loss.
    return closedTs > other.closedTs
        || other.findEpoch(index).filter(epoch -> epoch.id() != epochs.getLast().id()).isPresent();
  }

  /**
   * Returns whether this prefix has an entry of epoch {@code epochId} at {@code entryIndex}, and so
   * all entries before it. Unlike the absence of a conflict, this is false for a dropped epoch.
   */
  public boolean containsEntry(long entryIndex, long epochId) {
    return entryIndex <= index
        && findEpoch(entryIndex).filter(epoch -> epoch.id() == epochId).isPresent();
  }

  /** Returns whether this lineage has entries that the later log of {@code other} has lost. */
  public boolean isSupersededBy(Lineage other) {
    return closedTs < other.closedTs && conflictsWith(other);
  }

  /**
   * Returns this tracked lineage with the earlier epochs of {@code prefix}, unless an epoch between
   * the two may be missing.
   */
  public Lineage addEpochsOf(Lineage prefix) {
    long firstIndex = epochs.getFirst().firstIndex();
    if (prefix.index + 1 < firstIndex) {
      return this;
    }
    Stream<LeaderEpoch> earlierEpochs =
        prefix.epochs.stream().filter(epoch -> epoch.firstIndex() < firstIndex);
    return new Lineage(index, closedTs, Stream.concat(earlierEpochs, epochs.stream()).toList());
  }

  /** Returns the part of a tracked lineage that a comparison with a later one needs. */
  public Lineage dropEarlierEpochs() {
    return new Lineage(index, closedTs, List.of(epochs.getLast()));
  }

  /** Returns this lineage without the epochs that end before entry {@code entryIndex}. */
  Lineage dropEpochsBefore(long entryIndex) {
    int firstKept = findEpoch(entryIndex).map(epochs::indexOf).orElse(0);
    return new Lineage(index, closedTs, epochs.subList(firstKept, epochs.size()));
  }

  private Optional<LeaderEpoch> findEpoch(long entryIndex) {
    for (LeaderEpoch epoch : epochs.reversed()) {
      if (epoch.firstIndex() <= entryIndex) {
        return Optional.of(epoch);
      }
    }
    return Optional.empty();
  }
}
