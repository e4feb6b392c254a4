package io.tidemark.registry.task;

import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import java.util.Optional;

/**
 * Which incarnations restart after lost history, and the gap before each that is such a restart.
 */
public final class GapRecords {
  private final DocumentDirectory<HistoryGap> gaps;
  private final DocumentDirectory<Boolean> enabledIncarnations;

  public GapRecords(MetadataClient metadata) {
    gaps = metadata.openDirectory("history-gaps", HistoryGap.class);
    enabledIncarnations = metadata.openDirectory("automatic-restarts", Boolean.class);
  }

  /** Applies to the incarnation of {@code spec} and to its successors. */
  public void enableRestarts(TaskSpec spec) {
    enabledIncarnations.putValue(spec.incarnation().value(), true);
  }

  public boolean hasRestartsEnabled(TaskSpec spec) {
    return enabledIncarnations.readValue(spec.incarnation().value()).isPresent()
        || readGap(spec).isPresent();
  }

  public void recordGap(TaskSpec successor, HistoryGap gap) {
    gaps.putValue(successor.incarnation().value(), gap);
  }

  public Optional<HistoryGap> findCachedGap(TaskSpec spec) {
    return Optional.ofNullable(gaps.getCachedValues().get(spec.incarnation().value()));
  }

  public Optional<HistoryGap> readGap(TaskSpec spec) {
    return gaps.readValue(spec.incarnation().value());
  }
}
