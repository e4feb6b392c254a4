package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.source.BackupRows;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.LogicalState;
import io.tidemark.api.source.LogicalTarget;
import java.util.List;
import java.util.Optional;

/**
 * Connects a sharded store whose stored rows differ from what its clients see, because its catalog
 * and its routing table decide which of them count. {@code restore --target} and {@code export}
 * read such a backup through the adapter.
 */
public interface LogicalAdapter<S extends LogicalState> extends ShardedAdapter {
  /**
   * Reads the catalog. Returns empty if the backup is of another kind of store.
   *
   * @param namespaces the values of {@code --namespace}; none selects all
   * @throws InvalidInputException if the backup has no such namespace at that time
   */
  Optional<S> readState(BackupRows backup, List<String> namespaces);

  /** Returns the latest timestamp that has no commit made after the wall time {@code timestamp}. */
  long roundWallTime(long timestamp);

  LogicalTarget<S> openLogicalTarget(String url);

  @Override
  default BatchTarget openTarget(String url) {
    throw new InvalidInputException(
        "a %s target takes only a backup of that store".formatted(getScheme()));
  }
}
