package io.tidemark.simulation.operation;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.region.RangeRoles;
import io.tidemark.engine.region.RestoreFences;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A source of two groups with the production {@link RangeRoles}, and its checkpoint object. */
final class SourceSite {
  static final long SEED_TS = 1;

  /** The first decides between the ends of a fence. */
  final List<RangeRoles> groups =
      Stream.generate(() -> new RestoreFences(GroupSnapshot.getDefaultInstance()).getRoles())
          .limit(2)
          .toList();

  long clockTs = SEED_TS;
  long lastCommitTs;
  long checkpointTs = SEED_TS;
  @Nullable String successor;

  /** Commits a write if a group takes it. */
  void commitWrite() {
    clockTs++;
    if (groups.stream().anyMatch(SourceSite::isWritable)) {
      lastCommitTs = clockTs;
    }
  }

  void publishCheckpoint() {
    if (successor == null) {
      checkpointTs = ++clockTs;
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
