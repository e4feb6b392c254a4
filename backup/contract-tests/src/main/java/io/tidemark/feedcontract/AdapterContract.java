package io.tidemark.feedcontract;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The behavior that Tidemark needs from an adapter's {@link ChangeSource} and {@link BatchTarget}.
 * It runs the suites that an embedded store passes, through a sidecar. The store must have no other
 * writers, and its first partition must hold the keys that begin with "a".
 */
public abstract class AdapterContract {
  private static final Key KEY = Key.ofUtf8("a/1");
  private static final Key OTHER_KEY = Key.ofUtf8("a/2");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  @AutoClose private @Nullable SidecarHarness harness;

  protected abstract ChangeSource getSource();

  protected abstract BatchTarget getTarget();

  /** Commits one transaction, and returns its version. An absent value deletes its key. */
  protected abstract long commitWrites(Map<Key, Optional<ByteString>> writes);

  /** Keeps only the state at {@code version}, and later commits. */
  protected abstract void discardHistory(long version);

  @Test
  public void returnsWholeCommitsUpToRequestedVersion() {
    SourceWatermark start = getSource().readWatermark();
    var puts = Map.of(KEY, Optional.of(VALUE), OTHER_KEY, Optional.of(ByteString.EMPTY));
    Map<Key, Optional<ByteString>> deletes = Map.of(KEY, Optional.empty());
    long putVersion = commitWrites(puts);
    long deleteVersion = commitWrites(deletes);

    assertThat(getSource().readWatermark().version()).isGreaterThanOrEqualTo(deleteVersion);
    try (CommitReader reader = getSource().openReader(0, start)) {
      assertThat(reader.readCommit(putVersion)).contains(new SourceCommit(putVersion, puts));
      assertThat(reader.readCommit(putVersion)).isEmpty();
      assertThat(reader.readCommit(deleteVersion))
          .contains(new SourceCommit(deleteVersion, deletes));
      reader.checkWatermark(getSource().readWatermark());
    }
  }

  @Test
  public void reportsDiscardedHistory() {
    commitWrites(Map.of(KEY, Optional.of(VALUE)));
    SourceWatermark start = getSource().readWatermark();
    long deleteVersion = commitWrites(Map.of(KEY, Optional.empty()));
    discardHistory(deleteVersion);

    assertThatThrownBy(() -> getSource().scanSnapshot(start.version(), KeyRange.ALL, 1))
        .isInstanceOf(HistoryUnavailableException.class);
    assertThatThrownBy(
            () -> {
              try (CommitReader reader = getSource().openReader(0, start)) {
                reader.readCommit(deleteVersion);
              }
            })
        .isInstanceOf(HistoryUnavailableException.class);
  }

  @Test
  public void replacesProgressRecordOnlyIfItIsTheExpectedOne() {
    BatchTarget target = getTarget();
    Optional<String> progress = Optional.of("first");
    commitWrites(Map.of(KEY, Optional.of(VALUE)));
    List<Row> rows = target.scanRows(KeyRange.ALL, 1);

    assertThat(target.replaceProgress(Optional.empty(), progress)).isTrue();
    assertThat(target.replaceProgress(Optional.of("second"), Optional.empty())).isFalse();
    assertThat(target.readProgress()).isEqualTo(progress);
    assertThat(target.scanRows(KeyRange.ALL, 1).stream().findFirst())
        .as("the first row while the progress record exists")
        .isEqualTo(rows.stream().findFirst());
    assertThat(target.replaceProgress(progress, Optional.empty())).isTrue();
    assertThat(target.readProgress()).isEmpty();
  }

  private SidecarHarness startSidecar(Path directory) throws Exception {
    harness = new SidecarHarness(directory, getSource(), this::commitWrites);
    return harness;
  }

  @Nested
  public class FeedTest extends ChangeFeedContract {
    FeedTest(@TempDir Path directory) throws Exception {
      super(startSidecar(directory));
    }
  }

  @Nested
  public class StoreTest extends StoreContract {
    StoreTest(@TempDir Path directory) throws Exception {
      super(startSidecar(directory));
    }

    @Override
    protected SnapshotSource getSnapshotSource(GroupId group) {
      return requireNonNull(harness).getFeed();
    }

    @Override
    protected void raiseRetention(long timestamp) {
      discardHistory(requireNonNull(harness).readVersion(timestamp));
    }

    @Override
    boolean holdsOpenStreams() {
      return false;
    }

    @Override
    boolean beginRestore(String restoreId, KeyRange range) {
      return getTarget().replaceProgress(Optional.empty(), Optional.of(restoreId));
    }

    @Override
    void writeRow(String restoreId, Row row) {
      getTarget().writeRows(List.of(row));
    }

    @Override
    void finishRestore(String restoreId, KeyRange range) {
      assertThat(getTarget().replaceProgress(Optional.of(restoreId), Optional.empty())).isTrue();
    }

    @Override
    Optional<Key> findFirstKey(KeyRange range) {
      return getTarget().scanRows(range, 1).stream().map(Row::key).findFirst();
    }

    @Override
    List<Row> readRows(KeyRange range) {
      return getTarget().scanRows(range, 1 << 20);
    }
  }
}
