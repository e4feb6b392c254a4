package io.tidemark.feedcontract;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.source.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The snapshots, the retention and the restore target of any store. */
public abstract class StoreContract {
  static final ByteString VALUE = ByteString.copyFromUtf8("value");

  final StoreHarness store;

  StoreContract(StoreHarness store) {
    this.store = store;
  }

  /** Returns the source on the node that leads {@code group}. */
  protected abstract SnapshotSource getSnapshotSource(GroupId group);

  /** Discards the history before {@code timestamp}, as if every task had published that time. */
  protected abstract void raiseRetention(long timestamp);

  /** Returns whether an open stream keeps its records from {@link #raiseRetention}. */
  abstract boolean holdsOpenStreams();

  /** Returns false if another restore is using {@code range}. */
  abstract boolean beginRestore(String restoreId, KeyRange range);

  abstract void writeRow(String restoreId, Row row);

  abstract void finishRestore(String restoreId, KeyRange range);

  abstract Optional<Key> findFirstKey(KeyRange range);

  @Test
  public void keepsSnapshotUnderLaterWrites() {
    List<Key> keys =
        IntStream.range(0, 5).mapToObj(index -> Key.ofUtf8("snapshot/" + index)).toList();
    keys.subList(0, 4).forEach(key -> commitWrite(key, Optional.of(VALUE)));
    commitWrite(keys.get(0), Optional.empty());
    long snapshotTs = store.registerTask().startTs();
    commitWrite(keys.get(1), Optional.empty());
    commitWrite(keys.get(2), Optional.of(ByteString.EMPTY));
    new FeedObserver(store).awaitCoverage(commitWrite(keys.get(4), Optional.of(VALUE)));

    assertThat(scanSnapshot(KeyRange.ofPrefix(Key.ofUtf8("snapshot/")), snapshotTs))
        .containsExactlyInAnyOrderElementsOf(
            keys.subList(1, 4).stream().map(key -> new Row(key, VALUE)).toList());
  }

  @Test
  public void keepsOrRefusesEachStreamBelowRetention() {
    Key key = Key.ofUtf8("retention");
    commitWrite(key, Optional.of(VALUE));
    var observer = new FeedObserver(store);
    var lateObserver = new FeedObserver(store);
    store.listGroups().forEach(observer::openStream);
    long commitTs = commitWrite(key, Optional.empty());
    observer.awaitCoverage(commitTs);

    raiseRetention(commitTs);

    if (holdsOpenStreams()) {
      assertThat(observer.readChangelogs())
          .extracting(LoggedChange::change)
          .containsExactly(new Change(key, commitTs, null));
    } else {
      assertThatThrownBy(observer::readChangelogs).isInstanceOf(HistoryUnavailableException.class);
    }
    for (GroupId group : store.listGroups()) {
      assertThatThrownBy(() -> lateObserver.openStream(group))
          .isInstanceOf(HistoryUnavailableException.class);
    }
  }

  @Test
  public void keepsRepeatedRowOnceAndExcludesSecondRestore() {
    var row = new Row(Key.ofUtf8("restore/1"), VALUE);
    KeyRange range = KeyRange.ofPrefix(Key.ofUtf8("restore/"));
    assertThat(findFirstKey(range)).isEmpty();

    assertThat(beginRestore("first", range)).isTrue();
    assertThat(beginRestore("second", range)).isFalse();
    writeRow("first", row);
    writeRow("first", row);
    finishRestore("first", range);

    assertThat(findFirstKey(range)).contains(row.key());
    assertThat(readRows(range)).containsExactly(row);
  }

  /** Returns the current rows of {@code range} in the target. */
  abstract List<Row> readRows(KeyRange range);

  /** Reads the smallest pages until they have covered {@code range}. */
  final List<Row> scanSnapshot(KeyRange range, long snapshotTs) {
    List<Row> rows = new ArrayList<>();
    KeyRanges remaining = KeyRanges.of(range);
    for (GroupId group : store.listGroups()) {
      SnapshotPage page;
      do {
        page = getSnapshotSource(group).scanSnapshot(group, remaining, snapshotTs, 1);
        page.changes()
            .forEach(change -> rows.add(new Row(change.key(), requireNonNull(change.value()))));
        remaining = remaining.subtract(page.coveredRanges());
      } while (!page.coveredRanges().isEmpty());
    }
    assertThat(remaining).as("ranges that no group has scanned").isEmpty();
    return rows;
  }

  @CanIgnoreReturnValue
  private long commitWrite(Key key, Optional<ByteString> value) {
    return store.prepareTransaction(Map.of(key, value)).commitTransaction();
  }
}
