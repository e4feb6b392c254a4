package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.api.restore.RestoreTarget;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The snapshots and the restore target of a store that embeds the agent. */
public abstract class EmbeddedStoreContract {
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private final StoreHarness store;

  protected EmbeddedStoreContract(StoreHarness store) {
    this.store = store;
  }

  /** Returns the source on the node that leads {@code group}. */
  protected abstract SnapshotSource getSnapshotSource(GroupId group);

  protected abstract RestoreTarget getTarget();

  protected abstract RestoreSink getSink();

  /**
   * Raises every group's retention timestamp to {@code timestamp}, as if every task had published
   * that checkpoint.
   */
  protected abstract void raiseRetention(long timestamp);

  @Test
  public void keepsOpenStreamAndRefusesNewOneBelowRetention() {
    var observer = new FeedObserver(store);
    var lateObserver = new FeedObserver(store);
    store.listGroups().forEach(observer::openStream);
    Key key = Key.ofUtf8("held");
    long commitTs = store.prepareTransaction(Map.of(key, Optional.of(VALUE))).commitTransaction();
    observer.awaitCoverage(commitTs);

    raiseRetention(commitTs);

    assertThat(observer.readChangelogs())
        .extracting(LoggedChange::change)
        .containsExactly(new Change(key, commitTs, VALUE));
    for (GroupId group : store.listGroups()) {
      assertThatThrownBy(() -> lateObserver.openStream(group))
          .isInstanceOf(HistoryUnavailableException.class);
    }
  }

  @Test
  public void keepsSnapshotUnderLaterWrites() {
    Key key = Key.ofUtf8("snapshot");
    KeyRanges ranges = KeyRanges.of(KeyRange.ofPrefix(key));
    store.prepareTransaction(Map.of(key, Optional.of(VALUE))).commitTransaction();
    long snapshotTs = store.registerTask().startTs();
    new FeedObserver(store)
        .awaitCoverage(store.prepareTransaction(Map.of(key, Optional.empty())).commitTransaction());

    assertThat(
            store.listGroups().stream()
                .flatMap(
                    group ->
                        getSnapshotSource(group)
                            .scanSnapshot(group, ranges, snapshotTs, 1024)
                            .changes()
                            .stream()))
        .extracting(Change::value)
        .containsExactly(VALUE);
  }

  @Test
  public void keepsOnlyCommittedRestoreAndRefusesRangeWithKeys() {
    Key key = Key.ofUtf8("restore");
    KeyRanges ranges = KeyRanges.of(KeyRange.ofPrefix(key));
    RestoreTarget target = getTarget();
    GroupId group = target.locateRanges(ranges).getFirst().group();

    ingestKey("aborted", group, ranges, key);
    target.abortRestore("aborted", group);
    assertThat(target.findFirstKey(ranges)).isEmpty();

    ingestKey("committed", group, ranges, key);
    target.commitRestore("committed", group, target.fetchTimestamp());
    assertThat(target.findFirstKey(ranges)).contains(key);
    assertThatThrownBy(() -> target.fenceRanges("refused", group, ranges))
        .isInstanceOf(InvalidInputException.class);
  }

  private void ingestKey(String restoreId, GroupId group, KeyRanges ranges, Key key) {
    assertThat(getTarget().fenceRanges(restoreId, group, ranges)).isTrue();
    byte[] data = key.toByteString().concat(VALUE).toByteArray();
    getSink()
        .ingestVersions(
            restoreId, group, writer -> writer.addVersion(data, 0, key.size(), VALUE.size(), 1));
  }
}
