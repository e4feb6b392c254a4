package io.tidemark.archive.checkpoint;

import static com.fasterxml.jackson.annotation.JsonFormat.Shape.STRING;
import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.LineageMessage;
import io.tidemark.api.store.ClockStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON fields of a checkpoint. Only fields with a {@code JsonSetter} may be null. */
record CheckpointDocument(
    int formatVersion,
    String task,
    String incarnation,
    String clusterId,
    CheckpointState state,
    @JsonFormat(shape = STRING) long startTs,
    @JsonSetter(nulls = Nulls.SET) @JsonFormat(shape = STRING) @Nullable Long checkpointTs,
    @JsonSetter(nulls = Nulls.SET) @Nullable String owner,
    @JsonSetter(nulls = Nulls.SET) @Nullable Long ownerEpoch,
    long revision,
    long intentVersion,
    @JsonSetter(nulls = Nulls.SET) @Nullable String failureReason,
    @JsonSetter(nulls = Nulls.SET) @Nullable Long retentionMillis,
    boolean encrypted,
    @JsonSetter(nulls = Nulls.SET) @Nullable String snapshot,
    List<StreamEntry> streams,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Map<String, Publication.SequenceRange> foundSegments,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<ClockStepEntry> clockSteps,
    @JsonSetter(nulls = Nulls.SET) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable ParentEntry parent,
    @JsonSetter(nulls = Nulls.SET) @Nullable Boolean rebuilt,
    @JsonSetter(nulls = Nulls.SET) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable EndCause endedBy,
    @JsonSetter(nulls = Nulls.SET) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Successor successor,
    @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Destination> destinations,
    @JsonSetter(nulls = Nulls.SET) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Boolean synchronousMirror) {

  static final int FORMAT_VERSION = 1;

  /** The version of a checkpoint with a parent, which release 0.4.0 must refuse. */
  static final int CONTINUED_FORMAT_VERSION = 2;

  record ClockStepEntry(
      @JsonFormat(shape = STRING) long afterTs, @JsonFormat(shape = STRING) long untilTs) {}

  record ParentEntry(
      String incarnation, @JsonFormat(shape = STRING) long restoredTs, boolean hasAllRanges) {
    static ParentEntry fromLink(ParentLink link) {
      return new ParentEntry(link.incarnation().value(), link.restoredTs(), link.hasAllRanges());
    }

    ParentLink toLink() {
      return new ParentLink(new IncarnationId(incarnation), restoredTs, hasAllRanges);
    }
  }

  /** {@code lineage} is a {@link LineageMessage} in base64. */
  record StreamEntry(
      int group, long first, long last, @JsonSetter(nulls = Nulls.SET) @Nullable String lineage) {
    static List<StreamEntry> listEntries(Checkpoint checkpoint) {
      Map<GroupId, Lineage> lineages =
          checkpoint.publication().map(Publication::lineages).orElse(Map.of());
      List<StreamEntry> entries = new ArrayList<>();
      checkpoint
          .streams()
          .forEach(
              (group, offsets) ->
                  entries.add(
                      new StreamEntry(
                          group.value(),
                          offsets.first(),
                          offsets.last(),
                          encodeLineage(lineages.get(group)))));
      return entries;
    }

    private static @Nullable String encodeLineage(@Nullable Lineage lineage) {
      return lineage == null
          ? null
          : Base64.getEncoder().encodeToString(lineage.toMessage().toByteArray());
    }

    Lineage decodeLineage() {
      try {
        return Lineage.fromMessage(LineageMessage.parseFrom(Base64.getDecoder().decode(lineage)));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException(
            "group %d has the malformed lineage %s".formatted(group, lineage), e);
      }
    }
  }

  static CheckpointDocument fromCheckpoint(Checkpoint checkpoint, boolean isSynchronousMirror) {
    TaskDescriptor task = checkpoint.task();
    Optional<Publication> publication = checkpoint.publication();
    return new CheckpointDocument(
        task.parent().isPresent() ? CONTINUED_FORMAT_VERSION : FORMAT_VERSION,
        task.name().value(),
        task.incarnation().value(),
        task.clusterId(),
        checkpoint.getState(),
        task.startTs(),
        publication.map(Publication::checkpointTs).orElse(null),
        checkpoint.owner().map(Owner::name).orElse(null),
        checkpoint.owner().map(Owner::epoch).orElse(null),
        checkpoint.revision(),
        checkpoint.lifecycle().intentVersion(),
        checkpoint.lifecycle().failureReason().orElse(null),
        task.retention().map(Duration::toMillis).orElse(null),
        task.encrypted(),
        publication.map(Publication::snapshot).orElse(null),
        StreamEntry.listEntries(checkpoint),
        publication.map(Publication::foundSegments).orElse(Map.of()),
        publication.map(Publication::clockSteps).orElse(List.of()).stream()
            .map(step -> new ClockStepEntry(step.afterTs(), step.untilTs()))
            .toList(),
        task.parent().map(ParentEntry::fromLink).orElse(null),
        task.isRebuilt(),
        checkpoint.lifecycle().endCause().orElse(null),
        checkpoint.lifecycle().successor().orElse(null),
        task.destinations(),
        isSynchronousMirror ? true : null);
  }

  Checkpoint toCheckpoint() {
    checkArgument(
        (parent != null) == (formatVersion == CONTINUED_FORMAT_VERSION),
        "format_version %s does not match parent %s",
        formatVersion,
        parent);
    // Start times fall along a chain of parents, so it has no cycle.
    checkArgument(
        parent == null || parent.restoredTs() < startTs,
        "start_ts %s is not after the restored time of parent %s",
        startTs,
        parent);
    var descriptor =
        new TaskDescriptor(
            new TaskName(task),
            new IncarnationId(incarnation),
            clusterId,
            startTs,
            Optional.ofNullable(retentionMillis).map(Duration::ofMillis),
            encrypted,
            Optional.ofNullable(parent).map(ParentEntry::toLink),
            // Release 0.6.0 stores only the placeholder.
            rebuilt != null ? rebuilt : clusterId.equals(TaskDescriptor.REBUILT_CLUSTER_ID),
            destinations);
    var lifecycle =
        new Lifecycle(
            state,
            intentVersion,
            Optional.ofNullable(failureReason),
            Optional.ofNullable(endedBy),
            Optional.ofNullable(successor));
    return new Checkpoint(descriptor, revision, toOwner(), lifecycle, toPublication(), toOffsets());
  }

  private Optional<Owner> toOwner() {
    if (owner == null) {
      return Optional.empty();
    }
    checkArgument(ownerEpoch != null, "owner %s has no owner_epoch", owner);
    return Optional.of(new Owner(owner, ownerEpoch));
  }

  private Optional<Publication> toPublication() {
    if (checkpointTs == null) {
      return Optional.empty();
    }
    checkArgument(snapshot != null, "checkpoint_ts %s has no snapshot", checkpointTs);
    checkArgument(
        checkpointTs >= startTs,
        "checkpoint_ts %s is below start_ts %s",
        checkpointTs.longValue(),
        startTs);
    Map<GroupId, Lineage> lineages =
        streams.stream()
            .filter(entry -> entry.lineage() != null)
            .collect(
                toImmutableMap(entry -> new GroupId(entry.group()), StreamEntry::decodeLineage));
    return Optional.of(
        new Publication(
            checkpointTs,
            snapshot,
            toOffsets(),
            lineages,
            foundSegments,
            clockSteps.stream()
                .map(entry -> new ClockStep(entry.afterTs(), entry.untilTs()))
                .toList()));
  }

  private Map<GroupId, OffsetRange> toOffsets() {
    return streams.stream()
        .collect(
            toImmutableMap(
                entry -> new GroupId(entry.group()),
                entry -> new OffsetRange(entry.first(), entry.last())));
  }
}
