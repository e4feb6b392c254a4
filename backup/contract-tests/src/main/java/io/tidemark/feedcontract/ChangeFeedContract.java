package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.feedcontract.StoreHarness.PreparedTransaction;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The behavior that Tidemark needs from a {@link ChangeFeed}. To check a store, extend this class
 * in its tests. The tests can share one store, which must have no other writers.
 */
public abstract class ChangeFeedContract {
  private static final int WRITER_COUNT = 8;
  private static final int TOPOLOGY_CHANGE_COUNT = 60;
  private static final int KEYS_PER_TRANSACTION = 4;

  private final StoreHarness store;
  private final FeedObserver observer;
  private final Queue<Change> committedChanges = new ConcurrentLinkedQueue<>();

  protected ChangeFeedContract(StoreHarness store) {
    this.store = store;
    observer = new FeedObserver(store);
  }

  @Test
  public void logsExactlyTheWritesCommittedBeforeStreamWasOpened() {
    commitWrites(Map.of(Key.ofUtf8("a"), createValue("first"), Key.ofUtf8("z"), createValue("")));
    store.prepareTransaction(Map.of(Key.ofUtf8("m"), createValue("aborted"))).abortTransaction();
    commitWrites(Map.of(Key.ofUtf8("a"), Optional.empty()));

    checkHistory();
  }

  @Test
  public void advancesPastOpenTransactionWithoutAbortingIt() {
    var writes = Map.of(Key.ofUtf8("b"), createValue("open"), Key.ofUtf8("y"), createValue("open"));
    PreparedTransaction transaction = store.prepareTransaction(writes);

    observer.awaitCoverage(commitWrites(Map.of(Key.ofUtf8("c"), createValue("later"))));
    recordCommit(writes, transaction.commitTransaction());

    checkHistory();
  }

  @Test
  public void returnsOneRecordWhenMaxBytesIsSmallerThanIt() {
    LoggedChange logged = commitOneRecord();
    var offsets = new OffsetRange(logged.offset(), logged.offset() + 1);
    var noOffsets = new OffsetRange(offsets.last(), offsets.last());

    assertThat(observer.readChanges(logged.group(), offsets, 1).changes())
        .filteredOn(change -> !VersionRecords.isVersionRecord(change))
        .containsExactly(logged.change());
    assertThat(observer.readChanges(logged.group(), noOffsets, 1).changes()).isEmpty();
  }

  @Test
  public void keepsHighestCursorThroughTopologyChanges() {
    LoggedChange logged = commitOneRecord();
    GroupId group = logged.group();
    long firstOffset = observer.openStream(group).first();

    observer.commitCursor(group, logged.offset() + 1);
    observer.commitCursor(group, logged.offset());
    var random = new Random(1);
    for (int count = 0; count < 10; count++) {
      store.changeTopology(logged.change().key(), random);
    }

    assertThat(observer.openStream(group))
        .isEqualTo(new OffsetRange(firstOffset, logged.offset() + 1));
  }

  @Test
  public void ignoresCursorOfOtherOrUnopenedStream() {
    var otherObserver = new FeedObserver(store);
    LoggedChange logged = commitOneRecord();

    observer.commitCursor(logged.group(), logged.offset() + 1);
    otherObserver.commitCursor(logged.group(), logged.offset() + 1);

    assertThat(otherObserver.openStream(logged.group()).last())
        .isLessThanOrEqualTo(logged.offset());
  }

  @Test
  public void reportsUnknownGroupAsUnavailable() {
    ChangeFeed feed = store.listFeeds().getFirst();
    var unknownGroup = new GroupId(Collections.max(store.listGroups()).value() + 1);

    assertThatThrownBy(() -> feed.closeTimestamp(unknownGroup))
        .isInstanceOf(UnavailableException.class);
  }

  @Test
  public void keepsEveryWatermarkTrueUnderWritesAndTopologyChanges() {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<Void> churn = CompletableFuture.runAsync(this::runChurn, executor);
      List<CompletableFuture<Void>> writers =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(
                  index -> CompletableFuture.runAsync(() -> runWriter(index, churn), executor))
              .toList();
      while (!churn.isDone()) {
        observer.closeTimestamps();
      }
      churn.join();
      writers.forEach(CompletableFuture::join);
    }

    checkHistory();
  }

  /** Compares the changelogs with the commits, and every watermark so far with the changelogs. */
  private void checkHistory() {
    observer.awaitCoverage(
        committedChanges.stream().mapToLong(Change::commitTs).max().orElseThrow());
    List<LoggedChange> records = observer.readChangelogs();
    for (Watermark watermark : observer.listWatermarks()) {
      for (RegionGuarantee guarantee : RegionGuarantee.listRegionGuarantees(watermark)) {
        assertThat(records.stream().filter(guarantee::isViolatedBy))
            .as("writes missed by the watermark of %s", guarantee)
            .isEmpty();
      }
    }
    assertThat(records.stream().map(LoggedChange::change).sorted(Change.STORAGE_ORDER).toList())
        .as("the records of all changelogs")
        .isEqualTo(committedChanges.stream().sorted(Change.STORAGE_ORDER).toList());
  }

  private void runChurn() {
    var random = new Random(2);
    for (int count = 0; count < TOPOLOGY_CHANGE_COUNT; count++) {
      store.changeTopology(Key.ofUtf8(chooseLetter(random)), random);
    }
  }

  /** Each writer has keys of its own, so that no transaction conflicts. */
  private void runWriter(int writerIndex, Future<?> churn) {
    var random = new Random(writerIndex);
    Set<Key> liveKeys = new HashSet<>();
    do {
      Map<Key, Optional<ByteString>> writes = new HashMap<>();
      while (writes.size() < KEYS_PER_TRANSACTION) {
        Key key = Key.ofUtf8(chooseLetter(random) + writerIndex);
        // A store need not log the delete of an absent key.
        writes.put(
            key,
            liveKeys.contains(key) && random.nextInt(4) == 0
                ? Optional.empty()
                : createValue(Long.toString(random.nextLong())));
      }
      commitWrites(writes);
      liveKeys.addAll(writes.keySet());
      liveKeys.removeAll(Maps.filterValues(writes, Optional::isEmpty).keySet());
    } while (!churn.isDone());
  }

  private LoggedChange commitOneRecord() {
    observer.awaitCoverage(commitWrites(Map.of(Key.ofUtf8("k"), createValue("value"))));
    List<LoggedChange> records = observer.readChangelogs();
    assertThat(records).hasSize(1);
    return records.getFirst();
  }

  private long commitWrites(Map<Key, Optional<ByteString>> writes) {
    long commitTs = store.prepareTransaction(writes).commitTransaction();
    recordCommit(writes, commitTs);
    return commitTs;
  }

  private void recordCommit(Map<Key, Optional<ByteString>> writes, long commitTs) {
    writes.forEach(
        (key, value) -> committedChanges.add(new Change(key, commitTs, value.orElse(null))));
  }

  private static String chooseLetter(Random random) {
    return Character.toString(random.nextInt('a', 'z' + 1));
  }

  private static Optional<ByteString> createValue(String text) {
    return Optional.of(ByteString.copyFromUtf8(text));
  }
}
