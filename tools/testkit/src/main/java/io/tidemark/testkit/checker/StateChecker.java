package io.tidemark.testkit.checker;

import static io.tidemark.testkit.checker.Guarantee.EXACT_RESTORE;

import com.google.common.collect.Iterables;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/**
 * Compares states that the product returns with the clients' model. The model applies each
 * transaction whole, so equality implies atomicity.
 */
record StateChecker(CommitModel model, Encryption encryption, Findings findings) {
  /** Exports the backup in {@code store} at its checkpoint and at a random time of its window. */
  void checkBackup(ObjectStore store, Task task, Random random) {
    try {
      var layout =
          new BackupLayout(new TaskName(task.name()), new IncarnationId(task.incarnation()));
      Backup backup = Backup.open(store, layout, encryption);
      long randomTs = random.nextLong(backup.getEarliestTs(), backup.getCheckpointTs() + 1);
      for (long timestamp : new long[] {backup.getCheckpointTs(), randomTs}) {
        Map<Key, ByteString> state = new HashMap<>();
        new BackupReader(backup, SortResources.forProcess())
            .exportState(
                timestamp, KeyRanges.ALL, change -> state.put(change.key(), change.value()));
        checkState(EXACT_RESTORE, task.toDirectory(), state, task.toKeyRanges(), timestamp);
      }
    } catch (TidemarkException e) {
      findings.checkCondition(
          EXACT_RESTORE, false, "%s is not restorable: %s", task.toDirectory(), e.getMessage());
    }
  }

  void checkState(
      Guarantee guarantee,
      String origin,
      Map<Key, ByteString> state,
      KeyRanges ranges,
      long timestamp) {
    MapDifference<Key, ByteString> difference =
        Maps.difference(model.computeState(ranges, timestamp), state);
    findings.checkCondition(
        guarantee,
        difference.areEqual(),
        "%s at %d: missing keys %s, unexpected keys %s, wrong values %s",
        origin,
        timestamp,
        Iterables.limit(difference.entriesOnlyOnLeft().keySet(), 3),
        Iterables.limit(difference.entriesOnlyOnRight().keySet(), 3),
        Iterables.limit(difference.entriesDiffering().keySet(), 3));
    if (ranges.encloses(LedgerKeys.RANGE)) {
      long balanceSum =
          Maps.filterKeys(state, LedgerKeys::isBalanceKey).values().stream()
              .mapToLong(value -> AccountState.decodeValue(value).balance())
              .sum();
      findings.checkCondition(
          guarantee,
          balanceSum == 0,
          "%s at %d: balances sum to %d",
          origin,
          timestamp,
          balanceSum);
    }
  }
}
