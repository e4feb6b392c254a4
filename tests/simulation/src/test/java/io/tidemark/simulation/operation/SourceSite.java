package io.tidemark.simulation.operation;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.region.RangeRoles;
import io.tidemark.engine.region.RestoreFences;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A source of two groups with the production {@link RangeRoles}, and the checkpoint objects of two
 * destinations.
 */
final class SourceSite {
  static final long SEED_TS = 1;

  /** The first decides between the ends of a fence. */
  final List<RangeRoles> groups =
      Stream.generate(() -> new RestoreFences(GroupSnapshot.getDefaultInstance()).getRoles())
          .limit(2)
          .toList();

  long clockTs = SEED_TS;
  long lastCommitTs;
  final Destination first = new Destination("file:///first");
  final Destination second = new Destination("file:///second");

  /** The checkpoint object of one destination. */
  final class Destination {
    final String url;
    long checkpointTs = SEED_TS;
    @Nullable String successor;

    Destination(String url) {
      this.url = url;
    }

    void publishCheckpoint() {
      if (successor == null) {
        checkpointTs = ++clockTs;
      }
    }

    IncarnationId getIncarnation() {
      return new IncarnationId(url.substring("file:///".length()));
    }

    Checkpoint toCheckpoint() {
      return Checkpoint.createSynthetic(
          new TaskDescriptor(
              new TaskName("task"),
              getIncarnation(),
              "source",
              SEED_TS,
              Optional.empty(),
              /* encrypted= */ false),
          new Publication(checkpointTs, "manifest", Map.of()));
    }
  }

  Destination getDestination(String url) {
    return url.equals(first.url) ? first : second;
  }

  /** Commits a write if a group takes it. */
  void commitWrite() {
    clockTs++;
    if (groups.stream().anyMatch(SourceSite::isWritable)) {
      lastCommitTs = clockTs;
    }
  }

  static boolean isWritable(RangeRoles group) {
    return group.findWriteRefusal(KeyRange.ALL).isEmpty();
  }

  static Phase mergeFence(RangeRoles group, String id, Phase phase) {
    group.mergeRole(
        RangeRole.newBuilder()
            .setId(id)
            .setPhase(phase)
            .addRanges(KeyRange.ALL.toMessage())
            .build(),
        /* groupGcTs= */ 0);
    return group.getRole(id).getPhase();
  }
}
