package io.tidemark.archive.checkpoint;

import static com.fasterxml.jackson.annotation.JsonFormat.Shape.STRING;
import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.OffsetRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The JSON fields of a checkpoint. Only fields marked {@code Nulls.SET} may be null. */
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
    List<StreamEntry> streams) {

  static final int FORMAT_VERSION = 1;

  record StreamEntry(int group, long first, long last) {
    static StreamEntry of(Map.Entry<GroupId, OffsetRange> entry) {
      OffsetRange offsets = entry.getValue();
      return new StreamEntry(entry.getKey().value(), offsets.first(), offsets.last());
    }
  }

  static CheckpointDocument fromCheckpoint(Checkpoint checkpoint) {
    TaskDescriptor task = checkpoint.task();
    Optional<Publication> publication = checkpoint.publication();
    return new CheckpointDocument(
        FORMAT_VERSION,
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
        publication.map(Publication::streams).orElse(Map.of()).entrySet().stream()
            .map(StreamEntry::of)
            .toList());
  }

  Checkpoint toCheckpoint() {
    var descriptor =
        new TaskDescriptor(
            new TaskName(task),
            new IncarnationId(incarnation),
            clusterId,
            startTs,
            Optional.ofNullable(retentionMillis).map(Duration::ofMillis),
            encrypted);
    var lifecycle = new Lifecycle(state, intentVersion, Optional.ofNullable(failureReason));
    return new Checkpoint(descriptor, revision, toOwner(), lifecycle, toPublication());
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
    Map<GroupId, OffsetRange> offsets =
        streams.stream()
            .collect(
                toImmutableMap(
                    entry -> new GroupId(entry.group()),
                    entry -> new OffsetRange(entry.first(), entry.last())));
    return Optional.of(new Publication(checkpointTs, snapshot, offsets));
  }
}
