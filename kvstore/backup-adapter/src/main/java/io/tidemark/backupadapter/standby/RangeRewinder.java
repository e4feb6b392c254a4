package io.tidemark.backupadapter.standby;

import com.google.common.base.Stopwatch;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.LaterWritesRequest;
import io.tidemark.api.proto.LaterWritesResponse;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RoleProgress;
import io.tidemark.api.proto.RoleStep;
import io.tidemark.api.proto.UndoKeys;
import io.tidemark.api.restore.StandbyStore.RewindKind;
import io.tidemark.client.KeyValue;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and discards what the fenced ranges of a former source have after a time. Thread-safe. */
record RangeRewinder(TidemarkClient client, RoleCaller caller) {
  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(5);
  private static final int UNDO_BATCH_KEYS = 1024;

  /** See {@link StandbyStore#planRewind}. */
  RewindKind planRewind(KeyRanges ranges, long timestamp) {
    List<RoleProgress> holders =
        caller.runStep(ranges, RoleStep.newBuilder().setInspectHistory(timestamp).build());
    if (holders.stream().anyMatch(RoleProgress::getIsRestored)) {
      return RewindKind.RESEED;
    }
    // A write is in the changelog of the group that committed it, which its region may have left.
    if (caller.broadcastStep(RoleStep.getDefaultInstance()).stream()
        .allMatch(progress -> progress.getMaxCommitTs() <= timestamp)) {
      return RewindKind.UNCHANGED;
    }
    return holders.stream().allMatch(RoleProgress::getHasHistory)
        ? RewindKind.UNDO
        : RewindKind.RESEED;
  }

  void listLaterWrites(KeyRanges ranges, long afterTs, Consumer<List<Change>> consumer) {
    caller.callHolders(
        ranges,
        (group, heldRanges) ->
            tryReadPages(
                group,
                heldRanges,
                afterTs,
                page -> {
                  consumer.accept(Lists.transform(page, Change::fromMessage));
                  return true;
                }));
  }

  /** Returns false if the group lacks a range, or if {@code consumer} does. */
  private boolean tryReadPages(
      GroupId group, KeyRanges ranges, long afterTs, Predicate<List<ChangeMessage>> consumer) {
    var request =
        LaterWritesRequest.newBuilder()
            .setGroup(group.value())
            .addAllRanges(ranges.toMessages())
            .setAfterTs(afterTs);
    while (true) {
      LaterWritesResponse page = caller.listLaterWrites(request.build());
      if (page.hasRedirect() || !consumer.test(page.getChangesList())) {
        return false;
      }
      if (!page.hasNextPosition()) {
        return true;
      }
      request.setPosition(page.getNextPosition());
    }
  }

  /** It renews its snapshot, because the whole scan can outlast the history window. */
  Iterator<Map.Entry<Key, ByteString>> scanFencedRanges(KeyRanges ranges) {
    return new AbstractIterator<>() {
      private Iterator<KeyValue> rows = client.openSnapshot().scan(ranges).iterator();
      private Stopwatch snapshotAge = Stopwatch.createStarted();

      @Override
      protected Map.@Nullable Entry<Key, ByteString> computeNext() {
        if (!rows.hasNext()) {
          return endOfData();
        }
        KeyValue row = rows.next();
        if (snapshotAge.elapsed().compareTo(MAX_SNAPSHOT_AGE) > 0) {
          KeyRanges unread = ranges.intersect(new KeyRange(row.key().getSuccessor(), Key.MAXIMUM));
          rows = Iterators.concat(Stream.of(unread).map(this::openScan).iterator());
        }
        return Map.entry(row.key(), row.value());
      }

      private Iterator<KeyValue> openScan(KeyRanges unread) {
        snapshotAge = Stopwatch.createStarted();
        return client.openSnapshot().scan(unread).iterator();
      }
    };
  }

  /** See {@link StandbyStore#rewindRanges}. */
  void rewindRanges(RangeRole role, RewindKind kind) {
    RoleStep template = RoleStep.newBuilder().setRole(role).build();
    RoleStep lastStep =
        kind == RewindKind.RESEED
            ? template.toBuilder().setErase(true).build()
            : template.toBuilder().setFinishRewind(true).build();
    caller.callHolders(
        KeyRanges.fromMessages(role.getRangesList()),
        (group, ranges) ->
            (kind != RewindKind.UNDO
                    || tryReadPages(
                        group,
                        ranges,
                        role.getSeedTs(),
                        page -> tryUndoWrites(group, ranges, template, page)))
                && caller.tryRunSteps(group, ranges, List.of(lastStep)).isPresent());
  }

  private boolean tryUndoWrites(
      GroupId group, KeyRanges ranges, RoleStep template, List<ChangeMessage> writes) {
    List<ByteString> keys = writes.stream().map(ChangeMessage::getKey).distinct().toList();
    List<RoleStep> steps =
        Lists.partition(keys, UNDO_BATCH_KEYS).stream()
            .map(batch -> template.toBuilder().setUndo(UndoKeys.newBuilder().addAllKeys(batch)))
            .map(RoleStep.Builder::build)
            .toList();
    return steps.isEmpty() || caller.tryRunSteps(group, ranges, steps).isPresent();
  }
}
