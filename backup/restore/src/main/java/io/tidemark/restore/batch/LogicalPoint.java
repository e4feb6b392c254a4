package io.tidemark.restore.batch;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.BackupRows;
import io.tidemark.api.source.LogicalState;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.store.LogicalAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.StateStream;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** A time of a backup, and the state that a {@link LogicalAdapter} finds in it. */
public record LogicalPoint<S extends LogicalState>(
    RecoveryPoint point, RecoveryTarget requested, S state, SortResources resources) {
  /** Returns empty unless an adapter on the class path recognizes the backup. */
  public static Optional<LogicalPoint<?>> findPoint(
      RecoveryPoint point,
      RecoveryTarget requested,
      List<String> namespaces,
      SortResources resources) {
    if (!isSharded(point)) {
      return Optional.empty();
    }
    for (StoreAdapter adapter : ServiceLoader.load(StoreAdapter.class)) {
      if (adapter instanceof LogicalAdapter<?> logical) {
        Optional<LogicalPoint<?>> found =
            readPoint(logical, point, requested, namespaces, resources).map(it -> it);
        if (found.isPresent()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isSharded(RecoveryPoint point) {
    return point.backup().checkpoint().streams().containsKey(ShardDirectory.GROUP);
  }

  static <S extends LogicalState> Optional<LogicalPoint<S>> readPoint(
      LogicalAdapter<S> adapter,
      RecoveryPoint point,
      RecoveryTarget requested,
      List<String> namespaces,
      SortResources resources) {
    if (!point.ranges().equals(KeyRanges.ALL)) {
      return Optional.empty();
    }
    long timestamp =
        requested instanceof RecoveryTarget.At at && at.isWallTime()
            ? adapter.roundWallTime(point.timestamp())
            : point.timestamp();
    point.backup().checkTimestamp(timestamp);
    var rows =
        new BackupRows() {
          @Override
          public long getTimestamp() {
            return timestamp;
          }

          @Override
          public void readRows(KeyRanges ranges, Consumer<Row> consumer) {
            new BackupReader(point.backup(), resources)
                .exportState(timestamp, ranges, change -> consumer.accept(toRow(change)));
          }
        };
    return adapter
        .readState(rows, namespaces)
        .map(
            state ->
                new LogicalPoint<>(
                    new RecoveryPoint(point.backup(), timestamp, point.ranges()),
                    requested,
                    state,
                    resources));
  }

  private static Row toRow(Change change) {
    return new Row(change.key(), requireNonNull(change.value()));
  }

  /**
   * Passes pages of logical rows, with the stored key of the last, to {@code convertPage} in
   * parallel, and its results to {@code consumer} in key order.
   */
  public <T> void exportPages(BiFunction<List<Row>, Key, T> convertPage, Consumer<T> consumer) {
    if (state.getRanges().isEmpty()) {
      return;
    }
    Function<List<Change>, T> formatPage =
        page -> {
          List<Row> rows = new ArrayList<>(page.size());
          page.forEach(change -> state.toLogicalRow(toRow(change)).ifPresent(rows::add));
          return convertPage.apply(rows, page.isEmpty() ? Key.MINIMUM : page.getLast().key());
        };
    if (requested instanceof RecoveryTarget.LatestProvable) {
      // Damage lowers that time, which is possible only before any page.
      new BackupReader(point.backup(), resources)
          .exportState(point.timestamp(), state.getRanges(), formatPage, consumer);
    } else {
      new StateStream<>(
              new RecoveryPoint(point.backup(), point.timestamp(), state.getRanges()),
              resources,
              formatPage.compose(Records::decodeChanges),
              consumer)
          .exportState(_ -> {});
    }
  }
}
