package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * The behavior that Tidemark needs from a {@link ChangeSource}. The store must have no other
 * writers, and its first partition must hold the keys that begin with "a".
 */
public abstract class ChangeSourceContract {
  private static final Key KEY = Key.ofUtf8("a/1");
  private static final Key OTHER_KEY = Key.ofUtf8("a/2");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  protected abstract ChangeSource getSource();

  /** Commits one transaction, and returns its version. An absent value deletes its key. */
  protected abstract long commitWrites(Map<Key, Optional<ByteString>> writes);

  /** Keeps only the state at {@code version}, and later commits. */
  protected abstract void discardHistory(long version);

  @Test
  public void keepsSnapshotUnderLaterWrites() {
    commitWrites(Map.of(KEY, Optional.empty(), OTHER_KEY, Optional.of(VALUE)));
    long version = getSource().beginSnapshot();
    commitWrites(Map.of(KEY, Optional.of(VALUE), OTHER_KEY, Optional.empty()));

    assertThat(getSource().scanSnapshot(version, KeyRange.ofUtf8("a/", "a0"), 1))
        .containsExactly(new Row(OTHER_KEY, VALUE));
    assertThat(getSource().scanSnapshot(version, new KeyRange(KEY, OTHER_KEY), 1)).isEmpty();
  }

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
}
