package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the previous values of writes with a replay of the history. */
class PreviousValuesTest extends MaintenanceFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 9})
  void previousValueComesFromASnapshotACompactedLogOrASegment(int fromSecond) {
    BackupMaintainer maintainer = createMaintainer();
    source.runWorkload(4, 2);
    var _ = maintainer.addSnapshot(maintainer.compactLog(source.openBackup()));
    source.runWorkload(4, 2);
    compactLog();
    source.runWorkload(4, 2);
    long afterTs = Math.max(AgentWrittenBackup.START_TS, getTimestamp(fromSecond));
    long untilTs = getTimestamp(11);
    List<Tuple> expected = new ArrayList<>();
    Map<Key, ByteString> state = new HashMap<>();
    for (Change change : source.history) {
      ByteString previous = state.put(change.key(), change.value());
      if (change.commitTs() > afterTs && change.commitTs() <= untilTs) {
        expected.add(tuple(change, previous));
      }
    }

    List<Tuple> actual = new ArrayList<>();
    new BackupReader(source.openBackup(), new SortResources(directory, 1 << 20, 1))
        .exportChangesWithPreviousValues(
            afterTs,
            untilTs,
            KeyRanges.ALL,
            (change, previous) -> actual.add(tuple(change, previous)));

    assertThat(actual).isNotEmpty().isEqualTo(expected);
  }
}
