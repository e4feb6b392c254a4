package io.tidemark.restore.read;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Follows a {@link TestBackup} from its start. */
public final class TestFollower implements AutoCloseable {
  private final ChangeFollower follower;
  private final List<Change> writes = new ArrayList<>();

  public TestFollower(TestBackup backup) {
    follower =
        new ChangeFollower(
            new IncarnationSelector(
                backup.getStore(), "test", TestBackup.LAYOUT.task(), Optional.empty()),
            OptionalLong.empty(),
            KeyRanges.ALL,
            SortResources.forProcess());
  }

  /** Reads up to the checkpoint, and returns every write so far. */
  public List<Change> readWrites() {
    while (follower.readNextPeriod(writes::add, _ -> {})) {
      // The consumer collects the writes.
    }
    return List.copyOf(writes);
  }

  @Override
  public void close() {
    follower.close();
  }
}
