package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import io.tidemark.runtime.config.ScrubSchedule;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Checks the files of the current snapshot in turn, to find damage in data that nothing reads. */
final class RaftSnapshotScrubber {
  private final RaftSnapshotContext context;
  private final ScrubSchedule schedule;
  private @Nullable String lastName;

  /** Negative after a file that was larger than the budget of a step. */
  private long budgetBytes;

  RaftSnapshotScrubber(RaftSnapshotContext context, ScrubSchedule schedule) {
    this.context = context;
    this.schedule = schedule;
  }

  void runStep() throws IOException {
    Optional<StoredRaftSnapshot> snapshot = context.directory().retainCurrent();
    try {
      if (snapshot.isPresent() && !snapshot.get().getFiles().isEmpty()) {
        verifyNextFiles(snapshot.get());
      }
    } finally {
      snapshot.ifPresent(StoredRaftSnapshot::releaseSnapshot);
    }
  }

  private void verifyNextFiles(StoredRaftSnapshot snapshot) throws IOException {
    NavigableMap<String, LocalSnapshotPbMeta.File> files =
        ImmutableSortedMap.copyOf(snapshot.getFiles());
    if (lastName == null) {
      // With a fixed start, frequent restarts would leave the last files unchecked.
      lastName = Iterables.get(files.keySet(), ThreadLocalRandom.current().nextInt(files.size()));
    }
    long totalBytes = files.keySet().stream().mapToLong(name -> getSize(snapshot, name)).sum();
    budgetBytes = Math.min(budgetBytes, 0) + schedule.computeStepBytes(totalBytes);
    for (LocalSnapshotPbMeta.File file :
        Iterables.concat(
            files.tailMap(lastName, /* inclusive= */ false).values(),
            files.headMap(lastName, /* inclusive= */ true).values())) {
      if (budgetBytes <= 0) {
        return;
      }
      lastName = file.getName();
      budgetBytes -= getSize(snapshot, lastName);
      context.verifyStoredFile(snapshot, file);
    }
  }

  /** Returns 0 for a missing file, which its check then reports. */
  private static long getSize(StoredRaftSnapshot snapshot, String name) {
    return snapshot.getDirectory().resolve(name).toFile().length();
  }
}
