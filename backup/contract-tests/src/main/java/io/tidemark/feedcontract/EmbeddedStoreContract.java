package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.source.Row;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Runs {@link StoreContract} on a store that embeds the agent. */
public abstract class EmbeddedStoreContract extends StoreContract {
  protected EmbeddedStoreContract(StoreHarness store) {
    super(store);
  }

  protected abstract RestoreTarget getTarget();

  protected abstract RestoreSink getSink();

  @Test
  public void erasesAbortedRestoreAndRefusesRangeWithKeys() {
    var row = new Row(Key.ofUtf8("aborted"), VALUE);
    KeyRange range = KeyRange.ofPrefix(row.key());
    assertThat(beginRestore("aborted", range)).isTrue();
    writeRow("aborted", row);

    getTarget().abortRestore("aborted", locateGroup(range));

    assertThat(findFirstKey(range)).isEmpty();
    store.prepareTransaction(Map.of(row.key(), Optional.of(VALUE))).commitTransaction();
    assertThatThrownBy(
            () -> getTarget().fenceRanges("refused", locateGroup(range), KeyRanges.of(range)))
        .isInstanceOf(InvalidInputException.class);
  }

  @Override
  final boolean holdsOpenStreams() {
    return true;
  }

  @Override
  final boolean beginRestore(String restoreId, KeyRange range) {
    try {
      return getTarget().fenceRanges(restoreId, locateGroup(range), KeyRanges.of(range));
    } catch (InvalidInputException | UnavailableException _) {
      // A store may refuse at once, or wait for the other restore until a timeout.
      return false;
    }
  }

  @Override
  final void writeRow(String restoreId, Row row) {
    byte[] data = row.key().toByteString().concat(row.value()).toByteArray();
    getSink()
        .ingestVersions(
            restoreId,
            locateGroup(KeyRange.ofKey(row.key())),
            writer -> writer.addVersion(data, 0, row.key().size(), row.value().size(), 1));
  }

  @Override
  final void finishRestore(String restoreId, KeyRange range) {
    getTarget().commitRestore(restoreId, locateGroup(range), getTarget().fetchTimestamp());
  }

  @Override
  final Optional<Key> findFirstKey(KeyRange range) {
    return getTarget().findFirstKey(KeyRanges.of(range));
  }

  @Override
  final List<Row> readRows(KeyRange range) {
    long snapshotTs = store.registerTask().startTs();
    new FeedObserver(store).awaitCoverage(snapshotTs);
    return scanSnapshot(range, snapshotTs);
  }

  private GroupId locateGroup(KeyRange range) {
    return getTarget().locateRanges(KeyRanges.of(range)).getFirst().group();
  }
}
